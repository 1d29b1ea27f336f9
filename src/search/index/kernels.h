// Inner products, for the best instruction set that this machine has.
#pragma once

#include <cstdint>
#include <span>

#include "search/index/codes.h"

namespace genpin {

// Sets out[q * stride + i] to the score of query q and vector i.
void ScoreBlocks(const Blocks& blocks, std::span<const CodeRow> queries, float* out, size_t stride);

// For each query, the vector with the highest score plus bias. `biases` has one for each place.
void BestInBlocks(const Blocks& blocks, const float* biases, std::span<const CodeRow> queries,
                  uint32_t* best);

// Sets `out` [rows, columns] to `in` [rows, inner] times `matrix` [inner, columns].
void MultiplyRows(std::span<const float> in, size_t inner, std::span<const float> matrix, float* out);

float Dot(const float* a, const float* b, size_t size);

// Writes `vector` at length 1 to `unit`, which may be the same, and returns its length. Zero stays zero.
double Normalise(std::span<const float> vector, float* unit);

float MaxMagnitude(std::span<const float> vector);

// Rounds `vector` times `factor` into `codes`, and returns their sum.
int32_t RoundToCodes(std::span<const float> vector, float factor, int8_t* codes);

}  // namespace genpin
