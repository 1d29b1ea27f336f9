#include "search/codes/item_codes.h"

#include <algorithm>
#include <cmath>

#include "search/codes/item_kernels.h"
#include "search/codes/places.h"

namespace genpin {
namespace {

// Items that are coded together. The product takes them six at a time.
constexpr size_t kAtOnce = 24;
// More than a rounding to float32 takes off or adds.
constexpr double kRounding = 0x1p-23;

}  // namespace

ItemCodes::ItemCodes(const Items& items, size_t count)
    : items_(items),
      words_each_(CodeAxes(items.dim) / kWordAxes),
      words_(std::make_unique_for_overwrite<CodeWord[]>(count * words_each_)),
      sums_(std::make_unique_for_overwrite<Sums[]>(count)) {}

void ItemCodes::Add(std::span<const uint32_t> some, std::span<const uint32_t> numbers,
                    const Rotation& rotation) {
  const size_t dim = items_.dim;
  hwy::AlignedVector<double> residuals(std::min(kAtOnce, some.size()) * dim);
  std::vector<CodeWord> words(kAtOnce * words_each_);
  std::array<CodeSums, kAtOnce> sums;
  for (size_t first = 0; first < some.size(); first += kAtOnce) {
    const size_t count = std::min(kAtOnce, some.size() - first);
    for (size_t i = 0; i < count; ++i) {
      const uint32_t item = some[first + i];
      Subtract(items_.Row(item), &items_.centroids[items_.runs[item] * dim], &residuals[i * dim]);
    }
    for (const uint32_t item : some.subspan(first + count, std::min(kAtOnce, some.size() - first - count))) {
      FetchSoon(items_.Row(item).bytes().data(), std::ssize(items_.Row(item).bytes()));
      FetchSoon(&items_.centroids[items_.runs[item] * dim], static_cast<ptrdiff_t>(dim * sizeof(float)));
    }
    rotation.Encode({residuals.data(), count * dim}, words.data(), sums.data());
    for (size_t i = 0; i < count; ++i) {
      const uint32_t number = numbers[first + i];
      std::copy_n(&words[i * words_each_], words_each_, &words_[number * words_each_]);
      // A length that is not a number counts as the least, which keeps any order by it strict.
      const double radius = std::min(std::max(kLeastRadius, sums[i].radius), 1e38);
      sums_[number] = {static_cast<float>(radius * (1 + kRounding)),
                       static_cast<float>(sums[i].product * (1 - kRounding)),
                       static_cast<float>(sums[i].squares)};
    }
  }
}

void ItemCodes::Fill(std::span<const uint32_t> members, float radius, std::span<Codes> codes,
                     Fit* fits) const {
  std::array<const CodeWord*, kTileItems> words{};
  for (size_t i = 0; i < members.size(); ++i) {
    if (members[i] == Places::kPadded) continue;
    __builtin_prefetch(words[i] = &words_[members[i] * words_each_]);
    __builtin_prefetch(&sums_[members[i]]);
  }
  for (size_t i = 0; i < members.size(); ++i) {
    if (members[i] == Places::kPadded) continue;
    const Sums& own = sums_[members[i]];
    fits[SlotOf(i)] = FitOf(items_.dim, {own.product, own.squares}, double{radius} / own.radius);
  }
  TurnCodes(words, codes);
}

}  // namespace genpin
