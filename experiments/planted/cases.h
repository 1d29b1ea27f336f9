// A request of each kind that the recall floor covers.
#pragma once

#include <string>

#include "catalog.h"
#include "search/filter/selection.h"

namespace genpin::planted {

struct Case {
  std::string name;
  uint32_t count = 200;
  uint32_t min_per_vector = 0;
  Filter filter;
  std::optional<Cap> cap;
  // Each page excludes the earlier ones, so it meets all that they have lost.
  int pages = 1;
  size_t bloom_bytes = 0;  // of the filter that holds them, or else they are listed
  bool takedowns = false;
  uint32_t lost_shards = 0;
  bool loss_is_known = true;
  std::vector<Matrix> requests;  // the vectors of each
};

inline bool IsTakenDown(int64_t id) { return id % 11 == 5; }

std::vector<Case> CasesFor(const Catalog& catalog);

}  // namespace genpin::planted
