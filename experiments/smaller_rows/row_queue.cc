#include "search/dealt/row_queue.h"

#include <utility>

namespace genpin {
namespace {

constexpr size_t kBytesAtOnce = 6 << 10;

}  // namespace

void RowQueue::Start(const DealtShard& shard, const Crowds& crowds) {
  shard_ = &shard;
  crowds_ = &crowds;
  items_ = shard.tiles().places().items().data();
}

void RowQueue::FetchSome() {
  const Items& all = shard_->items();
  const size_t bytes = all.dim * kTestedBytes;
  const size_t end = std::min(std::exchange(known_, pairs_.size()), fetched_ + 1 + (kBytesAtOnce / bytes));
  for (arrived_ = fetched_; fetched_ < end; ++fetched_)
    FetchSoon(all.Row(items_[pairs_[fetched_].place]).bytes().data(), static_cast<ptrdiff_t>(bytes));
}

std::span<const uint32_t> RowQueue::Test(size_t count) {
  reaching_.resize(std::max(reaching_.size(), count + kPadding));
  const ExactTest test{shard_->items(), items_, shard_->tiles().score_error(), crowds_->vectors.data(),
                       crowds_->thresholds.data()};
  return {reaching_.data(), TestExactRows(test, pairs().first(count), reaching_.data())};
}

void RowQueue::Drop(size_t count) {
  pairs_.erase(pairs_.begin(), pairs_.begin() + static_cast<ptrdiff_t>(count));
  for (size_t* const first : {&known_, &fetched_, &arrived_}) *first -= std::min(*first, count);
}

}  // namespace genpin
