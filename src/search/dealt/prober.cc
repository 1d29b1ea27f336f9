#include "search/dealt/prober.h"

#include "search/scan/slice_attempt.h"

namespace genpin {
namespace {

// A block's strips stay in the cache until its last query has read them, unless one list has more.
constexpr size_t kBlockStrips = 2048;
constexpr size_t kBlockProbes = kCrowd * kBlockStrips;

}  // namespace

void Prober::Scan(const DealtShard& shard, size_t first_tile, size_t end_tile,
                  std::span<const ScanReader> readers) {
  shard_ = &shard;
  const Strips& strips = shard.strips();
  size_t first = strips.ListFrom(first_tile);
  for (size_t i = crowds_.in_crowds(); i < crowds_.size; ++i) {
    FetchSoon(crowds_.reaches[i] + first, (ProbeBlock::kMostLists + kWindow) * sizeof(int16_t));
    terms_[i] = crowds_.members[i].derived->probe;
    eligible_[i] = readers[crowds_.members[i].reader].eligible;
  }
  for (const size_t last = strips.ListFrom(end_tile); first < last && SliceAttempt::GoesOn();) {
    size_t end = std::min(last, first + ProbeBlock::kMostLists);
    while (end > first + 1 && strips.CountIn(first, end) > kBlockStrips) --end;
    const size_t count = strips.CountIn(first, end);
    FetchSoon(&strips.ListAt(end - 1), ProbeBlock::kMostLists * sizeof(Strips::List));
    FetchSoon(strips.worths() + strips.ListAt(first).first + count,
              static_cast<ptrdiff_t>(count * sizeof(int16_t)));
    for (size_t query = crowds_.in_crowds(); query < crowds_.size && count > 0;) {
      const size_t next = std::min(crowds_.size, query + 1 + (kBlockProbes / count));
      ListProbes(strips, first, end, std::span(terms_).first(next), std::exchange(query, next), coming_);
      Advance();
    }
    first = end;
  }
  if (!waiting_.probes.empty()) Advance();
}

void Prober::Advance() {
  stats_.lines += waiting_.probes.size() * (shard_->strips().stride() - sizeof(Strip)) / sizeof(Bits);
  stats_.sieved +=
      RunProbes(shard_->strips(), shard_->tiles(), terms_.data(), waiting_.probes, coming_.strips, passed_);
  for (const auto [place, query, rise] : passed_) {
    if (eligible_[query] == nullptr || eligible_[query]->Admits(place / kTileItems, place % kTileItems))
      next_.Test(place, query);
  }
  std::swap(waiting_, coming_);
  coming_.Reserve(0, 0);
}

}  // namespace genpin
