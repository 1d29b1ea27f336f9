// What this node says about itself, in heartbeats and to probes.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "absl/status/status.h"
#include "absl/synchronization/mutex.h"
#include "genpin/internal/control.pb.h"
#include "roles/node/node.h"
#include "roles/node/view/cluster_view.h"
#include "roles/node/wakeup.h"

namespace genpin {

// A generation's id, and one of its shards or else, on a gateway, none.
using CopyId = std::pair<uint64_t, std::optional<uint32_t>>;

// Thread-safe. A change that others act on wakes the heartbeat. The rest waits for its next beat.
class OwnStatus {
 public:
  // What a problem that is not about one generation concerns.
  enum class Concern : uint8_t {
    kEtcd,
    kStore,
    kStoreCopy,
    kDisk,
    kCertificate,
    kName,
    kTakedowns,
    kTakedownLog,
    kTakedownLease,
    kItemLog,
    kStall
  };

  OwnStatus(pb::Member member, const ClusterView& view, Wakeup& heartbeat);

  pb::NodeStatus Read() const;
  uint64_t incarnation() const { return incarnation_; }

  void SetPeerAddress(std::string address);
  void SetMemoryLimit(uint64_t bytes, uint64_t reserved, uint64_t scratch);
  void SetDraining();
  void SetLoad(const LoadReport& load, uint64_t memory_bytes);
  void SetUnreached(const std::vector<uint64_t>& incarnations);
  void SetChangesRead(uint64_t position);
  void SetTakedownsRead(const TakedownKey& key);
  void SetTrial(pb::TrialReport report);
  // OK clears the problem. Logs when one begins and when it ends.
  void SetProblem(Concern concern, const absl::Status& problem);
  // A file on the disk has turned out damaged or missing. It shows as a problem for a while.
  void NoteDamage(std::string_view what);

  void SetGeneration(const pb::GenerationStatus& generation);
  void SetProgress(const CopyId& copy, uint64_t bytes_done, uint64_t bytes_total);
  void RemoveGeneration(const CopyId& copy);

 private:
  // `Status` is a NodeStatus for `default`, and a ModelStatus for any other.
  template <typename Status>
  void Describe(const ModelName& model, const ClusterView::Snapshot& heard, Status& status) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const ClusterView& view_;
  Wakeup& heartbeat_;
  const uint64_t incarnation_;

  mutable absl::Mutex mutex_;
  pb::NodeStatus status_ ABSL_GUARDED_BY(mutex_);
  std::map<CopyId, pb::GenerationStatus> generations_ ABSL_GUARDED_BY(mutex_);
  std::map<uint64_t, pb::TrialReport> trials_ ABSL_GUARDED_BY(mutex_);  // by generation
  std::map<ModelName, ModelLoad> loads_ ABSL_GUARDED_BY(mutex_);
  std::array<std::string, static_cast<size_t>(Concern::kStall) + 1> problems_ ABSL_GUARDED_BY(mutex_);
  std::string damage_ ABSL_GUARDED_BY(mutex_);
  Instant damage_shown_until_ ABSL_GUARDED_BY(mutex_) = Instant::min();
};

}  // namespace genpin
