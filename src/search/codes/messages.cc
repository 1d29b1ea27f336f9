#include "search/codes/messages.h"

#include "hwy/contrib/sort/vqsort.h"
#include "search/math/kernels.h"

namespace genpin {

void KeepBest(std::vector<Hit>& hits, size_t count) {
  thread_local std::vector<hwy::K32V32> order;
  thread_local std::vector<Hit> best;
  order.resize(hits.size());
  for (uint32_t i = 0; i < hits.size(); ++i) order[i] = {.value = i, .key = OrderedBits(hits[i].score + 0.F)};
  hwy::VQSort(order.data(), order.size(), hwy::SortDescending());
  best.clear();
  for (size_t first = 0, end = 0; first < std::min(count, order.size()); first = end) {
    for (; end < order.size() && order[end].key == order[first].key; ++end)
      best.push_back(hits[order[end].value]);
    if (end - first > 1)
      std::ranges::sort(std::span(best).subspan(first), {}, [](const Hit& hit) { return hit.id; });
  }
  best.resize(std::min(count, best.size()));
  hits = best;
}

float ConsumeHits(std::string_view& reply, std::vector<Hit>& hits) {
  HitsHeader header;
  Consume(reply, &header);
  hits.resize(hits.size() + header.hits);
  Consume(reply, hits.data() + hits.size() - header.hits, header.hits);
  return header.threshold;
}

}  // namespace genpin
