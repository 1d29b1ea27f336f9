#pragma once

#include <memory>
#include <vector>

#include "roles/gateway/api/candidate_source.h"

namespace genpin {

struct FoundItems;
class AnswerValues;
class ArmTally;
struct ModelTally;
struct Trail;

// A request that is owed its one outcome. Its work counts in plain requests.
struct Ticket {
  static constexpr size_t kKinds = 16;

  static constexpr size_t kUsualDim = 128;

  // It lives no longer than `life`. `dim` is the most that the vectors in its answer may have.
  Ticket(std::shared_ptr<Call> its_call, const v1::CandidatesRequest* its_request, Duration life,
         size_t dim = kUsualDim);

  uint64_t min_generation() const { return foreign ? 0 : request->min_generation(); }

  std::shared_ptr<Call> call;  // keeps `request` valid; null once the outcome is delivered
  const v1::CandidatesRequest* request;
  Instant deadline;
  size_t size;          // the work that its fields show: a rough measure of both time and memory
  size_t work = size;   // or more, if its sender's requests of this kind have been taking more
  uint8_t kind;         // a bit each for being large, a filter, a cap and a Bloom filter
  bool costly = false;  // If so, it waits behind the others at every step.
  bool started = false;
  bool foreign = false;  // once pinned: whether the request's `cluster_id` is another cluster's
  std::shared_ptr<const FoundItems> found;  // once the items that it names have been looked up
  std::vector<int64_t> wanted_vectors;  // of the items that its search has found, if those are looked up too
  std::shared_ptr<const AnswerValues> values;  // likewise, for its return_attributes
  ModelTally* model = nullptr;         // once a request that names a model or a route has been given one
  uint64_t lineup_version = 0;         // by which it was; 0 if it names none
  ArmTally* arm = nullptr;             // counts its outcome, while a canary is open
  std::shared_ptr<const Trail> trail;  // once a round of its search has ended
  absl::Status canary_refusal;         // after which the floor is tried
};

using Tickets = std::vector<Ticket>;

}  // namespace genpin
