#include "roles/node/membership/replica_directory.h"

#include <utility>

#include "absl/algorithm/container.h"
#include "io/frames/frame.h"
#include "rollout/record/fleet/assignment.h"
#include "rollout/record/fleet/upgrade.h"
#include "rollout/record/keys.h"
#include "rollout/record/record.h"

namespace genpin {

bool ReplicaDirectory::Apply(const std::vector<Etcd::Entry>& changes, Instant now) {
  const uint64_t floor_before = watched_floor_;
  for (const Etcd::Entry& change : changes) {
    if (change.key != keys::kRecord || !change.value) continue;
    if (const auto record = ParseRecord(*change.value); record.ok()) watched_floor_ = record->floor().id();
  }
  bool changed = false;
  for (const Etcd::Entry& change : changes) {
    if (!change.key.starts_with(keys::kMembers)) continue;
    pb::Member member;
    const bool listed = change.value && member.ParseFromString(*change.value);
    pb::Member& known = members_[change.key];
    // What a restored etcd says of an address is older than what we know. The replica soon writes it again.
    if (listed && watched_floor_ < floor_before && known.address() == member.address()) continue;
    changed = true;
    book_.Lapse(known, now);
    if (listed) {
      book_.Put(known = std::move(member));
    } else {
      members_.erase(change.key);
    }
  }
  if (now < forget_at_) return changed;
  forget_at_ = now + std::chrono::seconds(5);
  return book_.Forget(now) || changed;
}

bool ReplicaDirectory::Add(const pb::Roster& roster, Instant now) {
  bool changed = false;
  for (const pb::Member& member : roster.replicas()) changed |= book_.Recall(member, now);
  return changed;
}

void ReplicaDirectory::Follow(const pb::ClusterConfig& config) {
  config_ = config;
  made_.clear();
}

ReplicaList ReplicaDirectory::Entries() {
  auto earlier = std::exchange(made_, {});
  made_.reserve(book_.entries().size());
  ReplicaList entries;
  for (const auto& [place, known] : book_.entries()) {
    const auto found = earlier.find(known.version);
    const auto& entry = made_[known.version] =
        found == earlier.end() ? EntryOf(known) : std::move(found->second);
    if (entry != nullptr) entries.push_back(entry);
  }
  return entries;
}

std::shared_ptr<const ReplicaEntry> ReplicaDirectory::EntryOf(const AddressBook::Entry& known) const {
  const pb::Member& member = known.member;
  if (member.cluster_id() != config_.cluster_id() || !Speaks(member, kFrameVersion)) return nullptr;
  std::map<uint64_t, std::vector<uint32_t>> ready;
  for (const pb::Member::Ready& one : member.ready())
    ready[one.generation()].assign(one.shards().begin(), one.shards().end());
  std::map<uint32_t, std::vector<uint32_t>> held;
  for (const pb::Assignment::Layout& layout : member.assignment().layouts())
    held[layout.shard_count()] = HeldShards(member.assignment(), layout.shard_count());
  return std::make_shared<const ReplicaEntry>(
      ReplicaEntry{member.name(), member.zone(), member.address(), std::move(ready), member.cores(),
                   member.host(), member.draining(), known.live, member.incarnation(), std::move(held),
                   member.release().record_format() <= kRecordFormatOf07});
}

std::optional<uint32_t> ReplicaDirectory::OnlyInOtherReleases(uint64_t generation) const {
  std::map<uint32_t, bool> usable;  // by shard
  for (const auto& [place, known] : book_.entries()) {
    for (const pb::Member::Ready& ready : known.member.ready()) {
      if (!known.live || ready.generation() > generation) continue;
      for (const uint32_t shard : ready.shards()) usable[shard] |= Speaks(known.member, kFrameVersion);
    }
  }
  const auto found = absl::c_find_if(usable, [](const auto& entry) { return !entry.second; });
  return found == usable.end() ? std::nullopt : std::optional(found->first);
}

}  // namespace genpin
