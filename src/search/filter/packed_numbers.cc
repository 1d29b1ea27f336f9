#include "search/filter/packed_numbers.h"

#include <bit>
#include <functional>
#include <numeric>

namespace genpin {

static_assert(std::endian::native == std::endian::little);

PackedNumbers::PackedNumbers(std::span<const uint32_t> numbers)
    : size_(numbers.size()),
      width_(std::bit_width(std::reduce(numbers.begin(), numbers.end(), 0U, std::bit_or()))),
      mask_((uint64_t{1} << width_) - 1) {
  auto bits = std::make_unique<char[]>(bytes());
  uint64_t waiting = 0;
  size_t count = 0;  // of the bits that wait
  for (char* next = bits.get(); const uint64_t number : numbers) {
    waiting |= number << count;
    count += width_;
    std::memcpy(next, &waiting, sizeof waiting);
    next += count / 8;
    waiting >>= count / 8 * 8;
    count %= 8;
  }
  bits_ = std::move(bits);
}

}  // namespace genpin
