#include "commands/publish/guesses/unwritten_tower.h"

#include <algorithm>

#include "absl/strings/str_format.h"
#include "commands/publish/quality/judgement.h"

namespace genpin {
namespace {

std::string TurnedUsers(const Appraisal& fresh, const Appraisal& serving) {
  constexpr double kTurned = 0.9;  // as a cosine
  constexpr double kMostTurned = 0.03;
  Duel turned;
  for (size_t i = 0; i < fresh.ranks.size(); ++i) {
    // Viewers of items that have left the catalog turn too, and that is no fault of the tower.
    if (Cosine(fresh.held_out.users[i], serving.held_out.users[i]).value_or(1) < kTurned &&
        std::isfinite(fresh.ranks[i]))
      turned.CompareRanks(fresh, serving, i);
  }
  const double share = (turned.lost + turned.gained) / static_cast<double>(fresh.ranks.size());
  if (!turned.clearly_lost() || share <= kMostTurned || !IsWarmStart(fresh, serving)) return "";
  return absl::StrFormat(
      "gives %.0f%% of sample users far other vectors than the serving one, and worse answers, where the "
      "rest hardly moved, as when a tower was not written to its end",
      100 * share);
}

// The hold for zeros weighs them against the whole tower, in which a small tensor is lost. A table that has
// grown may have spare rows, so only tensors of one shape are compared.
std::string BlankTensor(const Appraisal& fresh, const Appraisal& serving) {
  constexpr double kSpareRows = 4;
  constexpr double kMostAdded = 0.25;
  for (const pb::TowerWeights& weights : fresh.weights) {
    if (weights.shape_size() < 2 || weights.indices() || weights.blank_bytes() == 0) continue;
    std::optional<uint64_t> before;
    for (const pb::TowerWeights& other : serving.weights) {
      if (other.type() == weights.type() && std::ranges::equal(other.shape(), weights.shape()))
        before = std::max(before.value_or(0), other.blank_bytes());
    }
    const auto share = [&](uint64_t bytes) {
      return static_cast<double>(bytes) / static_cast<double>(weights.bytes());
    };
    const double most = std::max(kMostAdded, kSpareRows / static_cast<double>(weights.shape(0)));
    if (!before || share(weights.blank_bytes()) <= share(*before) + most) continue;
    return absl::StrFormat(
        "has zeros in %.0f%% of a tensor of %d rows in its tower, as when an export did not finish",
        100 * share(weights.blank_bytes()), weights.shape(0));
  }
  return "";
}

}  // namespace

std::string DoubtUnwrittenTower(const Appraisal& fresh, const Appraisal& serving) {
  const std::string blank = BlankTensor(fresh, serving);
  return blank.empty() ? TurnedUsers(fresh, serving) : blank;
}

}  // namespace genpin
