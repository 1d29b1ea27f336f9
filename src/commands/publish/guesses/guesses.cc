#include "commands/publish/guesses/guesses.h"

#include <algorithm>

#include "absl/container/flat_hash_set.h"
#include "absl/strings/str_format.h"
#include "base/status.h"
#include "commands/publish/guesses/mixed_runs.h"
#include "commands/publish/guesses/turned_rows.h"
#include "commands/publish/guesses/unwritten_tower.h"
#include "commands/publish/quality/judgement.h"
#include "search/build/build.h"

namespace genpin {
namespace {

absl::Status CheckBelongTogether(const Evidence& evidence, const CheckedPair& pair) {
  const auto refuse = [&](std::string_view sign, std::string_view advice) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "tower %s and index %s do not belong together: %s; %s, or give --allow-weak-pair if the model is "
        "meant to be so",
        evidence.options.tower.string(), evidence.options.index.string(), sign, advice));
  };
  const TowerTrial& trial = evidence.trial;
  const int shift =
      FindShift(evidence.index, evidence.order, trial.requests, trial.vectors, evidence.fresh.held_out);
  if (shift != 0) {
    return refuse(absl::StrFormat("users' own items score clearly higher with the vectors %d row%s %s, so "
                                  "the ids are out of step with them",
                                  std::abs(shift), std::abs(shift) == 1 ? "" : "s",
                                  shift > 0 ? "further on" : "earlier"),
                  "export only the rows that have an id, not those for padding or unknown ids");
  }
  constexpr std::string_view kAdvice =
      "export both from one checkpoint, with the same ids as in the sample, in the vectors' order";
  if (pair.affinity.is_weak()) return refuse(pair.affinity.Describe(), kAdvice);
  // No luck keeps up with the hits of a serving generation.
  if (pair.manifest.judgement().compared() || !MayBeLuck(evidence.index, trial.requests, trial.vectors))
    return absl::OkStatus();
  return refuse(pair.affinity.Describe() + ", which unrelated halves may reach by luck", kAdvice);
}

// For an index from before 0.4.0, whose build did not count them.
pb::ZeroRows ZeroRowsOf(const LocalIndex& index, std::span<const int64_t> order) {
  absl::flat_hash_set<int64_t> zeros;
  std::vector<float> room;
  for (const Items& shard : index.shards()) {
    for (size_t item = 0; item < shard.size(); ++item) {
      if (Length(shard.Row(item).In(room)) == 0) zeros.insert(shard.ids[item]);
    }
  }
  std::vector<uint8_t> is_zero(order.size());
  std::ranges::transform(order, is_zero.begin(), [&](int64_t id) { return zeros.contains(id); });
  return CountZeroRows(is_zero);
}

}  // namespace

absl::Status GuessAtUnsealedPair(const Evidence& evidence, CheckedPair& pair) {
  if (!evidence.options.allow_weak_pair) RETURN_IF_ERROR(CheckBelongTogether(evidence, pair));
  ASSIGN_OR_RETURN(const std::string note, CheckOneRun(evidence));
  pb::Manifest& manifest = pair.manifest;
  if (!note.empty() && manifest.same_as().empty()) pair.notes.push_back(note);
  if (evidence.serving != nullptr) {
    AddDoubt(Suspect::kItems, DoubtTurnedRows(evidence), *manifest.mutable_judgement());
    AddDoubt(Suspect::kEitherHalf, DoubtUnwrittenTower(evidence.fresh, *evidence.serving),
             *manifest.mutable_judgement());
  }
  // The controller holds a generation in which either kind of zeros has grown.
  if (!manifest.index().has_zero_rows())
    *manifest.mutable_index()->mutable_zero_rows() = ZeroRowsOf(evidence.index, evidence.order);
  manifest.set_tower_blank_bytes(BlankBytesOf(evidence.fresh.weights));
  return absl::OkStatus();
}

}  // namespace genpin
