// Finds rows that have all moved in one way: by one shift and one factor for each axis, as when an export
// centres or scales its table. Training gives each row a move of its own. No I/O.
#pragma once

#include <span>
#include <vector>

namespace genpin {

// An item's vector in two catalogs, which are of one dimension.
struct RowPair {
  std::span<const float> before;
  std::span<const float> after;
};

struct CommonMove {
  std::vector<size_t> rows;  // those that it explains but for rounding
  bool exact = false;        // and that to the digits of float32, in which no training is lost
  bool shrinks = false;      // by one factor for all axes, as weight decay does
};

// Each has 16 rows or more, of which some lie near each other in `rows`. No row is in two.
std::vector<CommonMove> FindCommonMoves(std::span<const RowPair> rows);

}  // namespace genpin
