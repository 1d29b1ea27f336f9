// 8-bit codes for vectors, laid out for the scan kernels.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace genpin {

// Vectors are stored in blocks of 16. A block is [width / 4][16][4] bytes, so that one 64-byte load
// holds four dimensions of every vector. A byte is its code plus kCodeBias.
inline constexpr size_t kBlockSize = 16;
inline constexpr int kCodeBias = 128;
inline constexpr int kMaxCode = 127;

// The error of rounding to a step of 1 has this standard deviation.
inline constexpr float kRoundingError = 0.2887F;

constexpr size_t CodeWidth(size_t dim) { return (dim + 7) / 8 * 8; }
constexpr size_t BlocksFor(size_t vectors) { return (vectors + kBlockSize - 1) / kBlockSize; }

// Vector i is about scales[i] times its codes. Unused places in the last block are zero.
struct Blocks {
  const uint8_t* codes = nullptr;
  const float* scales = nullptr;
  size_t count = 0;  // of blocks
  size_t width = 0;

  Blocks Slice(size_t first, size_t blocks) const {
    return {codes + first * kBlockSize * width, scales + first * kBlockSize, blocks, width};
  }
};

// A list's items. Each is cut into a head, the dimensions that matter most, and a tail.
struct ListBlocks {
  Blocks heads;
  Blocks tails;  // may have no width
};

// The kernels need the sum of a query's codes to take kCodeBias out again.
struct CodeSums {
  int32_t head = 0;
  int32_t tail = 0;
};

// One vector's codes, as the kernels take a query.
struct CodeRow {
  const int8_t* codes = nullptr;  // [width]
  int32_t sum = 0;                // of the codes
  float scale = 1;
};

// Rounds `vector` into `codes`, which has at least its size. The rest of `codes` is left alone.
CodeRow Quantize(std::span<const float> vector, int8_t* codes);

// Collects vectors into blocks.
class BlockWriter {
 public:
  explicit BlockWriter(size_t width) : width_(width) {}

  void Add(const int8_t* codes, float scale);
  void Clear();

  Blocks blocks() const { return {codes_.data(), scales_.data(), BlocksFor(size_), width_}; }
  std::span<const uint8_t> codes() const { return codes_; }
  std::span<const float> scales() const { return scales_; }

 private:
  size_t width_;
  size_t size_ = 0;
  std::vector<uint8_t> codes_;
  std::vector<float> scales_;
};

}  // namespace genpin
