#include "roles/gateway/request/request_vectors.h"

#include <algorithm>
#include <numeric>

#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "base/request_limits.h"
#include "base/status.h"
#include "io/grpc/refusal.h"
#include "roles/gateway/request/item_look_up.h"
#include "search/codes/bars.h"

namespace genpin {
namespace {

// So that a response stays within the 4 MiB that a gRPC client takes by default.
constexpr size_t kMostItemValues = 960'000;
constexpr size_t kMostValuesWithTheUsers = 1'030'000;
// Replicas send a vector with each hit of each query vector, excluded ones too. Beyond this, those of the
// answer are looked up afterwards.
constexpr size_t kMostValuesWithHits = 2 * kMostItemValues;

uint32_t CountOf(const v1::CandidatesRequest& request) {
  constexpr uint32_t kDefaultCount = 200;
  uint32_t count = request.count();
  for (const v1::Source& source : request.sources()) count += source.count();
  return count == 0 ? kDefaultCount : count;
}

bool HasOwnVectors(const v1::Source& source) { return !source.like_item_ids().empty(); }

// If the request itself has so many.
size_t SearchedVectors(const v1::CandidatesRequest& request, size_t vectors) {
  size_t searched = request.sources().empty() ? vectors : 0;
  for (const v1::Source& source : request.sources())
    searched += HasOwnVectors(source) ? source.like_item_ids_size() : vectors;
  return searched;
}

// Refusals get logged, so they name no video that somebody has liked.
absl::Status MayBeOnAMissingShard(std::string_view which, const FoundItems& found) {
  return WithReason(absl::UnavailableError(absl::StrFormat("%s may be on one of the missing shards: %s",
                                                           which, absl::StrJoin(found.missing_shards, ", "))),
                    v1::Refusal::LIKE_ITEM_IDS);
}

// What the request calls each of the vectors that it has for this training run.
std::array<uint8_t, kMaxRequestVectors> PlacesOfVectors(const v1::CandidatesRequest& request,
                                                        std::string_view run) {
  std::array<uint8_t, kMaxRequestVectors> places{};
  std::iota(places.begin(), places.end(), 0);
  for (int place = 0, next = 0; place < request.query_vectors_size(); ++place) {
    if (request.query_vectors(place).training_run() == run) places[next++] = place;
  }
  return places;
}

}  // namespace

bool UsesTower(const v1::CandidatesRequest& request) {
  if (!request.query_vectors().empty() || !request.like_item_ids().empty()) return false;
  return request.sources().empty() || request.return_user_vector() ||
         !std::ranges::all_of(request.sources(), HasOwnVectors);
}

bool LikesItems(const v1::CandidatesRequest& request) {
  return !request.like_item_ids().empty() || std::ranges::any_of(request.sources(), HasOwnVectors);
}

size_t MostVectors(const v1::CandidatesRequest& request, const Tower& tower) {
  const size_t own =
      UsesTower(request) ? tower.vectors() : request.query_vectors_size() + request.like_item_ids_size();
  return std::min(kMaxRequestVectors, SearchedVectors(request, own));
}

absl::Status CheckVectorCount(const v1::CandidatesRequest& request, size_t vectors) {
  if (const size_t searched = SearchedVectors(request, vectors); searched > kMaxRequestVectors) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "the sources search with %d vectors in all, since each without like_item_ids takes the request's %d; "
        "the limit is %d",
        searched, vectors, kMaxRequestVectors));
  }
  if (request.min_per_vector() * vectors <= CountOf(request)) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrFormat(
      "min_per_vector is %d, and with %d vectors that is over the count of %d; give at most %d",
      request.min_per_vector(), vectors, CountOf(request), CountOf(request) / vectors));
}

void NumberAsRequested(const v1::CandidatesRequest& request, v1::CandidatesResponse& response) {
  const auto places = PlacesOfVectors(request, response.training_run());
  for (uint32_t& index : *response.mutable_vector_index()) index = places[index];
  if (response.explanation().has_vector_index())
    response.mutable_explanation()->set_vector_index(places[response.explanation().vector_index()]);
}

std::vector<absl::StatusOr<Query>> RequestVectors::Queries(std::span<const Ticket> tickets,
                                                           std::span<double> seconds, double rest) {
  std::vector<const v1::CandidatesRequest*> users;
  users.reserve(tickets.size());
  for (const Ticket& ticket : tickets) {
    if (UsesTower(*ticket.request)) users.push_back(ticket.request);
  }
  const size_t width = generation_.tower->vectors() * generation_.tower->dim();
  embedded_.resize(users.size() * width);
  std::vector<double> took(users.size());
  const std::vector<absl::Status> outcomes = generation_.tower->Embed(users, embedded_, took, rest);

  std::vector<absl::StatusOr<Query>> queries;
  queries.reserve(tickets.size());
  for (size_t user = 0; const Ticket& ticket : tickets) {
    const v1::CandidatesRequest* const request = ticket.request;
    if (UsesTower(*request)) {
      seconds[queries.size()] += took[user];
      queries.push_back(outcomes[user].ok()
                            ? QueryOf(*request, std::span(embedded_).subspan(user * width, width))
                            : outcomes[user]);
      ++user;
    } else if (!request->like_item_ids().empty()) {
      queries.push_back(FromLikedItems(*request, *ticket.found));
    } else {
      queries.push_back(request->query_vectors().empty() ? QueryOf(*request, {}) : FromOwnVectors(*request));
    }
    if (request->sources().empty() || !queries.back().ok()) continue;
    if (const absl::Status added = AddSources(ticket, *queries.back()); !added.ok()) queries.back() = added;
  }
  return queries;
}

absl::StatusOr<Query> RequestVectors::QueryOf(const v1::CandidatesRequest& request,
                                              std::span<const float> vectors) const {
  const size_t dim = generation_.searcher->dim();
  RETURN_IF_ERROR(CheckVectorCount(request, vectors.size() / dim));
  const size_t most_values = std::min(
      kMostItemValues, kMostValuesWithTheUsers - (request.return_user_vector() ? vectors.size() : 0));
  if (request.return_item_vectors() && CountOf(request) * dim > most_values) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "with return_item_vectors and %d dimensions, the limit on count is %d", dim, most_values / dim));
  }
  const bool are_few =
      (std::max<size_t>(CountOf(request), kLeastAnswer) + request.exclude_item_ids_size()) * vectors.size() <=
      kMostValuesWithHits;
  return Query{.vector = vectors,
               .count = CountOf(request),
               .excluded = request.exclude_item_ids(),
               .min_per_vector = request.min_per_vector(),
               .item_vectors = request.return_item_vectors() && are_few && request.sources().empty(),
               .from_tower = UsesTower(request)};
}

absl::StatusOr<Query> RequestVectors::FromLikedItems(const v1::CandidatesRequest& request,
                                                     const FoundItems& found) {
  std::vector<float>& vectors = gathered_.emplace_back();
  std::vector<int64_t>& excluded =
      exclusions_.emplace_back(request.exclude_item_ids().begin(), request.exclude_item_ids().end());
  for (size_t place = 0; const int64_t id : request.like_item_ids()) {
    const FoundItem* const item = found.Find(id);
    if (item == nullptr && found.missing_shards.empty())
      return absl::NotFoundError(
          absl::StrFormat("like_item_ids[%d] is not an item of generation %d", place, generation_.key.id));
    if (item == nullptr) return MayBeOnAMissingShard(absl::StrFormat("like_item_ids[%d]", place), found);
    vectors.insert(vectors.end(), item->vector.begin(), item->vector.end());
    excluded.push_back(id);
    ++place;
  }
  ASSIGN_OR_RETURN(Query query, QueryOf(request, vectors));
  query.excluded = excluded;
  return query;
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

absl::Status RequestVectors::AddSources(const Ticket& ticket, Query& query) {
  const v1::CandidatesRequest& request = *ticket.request;
  std::vector<Source>& sources = sources_.emplace_back();
  std::vector<int64_t>& excluded = exclusions_.emplace_back(query.excluded.begin(), query.excluded.end());
  for (uint8_t place = 0; const v1::Source& asked : request.sources()) {
    Source source{.vector = query.vector,
                  .count = asked.count(),
                  .number = place++,
                  .vector_numbers = PlacesOfVectors(request, generation_.training_run)};
    if (HasOwnVectors(asked)) {
      RETURN_IF_ERROR(UseLikedItems(asked, *ticket.found, source));
      excluded.insert(excluded.end(), asked.like_item_ids().begin(), asked.like_item_ids().end());
    }
    if (!source.vector.empty()) sources.push_back(source);
  }
  // Even an empty answer must tell which shards it covers, so something is searched.
  if (sources.empty()) sources.push_back({.vector = generation_.searcher->sample().tie_breaker()});
  query.sources = sources;
  query.excluded = excluded;
  return absl::OkStatus();
}

absl::Status RequestVectors::UseLikedItems(const v1::Source& asked, const FoundItems& found, Source& source) {
  std::vector<float>& vectors = gathered_.emplace_back();
  for (int place = 0, known = 0; place < asked.like_item_ids_size(); ++place) {
    if (const FoundItem* const item = found.Find(asked.like_item_ids(place))) {
      vectors.insert(vectors.end(), item->vector.begin(), item->vector.end());
      source.vector_numbers[known++] = place;
    } else if (!found.missing_shards.empty()) {
      return MayBeOnAMissingShard(absl::StrFormat("sources[%d].like_item_ids[%d]", source.number, place),
                                  found);
    }
  }
  source.vector = vectors;
  return absl::OkStatus();
}

}  // namespace genpin
