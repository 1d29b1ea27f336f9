#include "search/dealt/prober.h"

#include <bit>

namespace genpin {
namespace {

constexpr size_t kProbesAtOnce = 1024;
// What the queries read of so many lists stays in the cache until the last has read it.
constexpr size_t kListsAtOnce = 64;

}  // namespace

void Prober::Scan(const DealtShard& shard, size_t first_tile, size_t end_tile,
                  std::span<const ScanReader> readers) {
  strips_ = &shard.strips();
  const size_t first = strips_->ListFrom(first_tile);
  const size_t end = strips_->ListFrom(end_tile);
  for (size_t i = crowds_.in_crowds(); i < crowds_.size; ++i) {
    FetchSoon(crowds_.reaches[i] + first, (kListsAtOnce + kWindow) * sizeof(int16_t));
    terms_[i] = crowds_.members[i].derived->probe;
    eligible_[i] = readers[crowds_.members[i].reader].eligible;
  }
  for (size_t list = first; list < end; list += kListsAtOnce)
    ScanLists(list, std::min(end, list + kListsAtOnce));
  Run();
}

void Prober::ScanLists(size_t first, size_t end) {
  const size_t first_strip = strips_->ListAt(first).first;
  const size_t strips = strips_->ListAt(end - 1).first + strips_->ListAt(end - 1).strips - first_strip;
  FetchSoon(&strips_->ListAt(first), static_cast<ptrdiff_t>((end - first) * sizeof(Strips::List)));
  FetchSoon(strips_->worths() + first_strip, static_cast<ptrdiff_t>(strips * sizeof(int16_t)));
  probes_.resize(std::max(probes_.size(), kProbesAtOnce + strips + kWindow));
  passed_.resize(probes_.size());
  for (size_t i = crowds_.in_crowds(); i < crowds_.size; ++i) {
    FetchSoon(crowds_.reaches[i] + end, (kListsAtOnce + kWindow) * sizeof(int16_t));
    waiting_ += ListProbes(*strips_,
                           {first, end, crowds_.reaches[i], crowds_.members[i].derived->least_depth,
                            terms_[i].slope, static_cast<uint16_t>(i)},
                           &probes_[waiting_]);
    if (waiting_ >= kProbesAtOnce) Run();
  }
}

void Prober::Run() {
  std::span probes = std::span(probes_).first(std::exchange(waiting_, 0));
  stats_.lines += probes.size() * strips_->sign_bytes() / sizeof(Bits);
  probes = probes.first(RunProbes(*strips_, terms_.data(), probes, passed_.data()));
  for (const Probe& probe : probes) __builtin_prefetch(strips_->PlacesOf(probe.strip));
  for (size_t i = 0; const auto [strip, query, rise] : probes) {
    for (uint32_t rest = passed_[i++]; rest != 0; rest &= rest - 1) {
      const size_t place = strips_->PlacesOf(strip)[std::countr_zero(rest)];
      if (eligible_[query] == nullptr || eligible_[query]->Admits(place / kTileItems, place % kTileItems))
        next_.Test(place, query);
    }
  }
}

}  // namespace genpin
