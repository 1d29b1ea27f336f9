#include "search/index/codes.h"

#include <cstring>

#include "search/index/kernels.h"

namespace genpin {

CodeRow Quantize(std::span<const float> vector, int most, int8_t* codes) {
  CodeRow row{.codes = codes, .scale = MaxMagnitude(vector) / static_cast<float>(most)};
  row.sum = RoundToCodes(vector, row.scale > 1e-35F ? 1 / row.scale : 0, codes);
  return row;
}

FineRow QuantizeFinely(std::span<const float> vector, float scale, int8_t* codes, uint8_t* nibbles) {
  constexpr int kHalf = kFineSteps / 2;
  constexpr int kBias = kCodeBias * kFineSteps + kHalf;  // makes every step count positive
  const size_t width = CodeWidth(vector.size());

  const float factor = scale > 1e-35F ? kFineSteps / scale : 0;
  thread_local std::vector<int32_t> buffer;
  buffer.assign(width, kBias);
  int32_t* const steps = buffer.data();
  for (size_t i = 0; i < vector.size(); ++i)
    steps[i] = static_cast<int32_t>(vector[i] * factor + (kBias + 0.5F));
  int32_t sum = 0;
  int32_t fine_sum = 0;
  for (size_t i = 0; i < width; ++i) {
    codes[i] = static_cast<int8_t>((steps[i] >> 4) - kCodeBias);
    sum += (steps[i] >> 4) - kCodeBias;
    fine_sum += (steps[i] & 15) - kHalf;
  }
  for (size_t i = 0; i < width / 2; ++i) nibbles[i] = (steps[i] & 15) | (steps[width / 2 + i] & 15) << 4;
  return {{codes, sum, scale}, fine_sum};
}

void PutInBlock(const int8_t* codes, size_t width, int bias, size_t lane, uint8_t* block) {
  constexpr uint32_t kEachByte = 0x01010101U;
  for (size_t i = 0; i < width; i += 4) {
    uint32_t four = 0;
    std::memcpy(&four, codes + i, 4);
    // Flipping the sign bit adds 128. No byte then borrows, since no code is below minus its bias.
    four = (four ^ kEachByte * kCodeBias) - kEachByte * (kCodeBias - bias);
    std::memcpy(block + i * kBlockSize + 4 * lane, &four, 4);
  }
}

void BlockWriter::Add(const int8_t* codes, float scale) {
  const size_t lane = size_ % kBlockSize;
  if (lane == 0) {
    codes_.resize(codes_.size() + kBlockSize * width_, kShortBias);
    scales_.resize(scales_.size() + kBlockSize, 0);
  }
  PutInBlock(codes, width_, kShortBias, lane, &codes_[(size_ - lane) * width_]);
  scales_[size_++] = scale;
}

}  // namespace genpin
