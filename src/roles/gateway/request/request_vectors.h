// The vectors that a group's requests search with: the pinned tower's, their own, or those of liked items.
#pragma once

#include <span>
#include <vector>

#include "absl/status/statusor.h"
#include "roles/gateway/generation.h"
#include "roles/gateway/overload/ticket.h"

namespace genpin {

bool UsesTower(const v1::CandidatesRequest& request);
// Whether it or one of its sources has `like_item_ids`.
bool LikesItems(const v1::CandidatesRequest& request);

// At least as many as the request searches with, if it is valid.
size_t MostVectors(const v1::CandidatesRequest& request, const Tower& tower);

// Whether its `min_per_vector` and its sources keep their limits, if the request itself has so many vectors.
absl::Status CheckVectorCount(const v1::CandidatesRequest& request, size_t vectors);

// A search numbers only the `query_vectors` of its training run. This gives them their places in the request.
void NumberAsRequested(const v1::CandidatesRequest& request, v1::CandidatesResponse& response);

// One thread at a time. The generation and the validated requests must outlive it.
class RequestVectors {
 public:
  explicit RequestVectors(const GatewayGeneration& generation) : generation_(generation) {}

  // Call it once, after any liked items have been looked up. The queries have no selection yet, and point
  // into this. `seconds` and `rest` are those of Tower::Embed.
  std::vector<absl::StatusOr<Query>> Queries(std::span<const Ticket> tickets, std::span<double> seconds,
                                             double rest);

 private:
  absl::StatusOr<Query> QueryOf(const v1::CandidatesRequest& request, std::span<const float> vectors) const;
  absl::StatusOr<Query> FromLikedItems(const v1::CandidatesRequest& request, const FoundItems& found);
  absl::StatusOr<Query> FromOwnVectors(const v1::CandidatesRequest& request);
  absl::Status AddSources(const Ticket& ticket, Query& query);
  // Leaves `source` without a vector if the generation knows none of the items.
  absl::Status UseLikedItems(const v1::Source& asked, const FoundItems& found, Source& source);

  const GatewayGeneration& generation_;
  std::vector<float> embedded_;
  std::vector<std::vector<float>> gathered_;
  std::vector<std::vector<int64_t>> exclusions_;
  std::vector<std::vector<Source>> sources_;
};

}  // namespace genpin
