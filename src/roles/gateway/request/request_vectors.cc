#include "roles/gateway/request/request_vectors.h"

#include <algorithm>

#include "absl/strings/str_format.h"
#include "base/request_limits.h"
#include "base/status.h"

namespace genpin {
namespace {

uint32_t CountOf(const v1::CandidatesRequest& request) {
  constexpr uint32_t kDefaultCount = 200;
  return request.count() == 0 ? kDefaultCount : request.count();
}

}  // namespace

size_t MostVectors(const v1::CandidatesRequest& request, const Tower& tower) {
  if (UsesTower(request)) return tower.vectors();
  return std::min<size_t>(kMaxRequestVectors, request.query_vectors_size());
}

absl::Status CheckMinPerVector(const v1::CandidatesRequest& request, size_t vectors) {
  if (request.min_per_vector() * vectors <= CountOf(request)) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrFormat(
      "min_per_vector is %d, and with %d vectors that is over the count of %d; give at most %d",
      request.min_per_vector(), vectors, CountOf(request), CountOf(request) / vectors));
}

std::vector<absl::StatusOr<Query>> RequestVectors::Queries(Tower::Requests requests,
                                                           std::span<double> seconds, double rest) {
  std::vector<const v1::CandidatesRequest*> users;
  users.reserve(requests.size());
  std::ranges::copy_if(requests, std::back_inserter(users), [](const auto* one) { return UsesTower(*one); });
  const size_t width = generation_.tower->vectors() * generation_.tower->dim();
  embedded_.resize(users.size() * width);
  std::vector<double> took(users.size());
  const std::vector<absl::Status> outcomes = generation_.tower->Embed(users, embedded_, took, rest);

  std::vector<absl::StatusOr<Query>> queries;
  queries.reserve(requests.size());
  for (size_t user = 0; const v1::CandidatesRequest* request : requests) {
    if (!UsesTower(*request)) {
      queries.push_back(FromOwnVectors(*request));
      continue;
    }
    seconds[queries.size()] += took[user];
    queries.push_back(outcomes[user].ok()
                          ? QueryOf(*request, std::span(embedded_).subspan(user * width, width))
                          : outcomes[user]);
    ++user;
  }
  return queries;
}

absl::StatusOr<Query> RequestVectors::QueryOf(const v1::CandidatesRequest& request,
                                              std::span<const float> vectors) const {
  if (request.min_per_vector() > 0)
    RETURN_IF_ERROR(CheckMinPerVector(request, vectors.size() / generation_.searcher->dim()));
  return Query{.vector = vectors,
               .count = CountOf(request),
               .excluded = request.exclude_item_ids(),
               .min_per_vector = request.min_per_vector()};
}

absl::StatusOr<Query> RequestVectors::FromOwnVectors(const v1::CandidatesRequest& request) {
  const size_t dim = generation_.searcher->dim();
  std::vector<float>& vectors = gathered_.emplace_back();
  for (const v1::Vector& vector : request.query_vectors()) {
    if (vector.training_run() != generation_.training_run) continue;
    if (std::cmp_not_equal(vector.values_size(), dim)) {
      return absl::InvalidArgumentError(
          absl::StrFormat("one of query_vectors has %d values, but those of training run \"%s\" have %d",
                          vector.values_size(), generation_.training_run, dim));
    }
    vectors.insert(vectors.end(), vector.values().begin(), vector.values().end());
  }
  if (!vectors.empty()) return QueryOf(request, vectors);
  return absl::FailedPreconditionError(absl::StrFormat(
      "generation %d is of training run \"%s\", and none of query_vectors is; around a cutover, send the "
      "vectors of both runs",
      generation_.key.id, generation_.training_run));
}

}  // namespace genpin
