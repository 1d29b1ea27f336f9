#include "search/format/runs.h"

#include <bit>

#include "hwy/contrib/sort/vqsort.h"

namespace genpin {

Runs::Runs(std::span<const Nearest> items, size_t most) : of_item(items.size()) {
  std::vector<std::vector<uint64_t>> lists;
  for (uint32_t item = 0; const auto& [centroid, distance] : items) {
    if (centroid >= lists.size()) lists.resize(centroid + 1);
    lists[centroid].push_back(uint64_t{std::bit_cast<uint32_t>(distance)} << 32U | item++);
  }
  for (uint32_t centroid = 0; centroid < lists.size(); ++centroid) {
    std::vector<uint64_t>& list = lists[centroid];
    hwy::VQSort(list.data(), list.size(), hwy::SortDescending());
    for (size_t i = 0; i < list.size(); ++i) {
      const auto item = static_cast<uint32_t>(list[i]);
      if (i % most == 0) all.push_back({centroid, 0, items[item].distance});
      ++all.back().size;
      of_item[item] = all.size() - 1;
    }
  }
}

}  // namespace genpin
