// Has the replicas count the rank of a request's `explain_item_id`, in a round of its own after the search.
#pragma once

#include <memory>
#include <vector>

#include "roles/gateway/request/request_path.h"

namespace genpin {

// An Answer that outlives its callback.
class KeptAnswer {
 public:
  explicit KeptAnswer(const Answer& answer);
  Answer view() const {
    return {item_ids_, scores_, missing_shards_, vector_index_, item_vectors_, hits_, source_index_};
  }

 private:
  std::vector<int64_t> item_ids_;
  std::vector<float> scores_;
  std::vector<uint32_t> missing_shards_;
  std::vector<uint8_t> vector_index_;
  std::vector<float> item_vectors_;
  std::vector<Hit> hits_;
  std::vector<uint8_t> source_index_;
};

// Whether the request asks to explain an eligible item.
bool NeedsRank(const Ticket& ticket, const Pin& pin, const Query& query, const Answer& answer);

// As Outcomes::Respond. If the replicas do not count in time, the response says so, and is no later for it.
void RespondWithRank(const RequestPath& path, Ticket ticket, const Pin& pin,
                     std::shared_ptr<const Query> query, const Answer& answer, uint64_t position);

}  // namespace genpin
