#pragma once

#include <cstdint>
#include <cstring>
#include <memory>
#include <span>

namespace genpin {

// Numbers in as few bits each as the largest needs. It is immutable, and a copy shares the memory.
class PackedNumbers {
 public:
  PackedNumbers() = default;
  explicit PackedNumbers(std::span<const uint32_t> numbers);

  bool empty() const { return size_ == 0; }
  size_t size() const { return size_; }
  size_t bytes() const { return (size_ * width_ / 8) + sizeof(uint64_t); }

  uint32_t operator[](size_t i) const {
    uint64_t word = 0;
    std::memcpy(&word, AddressOf(i), sizeof word);
    return (word >> (i * width_ % 8)) & mask_;
  }
  const char* AddressOf(size_t i) const { return bits_.get() + (i * width_ / 8); }

 private:
  std::shared_ptr<const char[]> bits_;
  size_t size_ = 0;
  size_t width_ = 0;
  uint64_t mask_ = 0;
};

}  // namespace genpin
