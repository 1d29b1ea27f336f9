#include "roles/node/replica_directory.h"

#include <algorithm>

#include "absl/algorithm/container.h"
#include "absl/container/flat_hash_set.h"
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

void ReplicaDirectory::ForgetTheDeparted() {
  absl::flat_hash_set<std::string_view> addresses_in_use;
  for (const auto& [key, known] : replicas_) {
    if (known.live) addresses_in_use.insert(known.member.address());
  }
  std::erase_if(replicas_, [&](const auto& entry) {
    const auto& [member, live] = entry.second;
    if (live) return false;
    const bool outdated = absl::c_all_of(member.ready(), [&](uint64_t id) { return id < watched_floor_; });
    return outdated || member.draining() || addresses_in_use.contains(member.address());
  });
}

std::vector<ReplicaEntry> ReplicaDirectory::Entries(std::string_view cluster_id, uint64_t floor) const {
  std::vector<ReplicaEntry> entries;
  for (const auto& [key, known] : replicas_) {
    const pb::Member& member = known.member;
    if (!member.has_shard() || member.cluster_id() != cluster_id) continue;
    std::vector<uint64_t> ready(member.ready().begin(), member.ready().end());
    // The watch has missed a commit, and so perhaps the news of who is ready for it. Most are, and a
    // wrong guess costs one frame, since a replica answers only for what it holds.
    if (floor > watched_floor_ && !absl::c_linear_search(ready, floor)) ready.push_back(floor);
    entries.push_back({member.name(), member.zone(), member.address(), member.shard(), std::move(ready),
                       member.draining(), known.live, member.incarnation()});
  }
  return entries;
}

}  // namespace genpin
