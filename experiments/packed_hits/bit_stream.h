// Numbers of any width up to 64 bits, end to end, the lowest bits first. Neither class branches on a width.
#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <string_view>

namespace genpin {

// A stream ends in so many bytes that mean nothing, since numbers are moved a word at a time.
inline constexpr size_t kBitStreamPadding = 8;

// `width` is under 64.
constexpr uint64_t LowBits(uint64_t number, uint32_t width) { return number & ((uint64_t{1} << width) - 1); }

class BitWriter {
 public:
  // There must be room for all that is put, and for the padding.
  explicit BitWriter(char* room) : at_(room) {}

  // `number` fits in `width` bits, which are at most 56.
  void Put(uint64_t number, uint32_t width) {
    word_ |= number << filled_;
    std::memcpy(at_, &word_, sizeof word_);
    filled_ += width;
    at_ += filled_ / 8;
    word_ >>= filled_ & ~7U;
    filled_ %= 8;
  }
  // Or at most 64.
  void PutWide(uint64_t number, uint32_t width) {
    const uint32_t low = width / 2;
    Put(LowBits(number, low), low);
    Put(number >> low, width - low);
  }

  // Writes the padding, and returns its end.
  char* Finish() {
    Put(0, (8 - filled_) % 8);
    return std::fill_n(at_, kBitStreamPadding, 0);
  }

 private:
  char* at_;
  uint64_t word_ = 0;  // what is at `at_`
  uint32_t filled_ = 0;
};

// It stays within its bytes however much is taken, so a stream that is cut short gives only wrong numbers.
class BitReader {
 public:
  // They are no fewer than the padding.
  explicit BitReader(std::string_view bytes)
      : bytes_(bytes.data()), last_(bytes.size() - kBitStreamPadding) {}

  // `width` is at most 56.
  uint64_t Take(uint32_t width) {
    uint64_t word = 0;
    std::memcpy(&word, bytes_ + std::min(bit_ / 8, last_), sizeof word);
    word >>= bit_ % 8;
    bit_ += width;
    return LowBits(word, width);
  }
  // Or at most 64.
  uint64_t TakeWide(uint32_t width) {
    const uint32_t low = width / 2;
    const uint64_t number = Take(low);
    return number | (Take(width - low) << low);
  }

  // Returns a reader of the next so many bits, and goes on after them.
  BitReader Split(size_t bits) {
    const BitReader part = *this;
    bit_ += bits;
    return part;
  }

 private:
  const char* bytes_;
  size_t last_;  // at which a word begins
  size_t bit_ = 0;
};

}  // namespace genpin
