#include "search/dealt/single_sieve.h"

#include "search/codes/touch.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/dealt/single_sieve.cc"
#include "hwy/foreach_target.h"
// After foreach_target.h:
#include "hwy/highway.h"
#include "search/dealt/own_codes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace genpin::HWY_NAMESPACE {
namespace {

template <class Axes>
HWY_INLINE size_t KeepOfAxes(const uint8_t* codes, Axes axes, std::span<SingleSieve::Waiting> pairs) {
  const size_t bytes = CodeBytes(axes);
  for (const SingleSieve::Waiting& pair : pairs) Touch(codes + (pair.place * bytes), bytes);
  size_t kept = 0;
  for (const SingleSieve::Waiting pair : pairs) {
    pairs[kept] = pair;
    kept += WeighOwnCodes(codes + (pair.place * bytes), pair.weights, axes) >= pair.bar ? 1 : 0;
  }
  return kept;
}

// Moves to the front the pairs that pass, and returns how many.
size_t KeepSingles(const uint8_t* codes, size_t axes, std::span<SingleSieve::Waiting> pairs) {
  if (axes == 128) return KeepOfAxes(codes, std::integral_constant<size_t, 128>(), pairs);
  return KeepOfAxes(codes, axes, pairs);
}

}  // namespace
}  // namespace genpin::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace genpin {

HWY_EXPORT(KeepSingles);

void SingleSieve::Add(size_t tile, const Crowds::Placed& crowd, const TilePlan& plan,
                      std::span<const uint32_t> pairs) {
  const LaneTile& lanes = tiles_->At(tile);
  const size_t axes = axes_ = crowd.axes;
  const int half_unit = CutUnit(axes) / 2;
  for (const uint32_t pair : pairs) {
    const size_t item = pair % kTileItems;
    const uint8_t query = plan.order[pair / kTileItems];
    const int cut = crowd.rules->table.cuts[DepthOf(lanes, item / kLaneItems, crowd, query)];
    const int bar = cut == 0 ? INT16_MIN : (cut * half_unit) - crowd.picks[query].sieve_start;
    waiting_[size_] = {&crowd.weight_rows[query * axes], static_cast<uint32_t>((tile * kTileItems) + item),
                       static_cast<uint16_t>(crowd.first + query),
                       static_cast<int16_t>(std::clamp<int>(bar, INT16_MIN, INT16_MAX))};
    if (++size_ == kMost) Finish();
  }
}

void SingleSieve::Finish() {
  if (size_ == 0) return;
  const std::span all = std::span(waiting_).first(std::exchange(size_, 0));
  for (const Waiting& pair : all.first(HWY_DYNAMIC_DISPATCH(KeepSingles)(tiles_->OwnCodes(0), axes_, all)))
    next_.Test(pair.place, pair.query);
}

}  // namespace genpin
#endif
