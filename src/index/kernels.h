// Inner products, for the best instruction set that this machine has.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "index/codes.h"

namespace genpin {

// Sets out[q * stride + i] to the score of query q and vector i.
void ScoreBlocks(const Blocks& blocks, std::span<const CodeRow> queries, float* out, size_t stride);

// What a query asks of a list. Scores here leave out the query's scale.
struct Bar {
  float head = 0;  // a block's tails are scored only if one of its heads reaches this
  float whole = 0;
  int32_t tail_sum = 0;  // of the query's codes; its CodeRow has the head's
};

// A block in which some item reached a query's bar.
struct Survivor {
  std::array<float, kBlockSize> scores;
  uint32_t query;
  uint16_t block;
  uint16_t lanes;  // a bit for each item that reached it
};

// A list has at most 64 blocks. `out` has room for queries times blocks, and the number written is returned.
// The heads at `next` are prefetched for the next call.
size_t FilterList(const ListBlocks& list, std::span<const CodeRow> queries, const Bar* bars,
                  const uint8_t* next, Survivor* out);

// Adds `weight` times one block's scores for `query` to `scores`.
void AddBlockScores(const ListBlocks& list, size_t block, const int8_t* query, CodeSums sums, float weight,
                    float* scores);

// For each query, the vector with the highest score plus bias. `biases` has one for each place.
void BestInBlocks(const Blocks& blocks, const float* biases, std::span<const CodeRow> queries,
                  uint32_t* best);

// Sets `out` [rows, columns] to `in` [rows, inner] times `matrix` [inner, columns].
void MultiplyRows(std::span<const float> in, size_t inner, std::span<const float> matrix, float* out);

float Dot(const float* a, const float* b, size_t size);
int32_t DotCodes(const int8_t* a, const int8_t* b, size_t size);
float MaxMagnitude(std::span<const float> vector);

// Rounds `vector` times `factor` into `codes`, and returns their sum.
int32_t RoundToCodes(std::span<const float> vector, float factor, int8_t* codes);

// Expands `width` 4-bit codes, with code i in the low half of byte i and code width / 2 + i in the
// high half, to the range -8 to 7.
void UnpackNibbles(const uint8_t* packed, size_t width, int8_t* codes);

}  // namespace genpin
