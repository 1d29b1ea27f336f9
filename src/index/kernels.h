// Inner products, for the best instruction set that this machine has.
#pragma once

#include <cstdint>
#include <cstring>
#include <span>

#include "index/codes.h"

namespace genpin {

// Sets out[q * stride + i] to the score of query q and vector i.
void ScoreBlocks(const Blocks& blocks, std::span<const CodeRow> queries, float* out, size_t stride);

// A query's visit to a list. The bars are for sums of products of codes, kCodeBias included.
struct HeadQuery {
  const int8_t* codes;
  int32_t head_bar;
  int32_t row_bar;
  uint32_t label;  // the query's number times 256, plus anything
};

// Items on their way through the sieves, each for one query.
struct Candidates {
  // The arrays have this much room beyond the items that they may come to hold.
  static constexpr size_t kSlack = 48;

  void DropFirst(size_t count) {
    size -= count;
    std::memmove(places, places + count, size * sizeof *places);
    std::memmove(labels, labels + count, size * sizeof *labels);
    std::memmove(values, values + count, size * sizeof *values);
  }

  uint32_t* places;
  uint32_t* labels;
  int32_t* values;
  size_t size = 0;
};

// Adds to `out` the items of `heads` that reach a query's head_bar, numbered from `first_place`,
// with the row_bar as their value. Ignores the scales. Prefetches the bytes at `next`.
void FilterHeads(const Blocks& heads, uint32_t first_place, std::span<const HeadQuery> queries,
                 const uint8_t* next, Candidates& out);

// Moves from `in` to `out` the items whose row of `rows` [places, width], times their query of
// `queries` [*, width], reaches their value. That product becomes their value. The others are
// dropped. Unless `all`, the last few stay in `in`, with their rows on the way from memory.
void FilterRows(const uint8_t* rows, const int8_t* queries, size_t width, bool all, Candidates& in,
                Candidates& out);

// The products that the last 4 bits add: the row's codes times the query's fine codes, plus the
// row's nibbles times the query's codes. The row's biases are included.
int32_t DotFine(const uint8_t* row, const uint8_t* nibbles, const int8_t* query, const uint8_t* query_nibbles,
                size_t width);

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
