// A first sieve over all dimensions of a residual, at 8, 4 or 2 bits each. For 128 dimensions only.
#pragma once

#include <cstdint>
#include <span>

#include "index/kernels.h"

namespace genpin {

inline constexpr size_t kDim = 128;

struct Coding {
  size_t block_bytes() const { return kBlockSize * kDim * bits / 8; }

  int bits = 8;
  // For 2 bits: look two dimensions up in a table of the query's, in place of multiplying each.
  bool lookup = false;
};

// Puts `residual` [kDim] in `lane` of a zeroed block. Returns the factor that makes a sum of
// products an unbiased estimate of its score.
float Encode(Coding coding, std::span<const float> residual, size_t lane, uint8_t* block);

struct SieveQuery {
  // Allows for `margin` standard deviations of the codes' error.
  SieveQuery(Coding coding, std::span<const int8_t> query, float margin);

  alignas(64) std::array<int8_t, kDim> codes{};
  int32_t start = 0;  // of each sum
  float unit = 1;     // the products that one unit of a sum stands for
};

// For each pair of dimensions, its product with each pair of codes.
struct alignas(64) LookupTable {
  explicit LookupTable(const SieveQuery& query);

  std::array<int8_t, kDim / 2 * 16> entries;
};

// A query's visit to a list. An item passes if its sum times its factor reaches `bar`.
struct SieveVisit {
  const int8_t* operand;  // the query's codes or its table
  int32_t start;
  float bar;
  int32_t row_bar;
  uint32_t label;
};

// As FilterHeads. `blocks.scales` are the factors, and NaN for padding.
void Sieve(Coding coding, const Blocks& blocks, uint32_t first_place, std::span<const SieveVisit> visits,
           const uint8_t* next, Candidates& out);

}  // namespace genpin
