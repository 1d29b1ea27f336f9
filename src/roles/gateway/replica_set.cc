#include "roles/gateway/replica_set.h"

#include <algorithm>
#include <utility>

#include "absl/algorithm/container.h"
#include "absl/container/inlined_vector.h"
#include "absl/random/random.h"

namespace genpin {
namespace {

// Machines differ in speed, and one that is given more than it can scan delays every request. So a
// replica that is much slower than the fastest loses some of its turns, and the slower the more.
bool KeepsItsTurn(const ReplicaLink& due, const ReplicaLink& fastest) {
  constexpr double kLeastShare = 0.1;  // enough to see it recover
  const Duration tolerated = fastest.latency() * 5 / 4 + std::chrono::milliseconds(3);
  if (fastest.latency() == Duration::zero() || due.latency() <= tolerated) return true;
  const double ratio = std::chrono::duration<double>(tolerated) / due.latency();
  thread_local absl::InsecureBitGen random;
  return absl::Bernoulli(random, std::max(kLeastShare, ratio * ratio));
}

}  // namespace

void ReplicaSet::Update(std::span<const ReplicaEntry* const> entries) {
  std::vector<std::unique_ptr<ReplicaLink>> old = std::exchange(links_, {});
  for (const ReplicaEntry* entry : entries) {
    const auto known = std::ranges::find_if(old, [&](const std::unique_ptr<ReplicaLink>& link) {
      return link && link->entry().name == entry->name && link->entry().frame_address == entry->frame_address;
    });
    if (known == old.end()) {
      links_.push_back(std::make_unique<ReplicaLink>(lane_, *entry, [this] { unreachable_ = 0; }));
    } else {
      links_.emplace_back(std::move(*known))->Update(*entry);
    }
  }
  std::ranges::sort(links_, {}, [](const auto& link) -> const std::string& { return link->entry().name; });
  unreachable_ = 0;
  for (const std::unique_ptr<ReplicaLink>& gone : old) {
    if (gone) gone->Disconnect();
  }
}

void ReplicaSet::Upkeep() {
  hedges_.Earn();  // With little traffic, most frames may need a hedge, and none adds real load.
  for (const std::unique_ptr<ReplicaLink>& link : links_) link->Upkeep();
}

// Whole waves go to the replicas in turn. That spreads the load as evenly as splitting each wave would,
// and each scan stays as deep as if there were one replica.
ReplicaSet::Choice ReplicaSet::Choose(const ShardName& name, uint64_t turn,
                                      std::span<const ReplicaLink* const> tried) {
  const Instant now = BootClock::now();
  Choice choice;
  auto best = ReplicaLink::Standing::kUnusable;
  absl::InlinedVector<ReplicaLink*, 8> equals;
  for (const std::unique_ptr<ReplicaLink>& link : links_) {
    if (absl::c_linear_search(tried, link.get())) continue;
    const ReplicaLink::Standing standing = link->StandingFor(name, now);
    if (standing == ReplicaLink::Standing::kSlow && link->WantsProbe(now)) choice.probe = link.get();
    if (standing < best) equals.clear();
    if (standing <= best) equals.push_back(link.get());
    best = std::min(best, standing);
  }
  if (tried.empty()) {
    const bool none = best == ReplicaLink::Standing::kUnusable && FloorPast(name.generation) == 0;
    unreachable_.store(none ? name.generation : 0, std::memory_order_relaxed);
  }
  if (best >= ReplicaLink::Standing::kUnproven)
    return {.worth_waiting = best == ReplicaLink::Standing::kUnproven};
  // The shard's number is added so that one zone or host does not get a whole wave.
  const uint64_t place = turn + name.shard + Seat();
  ReplicaLink* due = links_[place % links_.size()].get();
  if (!absl::c_linear_search(equals, due)) due = equals[place / links_.size() % equals.size()];
  ReplicaLink* fastest = std::ranges::min(equals, {}, &ReplicaLink::latency);
  choice.link = KeepsItsTurn(*due, *fastest) ? due : fastest;
  if (choice.probe == choice.link) choice.probe = nullptr;
  return choice;
}

// Every gateway takes the word of the same replica, so they spread evenly.
size_t ReplicaSet::Seat() const {
  const auto telling = std::ranges::find_if(links_, [](const auto& link) { return link->seat() != 0; });
  return telling == links_.end() ? 0 : (*telling)->seat();
}

Instant ReplicaSet::LastHeard() const {
  Instant last;
  for (const std::unique_ptr<ReplicaLink>& link : links_) last = std::max(last, link->last_heard());
  return last;
}

uint64_t ReplicaSet::FloorPast(uint64_t generation) const {
  uint64_t floor = 0;
  for (const std::unique_ptr<ReplicaLink>& link : links_) floor = std::max(floor, link->retired_below());
  return floor > generation ? floor : 0;
}

}  // namespace genpin
