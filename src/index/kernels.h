// Inner products, for the best instruction set that this machine has.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "index/codes.h"

namespace genpin {

// Sets out[q * stride + i] to the score of query q and vector i.
void ScoreBlocks(const Blocks& blocks, std::span<const CodeRow> queries, float* out, size_t stride);

// A query's visit to a list. It asks for the items whose products with `codes`, kCodeBias included,
// sum to `bar` or more.
struct HeadQuery {
  const int8_t* codes;
  int32_t bar;
  uint32_t label;
};

// Items that a query wants scored: two arrays, with room for kBlockSize more than will be added.
struct Candidates {
  uint32_t* places;
  uint32_t* labels;
  size_t size = 0;
};

// Adds to `out` the items of `heads` that reach a query's bar, numbered from `first_place`. Ignores
// the scales. The bytes at `next` are prefetched for the next call.
void FilterHeads(const Blocks& heads, uint32_t first_place, std::span<const HeadQuery> queries,
                 const uint8_t* next, Candidates& out);

// Sets sums[i] to the product of row places[i] of `rows` [*, width], kCodeBias included, and the
// codes at queries[i]. All three arrays are readable, and valid, for kRowLookahead more.
inline constexpr size_t kRowLookahead = 48;
void DotRows(const uint8_t* rows, size_t width, const uint32_t* places, const int8_t* const* queries,
             size_t count, int32_t* sums);

// The products that the last 4 bits add: the row's codes times the query's fine codes, plus the
// row's nibbles times the query's codes. The row's biases are included. `query` is its codes, then its
// nibbles.
int32_t DotFine(const uint8_t* row, const uint8_t* nibbles, const int8_t* query, size_t width);

// For each query, the vector with the highest score plus bias. `biases` has one for each place.
void BestInBlocks(const Blocks& blocks, const float* biases, std::span<const CodeRow> queries,
                  uint32_t* best);

// Sets `out` [rows, columns] to `in` [rows, inner] times `matrix` [inner, columns].
void MultiplyRows(std::span<const float> in, size_t inner, std::span<const float> matrix, float* out);

float Dot(const float* a, const float* b, size_t size);

float MaxMagnitude(std::span<const float> vector);

// Rounds `vector` times `factor` into `codes`, and returns their sum.
int32_t RoundToCodes(std::span<const float> vector, float factor, int8_t* codes);

}  // namespace genpin
