#include "commands/publish/tower_trial.h"

#include <algorithm>
#include <atomic>
#include <random>

#include "base/parallel_try.h"
#include "base/status.h"
#include "commands/input/requests.h"

namespace genpin {
namespace {

using Request = v1::CandidatesRequest;

// More would slow calibration and tell it little.
constexpr size_t kMaxRequests = 20'000;
// About what a busy gateway embeds at once.
constexpr size_t kChunk = 128;
constexpr size_t kProbes = 256;
constexpr size_t kKnownAnswers = 8;

absl::Status CheckRuns(const Tower& tower, const Request& request) {
  RETURN_IF_ERROR(tower.Accepts(request));
  const absl::Status status = tower.EmbedAlone(request).status();
  if (status.ok()) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrCat(
      status.message(), "; export a tower that takes any history, of any length and with unknown ids"));
}

// Shuffles too, so that any part of a sorted file is as good a sample as the whole.
absl::StatusOr<std::vector<Request>> ReadSample(const Tower& tower, std::string_view name,
                                                const Path& histories) {
  const auto check = [&](const Request& request) {
    RETURN_IF_ERROR(ValidateRequest(request));
    return Annotate(CheckRuns(tower, request), name);
  };
  ASSIGN_OR_RETURN(std::vector<Request> requests, ReadRequests(histories, check));
  std::ranges::shuffle(requests, std::mt19937(1));
  requests.resize(std::min(requests.size(), kMaxRequests));
  return requests;
}

absl::Status EmbedAll(const Tower& tower, TowerTrial& trial) {
  std::vector<const Request*> all;
  all.reserve(trial.requests.size());
  for (const Request& request : trial.requests) all.push_back(&request);
  trial.vectors.resize(all.size() * tower.dim());
  std::atomic<double> seconds = 0;
  RETURN_IF_ERROR(ParallelTry((all.size() + kChunk - 1) / kChunk, [&](size_t chunk) {
    const size_t first = chunk * kChunk;
    const double began = ThreadCpuSeconds();
    const std::vector<absl::Status> outcomes =
        tower.Embed(std::span(all).subspan(first, std::min(kChunk, all.size() - first)),
                    std::span(trial.vectors).subspan(first * tower.dim()));
    seconds += ThreadCpuSeconds() - began;
    for (const absl::Status& outcome : outcomes) RETURN_IF_ERROR(outcome);
    return absl::OkStatus();
  }));
  trial.cpu_us = 1e6 * seconds / static_cast<double>(all.size());
  return absl::OkStatus();
}

// `longest` is a history length that the tower is known to take.
absl::Status CheckRepeatsAndIgnoresPadding(const Tower& tower, const Request& request, size_t longest) {
  ASSIGN_OR_RETURN(const std::vector<float> plain, tower.EmbedAlone(request));
  ASSIGN_OR_RETURN(const std::vector<float> again, tower.EmbedAlone(request));
  if (!SameUserVector(plain, again)) {
    return absl::FailedPreconditionError(
        "it gives different vectors for the same request; export it in evaluation mode, without dropout or "
        "other randomness");
  }
  for (const size_t padding : {1, 16, 128}) {
    const absl::StatusOr<std::vector<float>> padded = tower.EmbedAlone(request, padding);
    if (padded.ok() ? SameUserVector(plain, *padded) : request.item_ids_size() + padding > longest) continue;
    return absl::FailedPreconditionError(
        "its output depends on padding, which gateways add to fill a batch; ignore slots of weight 0 in "
        "every "
        "mean, attention and last-item look-up, or export it with a fixed history length");
  }
  return absl::OkStatus();
}

absl::Status CheckIgnoresNeighbours(const Tower& tower, const Request& request,
                                    std::span<const float> batched) {
  ASSIGN_OR_RETURN(const std::vector<float> alone, tower.EmbedAlone(request));
  if (SameUserVector(alone, batched)) return absl::OkStatus();
  return absl::FailedPreconditionError(
      "its output depends on its neighbours in a batch; export it without batch statistics or dynamic "
      "quantisation, or with a fixed batch size of 1");
}

absl::Status CheckBehaviour(const Tower& tower, const TowerTrial& trial) {
  const size_t longest =
      std::ranges::max_element(trial.requests, {}, &Request::item_ids_size)->item_ids_size();
  const size_t probes = std::min(kProbes, trial.requests.size());
  // Padding comes first: a tower that fails that test fails the next one too, for another reason.
  RETURN_IF_ERROR(ParallelTry(
      probes, [&](size_t i) { return CheckRepeatsAndIgnoresPadding(tower, trial.requests[i], longest); }));
  RETURN_IF_ERROR(ParallelTry(probes, [&](size_t i) {
    return CheckIgnoresNeighbours(tower, trial.requests[i],
                                  std::span(trial.vectors).subspan(i * tower.dim(), tower.dim()));
  }));
  const Request newcomer = tower.WithoutHistory(trial.requests[0]);
  if (const absl::Status status = tower.EmbedAlone(newcomer).status(); !status.ok()) {
    return absl::FailedPreconditionError(absl::StrCat(
        "an empty history, as a new user has: ", status.message(),
        "; make it take one slot of id 0 and weight 0, for example by clamping the sum that it divides by"));
  }
  return Annotate(CheckRepeatsAndIgnoresPadding(tower, newcomer, longest), "for an empty history");
}

// The manifest is stored and copied widely, so it holds nobody's history: each view is another user's.
std::vector<pb::TowerAnswer> KnownAnswers(const Tower& tower, const std::vector<Request>& requests) {
  std::vector<int64_t> views;
  for (const Request& request : requests) {
    if (!request.item_ids().empty()) views.push_back(*request.item_ids().rbegin());
  }
  std::vector<pb::TowerAnswer> answers;
  size_t next = 0;
  for (size_t i = 0; i < std::min(kKnownAnswers, requests.size()); ++i) {
    Request mixed;
    *mixed.mutable_weights() = requests[i].weights();
    *mixed.mutable_features() = requests[i].features();
    while (mixed.item_ids_size() < requests[i].item_ids_size())
      mixed.add_item_ids(views[next++ % views.size()]);
    if (const absl::StatusOr<std::vector<float>> vector = tower.EmbedAlone(mixed); vector.ok()) {
      pb::TowerAnswer& answer = answers.emplace_back();
      *answer.mutable_request() = mixed;
      answer.mutable_user_vector()->Add(vector->begin(), vector->end());
    }
  }
  return answers;
}

}  // namespace

absl::StatusOr<TowerTrial> TryTower(const Tower& tower, const Path& graph, const Path& histories) {
  const std::string name = absl::StrCat("tower ", graph.string());
  TowerTrial trial;
  ASSIGN_OR_RETURN(trial.requests, ReadSample(tower, name, histories));
  RETURN_IF_ERROR(Annotate(EmbedAll(tower, trial), name));
  RETURN_IF_ERROR(Annotate(CheckBehaviour(tower, trial), name));
  trial.known_answers = KnownAnswers(tower, trial.requests);
  return trial;
}

}  // namespace genpin
