#include "roles/node/replica_directory.h"

#include <algorithm>

#include "absl/algorithm/container.h"
#include "absl/container/flat_hash_set.h"
#include "io/frames/frame.h"
#include "rollout/record/assignment.h"
#include "rollout/record/keys.h"
#include "rollout/record/record.h"

namespace genpin {

void ReplicaDirectory::Apply(const std::vector<Etcd::Entry>& changes) {
  const uint64_t floor_before = watched_floor_;
  for (const Etcd::Entry& change : changes) {
    if (change.key != keys::kRecord || !change.value) continue;
    const absl::StatusOr<pb::Record> record = ParseRecord(*change.value);
    if (record.ok()) watched_floor_ = record->floor().id();
  }
  // A restored etcd's members are older than ours. Each replica soon writes its own again.
  const bool restored = watched_floor_ < floor_before;
  for (const Etcd::Entry& change : changes) {
    if (!change.key.starts_with(keys::kMembers)) continue;
    pb::Member member;
    if (!restored && change.value && member.ParseFromString(*change.value)) {
      replicas_[change.key] = {std::move(member)};
    } else if (const auto found = replicas_.find(change.key); found != replicas_.end()) {
      found->second.live = false;
    }
  }
  ForgetTheDeparted();
}

void ReplicaDirectory::Add(const pb::Roster& roster, uint64_t floor) {
  absl::flat_hash_set<std::string> addresses;
  for (const auto& [key, known] : replicas_) {
    if (known.member.release().frames() == kFrameVersion) addresses.insert(known.member.address());
  }
  for (pb::Member member : roster.replicas()) {
    if (addresses.contains(member.address())) continue;
    member.add_ready()->set_generation(std::max(floor, watched_floor_));
    replicas_["roster/" + member.address()] = {member, /*live=*/false};
  }
}

void ReplicaDirectory::ForgetTheDeparted() {
  absl::flat_hash_set<std::string_view> addresses_in_use;
  for (const auto& [key, known] : replicas_) {
    if (known.live) addresses_in_use.insert(known.member.address());
  }
  std::erase_if(replicas_, [&](const auto& entry) {
    const auto& [member, live] = entry.second;
    if (live) return false;
    const bool outdated = absl::c_all_of(
        member.ready(), [&](const pb::Member::Ready& ready) { return ready.generation() < watched_floor_; });
    return outdated || member.draining() || addresses_in_use.contains(member.address());
  });
}

std::vector<ReplicaEntry> ReplicaDirectory::Entries(const pb::ClusterConfig& config,
                                                    const pb::GenerationRef& floor) const {
  std::vector<ReplicaEntry> entries;
  absl::flat_hash_set<std::string_view> names;
  for (const auto& [key, known] : replicas_) {
    const pb::Member& member = known.member;
    if (member.cluster_id() != config.cluster_id() || member.release().frames() != kFrameVersion) continue;
    std::map<uint64_t, std::vector<uint32_t>> ready;
    for (const pb::Member::Ready& one : member.ready())
      ready[one.generation()].assign(one.shards().begin(), one.shards().end());
    // The watch has missed a commit, and so perhaps the news of who is ready for it. Most are, and a
    // wrong guess costs one frame, since a replica answers only for what it holds.
    if (floor.id() > watched_floor_)
      ready[floor.id()] = HeldShards(member.assignment(), ShardCount(floor, config));
    // Without etcd, we cannot tell which of a replica's addresses is the present one.
    const std::string name = names.insert(member.name()).second ? member.name() : key;
    entries.push_back({name, member.zone(), member.address(), std::move(ready), member.cores(), member.host(),
                       member.draining(), known.live, member.incarnation()});
  }
  return entries;
}

std::optional<uint32_t> ReplicaDirectory::OnlyInOtherReleases(uint64_t generation) const {
  std::map<uint32_t, bool> usable;  // by shard
  for (const auto& [key, known] : replicas_) {
    for (const pb::Member::Ready& ready : known.member.ready()) {
      if (!known.live || ready.generation() != generation) continue;
      for (const uint32_t shard : ready.shards())
        usable[shard] |= known.member.release().frames() == kFrameVersion;
    }
  }
  const auto found = absl::c_find_if(usable, [](const auto& entry) { return !entry.second; });
  return found == usable.end() ? std::nullopt : std::optional(found->first);
}

}  // namespace genpin
