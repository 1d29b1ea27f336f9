// Integer codes for vectors, laid out for the scan kernels.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace genpin {

// Vectors are stored in blocks of 16. A block is [width / 4][16][4] bytes, so that one 64-byte load
// holds four dimensions of every vector. A byte is its code plus a bias.
inline constexpr size_t kBlockSize = 16;

// One side of every product in blocks has short codes, of 7 bits. Two such products fit 16 bits,
// which halves the work on processors that have no instruction for four.
inline constexpr int kCodeBias = 128;
inline constexpr int kMaxCode = 127;
inline constexpr int kShortBias = 64;
inline constexpr int kMaxShortCode = 63;

// The error of rounding to a step of 1 has this standard deviation.
inline constexpr float kRoundingError = 0.2887F;

constexpr size_t CodeWidth(size_t dim) { return (dim + 63) / 64 * 64; }  // whole cache lines
constexpr size_t BlocksFor(size_t vectors) { return (vectors + kBlockSize - 1) / kBlockSize; }

// Vector i is about scales[i] times its codes. Unused places in the last block are zero.
struct Blocks {
  const uint8_t* codes = nullptr;
  const float* scales = nullptr;
  size_t count = 0;  // of blocks
  size_t width = 0;
  int bias = kShortBias;
};

// One vector's codes, as the kernels take the other side of a product.
struct CodeRow {
  const int8_t* codes = nullptr;  // [width]
  int32_t sum = 0;                // of the codes
  float scale = 1;
};

// Rounds `vector` into `codes`, none beyond `most`. The rest of `codes`, if it is longer, is left alone.
CodeRow Quantize(std::span<const float> vector, int most, int8_t* codes);

// A vector at 12 bits is scale * (code + fine / kFineSteps), with fine from -8 to 7. Byte i of its
// nibbles holds fine + 8 for dimension i in the low half, and for width / 2 + i in the high half.
inline constexpr int kFineSteps = 16;

struct FineRow {
  CodeRow coarse;
  int32_t fine_sum = 0;
};

// Rounds `vector` into `codes` [width] and `nibbles` [width / 2]. No value exceeds kMaxCode * `scale`.
FineRow QuantizeFinely(std::span<const float> vector, float scale, int8_t* codes, uint8_t* nibbles);

// Writes `codes` [width] as vector `lane` of `block`.
void PutInBlock(const int8_t* codes, size_t width, int bias, size_t lane, uint8_t* block);

// Collects vectors of short codes into blocks.
class BlockWriter {
 public:
  explicit BlockWriter(size_t width) : width_(width) {}

  void Add(const int8_t* codes, float scale);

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
