#include "index/codes.h"

#include <cstring>

#include "index/kernels.h"

namespace genpin {

CodeRow Quantize(std::span<const float> vector, int8_t* codes) {
  CodeRow row{.codes = codes, .scale = MaxMagnitude(vector) / kMaxCode};
  row.sum = RoundToCodes(vector, row.scale > 1e-35F ? 1 / row.scale : 0, codes);
  return row;
}

void BlockWriter::Add(const int8_t* codes, float scale) {
  const size_t lane = size_ % kBlockSize;
  if (lane == 0) {
    codes_.resize(codes_.size() + kBlockSize * width_, kCodeBias);
    scales_.resize(scales_.size() + kBlockSize, 0);
  }
  const size_t place = (size_ - lane) * width_ + 4 * lane;
  for (size_t i = 0; i < width_; i += 4) {
    uint32_t four = 0;
    std::memcpy(&four, codes + i, 4);
    four ^= 0x01010101U * kCodeBias;
    std::memcpy(&codes_[place + i * kBlockSize], &four, 4);
  }
  scales_[size_++] = scale;
}

void BlockWriter::Clear() {
  size_ = 0;
  codes_.clear();
  scales_.clear();
}

}  // namespace genpin
