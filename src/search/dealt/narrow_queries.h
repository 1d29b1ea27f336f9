// The queries whose filter rules out most tiles of a slice by their peaks, as one for the newest items does.
// They are scanned apart from the others, in the tiles that are left, and cost next to nothing where none is.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "search/filter/tiled/attribute_index.h"
#include "search/scan/back_end.h"

namespace genpin {

// One thread's working memory.
class NarrowQueries {
 public:
  void Find(const AttributeIndex& attributes, std::span<const ScanReader> readers, size_t first_tile,
            size_t end_tile);

  bool Has(size_t reader, size_t query) const { return count_ > 0 && narrow_[firsts_[reader] + query] != 0; }
  size_t count() const { return count_; }
  // Those that any of them may find an item in, ascending.
  std::span<const uint32_t> tiles() const { return tiles_; }

 private:
  size_t count_ = 0;
  std::vector<uint32_t> firsts_;  // by reader, its first query among all
  std::vector<uint8_t> narrow_;   // by query
  std::vector<uint32_t> tiles_;
  std::vector<uint32_t> own_;
  std::vector<uint8_t> wanted_;  // by tile
};

}  // namespace genpin
