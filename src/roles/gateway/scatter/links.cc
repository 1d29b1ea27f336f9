#include "roles/gateway/scatter/links.h"

#include <algorithm>
#include <string_view>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"

namespace genpin {
namespace {

// For a link that is in no list to answer again.
constexpr std::chrono::minutes kUnlistedPatience{1};
// An aperture that has shifted or narrowed often goes back.
constexpr std::chrono::seconds kUnwantedPatience{10};
// Following a change walks the whole directory, and a zone that returns brings thousands. This keeps that to
// a twentieth of the lane's time.
constexpr std::chrono::microseconds kRestForReplica{10};

bool HoldsAll(const std::vector<uint32_t>& held, const Ring& ring) {
  return std::ranges::includes(held, ring.shards);
}

bool IsToHold(const ReplicaEntry& entry, uint32_t shard_count, uint32_t shard) {
  const auto held = entry.held.find(shard_count);
  return held != entry.held.end() && std::ranges::binary_search(held->second, shard);
}

bool HasShards(const ReplicaEntry& entry) {
  const auto any = [](const auto& shards) { return !shards.second.empty(); };
  return std::ranges::any_of(entry.held, any) || std::ranges::any_of(entry.ready, any);
}

}  // namespace

void Links::Follow(std::shared_ptr<const ReplicaList> directory, const Standpoint& standpoint) {
  if (directory == directory_ && standpoint == standpoint_) return;
  const Instant now = BootClock::now();
  if (now < rests_until_) return;
  rests_until_ = now + (kRestForReplica * std::ssize(*directory));
  ++context_.changes;
  standpoint_ = standpoint;
  directory_ = std::move(directory);
  rings_ = RingsOf(*directory_);
  const std::vector<std::shared_ptr<ReplicaLink>> gone = Relist();
  // Only rounds widen them. Else an idle gateway that is short of CPU would dial ever more.
  for (const Ring& ring : rings_) {
    for (const Overlap& overlap : Aperture(ring.arcs, standpoint_.rank, [](size_t) { return true; }))
      Want(ring.copies[overlap.copy]).in_aperture = true;
  }
  for (const std::shared_ptr<ReplicaLink>& link : gone) link->Disconnect();
}

std::vector<std::shared_ptr<ReplicaLink>> Links::Relist() {
  absl::flat_hash_map<std::pair<std::string_view, std::string_view>, const ReplicaList::value_type*> listed;
  absl::flat_hash_set<std::string_view> addresses;
  listed.reserve(directory_->size());
  addresses.reserve(directory_->size());
  for (const auto& entry : *directory_) {
    listed[{entry->frame_address, entry->name}] = &entry;
    addresses.insert(entry->frame_address);
  }
  const Instant now = BootClock::now();
  std::vector<std::shared_ptr<ReplicaLink>> gone;
  for (auto one = links_.begin(); one != links_.end();) {
    auto& [place, held] = *one;
    const auto entry = listed.find({place.first, place.second});
    const bool was_listed = std::exchange(held.listed, entry != listed.end());
    if (std::exchange(held.in_aperture, false) || was_listed != held.listed) held.wanted = now;
    if (held.listed) held.link->Update(*entry->second);
    // Any list may be old, so a link that answers outranks it.
    if (held.listed || (!addresses.contains(place.first) && (held.link->greeted() || !was_listed))) {
      ++one;
      continue;
    }
    gone.push_back(std::move(held.link));
    one = links_.erase(one);
  }
  return gone;
}

Links::Held& Links::Want(const std::shared_ptr<const ReplicaEntry>& entry) {
  Held& held = links_[{entry->frame_address, entry->name}];
  if (held.link == nullptr) held.link = std::make_shared<ReplicaLink>(context_, entry);
  held.wanted = BootClock::now();
  return held;
}

std::vector<std::pair<Links::Held*, double>> Links::Choose(const Ring& ring, const DataName& name) {
  bool heard = false;
  const auto usable = [&](size_t copy) {
    ReplicaLink& link = *Want(ring.copies[copy]).link;
    // Other copies would be no better for a generation that is over.
    const bool serves = !link.silent() && (HoldsAll(link.ShardsOf(name, ring.shard_count), ring) ||
                                           link.FloorPast(name.generation) != 0);
    heard |= serves;
    return serves || link.dialling();
  };
  std::vector<Overlap> overlaps = Aperture(ring.arcs, standpoint_.rank, usable);
  if (!heard) overlaps = Aperture(ring.arcs, GatewayRank(), usable);
  std::vector<std::pair<Held*, double>> chosen;
  chosen.reserve(overlaps.size());
  for (const Overlap& overlap : overlaps)
    chosen.emplace_back(&Want(ring.copies[overlap.copy]), overlap.share);
  return chosen;
}

std::vector<Routes::Copies> Links::CopiesOf(const DataName& name, uint32_t shards) {
  struct Use {
    double share = 0;
    std::vector<bool> shards;
  };
  absl::flat_hash_map<const Held*, Use> uses;
  for (const Ring& ring : rings_) {
    if (ring.shard_count != shards) continue;
    for (const auto& [held, share] : Choose(ring, name)) {
      Use& use = uses[held];
      use.share = std::max(use.share, share);
      use.shards.resize(shards);
      for (const uint32_t shard : ring.shards) {
        if (shard < shards) use.shards[shard] = true;
      }
    }
  }
  std::vector<Routes::Copies> copies(shards);
  std::vector<bool> heard(shards);
  for (Held& held : std::views::values(links_)) {
    const auto use = uses.find(&held);
    held.link->SetShare(use == uses.end() ? 1 : use->second.share);
    for (const uint32_t shard : held.link->ShardsOf(name, shards)) {
      const bool on_ring = held.listed && IsToHold(held.link->entry(), shards, shard);
      if (on_ring && (use == uses.end() || !use->second.shards[shard])) continue;
      copies[shard].push_back(held.link);
      heard[shard] = heard[shard] || !held.link->silent();
      if (!on_ring) held.wanted = BootClock::now();
    }
  }
  if (standpoint_.list_is_old && directory_ != nullptr && std::ranges::count(heard, false) > 0) {
    for (const auto& entry : *directory_) Want(entry);
  }
  return copies;
}

void Links::Upkeep(Instant now) {
  std::vector<std::shared_ptr<ReplicaLink>> gone;
  for (auto one = links_.begin(); one != links_.end();) {
    Held& held = one->second;
    if (held.in_aperture || (!held.listed && held.link->greeted())) held.wanted = now;
    const Duration unwanted = now - held.wanted;
    if (unwanted >= (held.listed ? Duration(kUnwantedPatience) : kUnlistedPatience)) {
      gone.push_back(std::move(held.link));
      one = links_.erase(one);
      continue;
    }
    // Routes that are made anew say whether they still want it.
    if (held.listed && 2 * unwanted > kUnwantedPatience) ++context_.changes;
    ++one;
  }
  for (const std::shared_ptr<ReplicaLink>& link : gone) link->Disconnect();
  for (ReplicaLink& link : all()) link.Upkeep();
}

bool Links::KeepInTouch() {
  Held* outside = nullptr;
  for (Held& held : std::views::values(links_)) {
    const ReplicaLink& link = *held.link;
    if (!link.greeted() || (standpoint_.list_is_old ? link.has_no_shards() : !HasShards(link.entry())))
      continue;
    if (held.in_aperture) return true;
    outside = &held;
  }
  if (outside != nullptr) {
    outside->wanted = BootClock::now();
  } else if (directory_ != nullptr && !directory_->empty() &&
             std::ranges::none_of(all(), &ReplicaLink::dialling)) {
    // A prime, so that all get a turn, and not one zone after another.
    constexpr size_t kStride = 100'003;
    ReplicaLink& next = *Want((*directory_)[++searched_ * kStride % directory_->size()]).link;
    if (standpoint_.list_is_old) next.Probe();  // Nothing else tells that it has got a shard.
  }
  return outside != nullptr;
}

std::vector<uint64_t> Links::Unreached() const {
  std::vector<uint64_t> unreached;
  for (const Held& held : std::views::values(links_)) {
    if (held.in_aperture && held.link->Unreached()) unreached.push_back(held.link->entry().incarnation);
  }
  return unreached;
}

}  // namespace genpin
