#include "roles/controller/items/kept_sizes.h"

#include <algorithm>

#include "base/status.h"
#include "search/format/description.h"

namespace genpin {
namespace {

constexpr uint64_t kBytesAtOnce = 64 << 20;
// A writer that is refused again and again is to take little of the time for the others.
constexpr int kRestAfterReading = 3;

bool AreAlike(const pb::IndexDescription& one, const pb::IndexDescription& other) {
  return one.training_run() == other.training_run() && one.position() == other.position() &&
         one.routing().sha256() == other.routing().sha256();
}

}  // namespace

absl::Status KeptSizeMeter::ReadKept(const ClusterState& state) {
  const Instant began = BootClock::now();
  if (wanted_ == WantedIds(state) && began < kept_until_) return absl::OkStatus();
  ASSIGN_OR_RETURN(kept_, ReadKeptGenerations(etcd_, log_.catalog(), *state.record));
  std::erase_if(kept_, std::mem_fn(&KeptGeneration::lost));
  wanted_ = WantedIds(state);
  kept_until_ = BootClock::now() + (kRestAfterReading * (BootClock::now() - began));
  return absl::OkStatus();
}

absl::StatusOr<KeptSizes> KeptSizeMeter::Measure(const ClusterState& state, const pb::ItemLogHead& head) {
  RETURN_IF_ERROR(ReadKept(state));
  std::map<std::string, uint64_t> read_after;  // by run
  for (const KeptGeneration& one : kept_) {
    for (const std::string& run : {one.index.training_run(), std::string()}) {
      uint64_t& after = read_after.try_emplace(run, UINT64_MAX).first->second;
      after = std::min(after, one.index.position());
    }
  }
  std::erase_if(streams_, [&](const auto& one) { return !read_after.contains(one.first); });
  KeptSizes sizes;
  for (uint64_t budget = kBytesAtOnce; const auto& [run, after] : read_after) {
    const absl::Status read = streams_[run].Read(log_, StreamOf(head, run), after, budget);
    // Nobody can load what is lost.
    if (!absl::IsDataLoss(read)) RETURN_IF_ERROR(read);
    sizes.rough |= read.ok() && !streams_[run].has_read_all();
  }
  for (const KeptGeneration& one : kept_) {
    const pb::IndexDescription& index = one.index;
    const bool in_use = std::ranges::any_of(kept_, [&](const KeptGeneration& other) {
      return other.role != KeptGeneration::Role::kRollbackTarget && AreAlike(other.index, index);
    });
    KeptSize size{.id = one.id,
                  .floor = state.Of(one.model).record.ok() ? state.Of(one.model).record->floor().id() : 0,
                  .run = index.training_run(),
                  .is_rollback_target = !in_use,
                  .bytes = streams_[index.training_run()].After(index.position(), index.attributes()),
                  .changed_bytes = streams_[""].After(index.position(), index.attributes())};
    // The inventory has no settings, so this leaves out what --mean-recall adds.
    for (int shard = 0; shard < index.shards_size(); ++shard) size.bytes += ShardLoadBytes(index, {}, shard);
    sizes.most_dim = std::max(sizes.most_dim, index.dim());
    sizes.all.push_back(std::move(size));
  }
  return sizes;
}

}  // namespace genpin
