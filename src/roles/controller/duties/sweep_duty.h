#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "absl/synchronization/mutex.h"
#include "roles/controller/duties/duty_context.h"
#include "roles/controller/upkeep/sweep.h"
#include "rollout/record/cluster_state.h"

namespace genpin {

// The leader cleans the store up: after each cutover, when a command calls for it, and now and then. Before
// that, it converts what earlier releases have stored.
class SweepDuty {
 public:
  explicit SweepDuty(const DutyContext& context) : context_(context) {}

  void Step(const ClusterState& state);
  // In place of Step, while this controller has no view that a leader may act on.
  void StandBy();
  // For `status`.
  std::vector<std::string> Problems() const;

 private:
  enum class Kind : uint8_t { kConversion, kSweep, kSamples };

  // Returns whether this pass has ended the conversion.
  bool Convert(const ClusterState& state);
  // Whether the store is full while released files wait in it. It looks every few seconds.
  bool NeedsRoom();
  // For the nodes and for `status`, which need etcd alone.
  absl::Status Announce(const pb::Inventory& inventory, uint64_t keeps, const ClusterState& state);
  void SetProblem(Kind kind, std::string_view problem);

  const DutyContext& context_;
  const StoreLayout catalog_{context_.store};
  std::vector<uint64_t> swept_after_;
  SweepMemory memory_;
  Instant next_mending_;
  Instant next_conversion_;
  bool releases_wait_ = false;
  Instant next_room_check_;
  Instant due_;
  mutable absl::Mutex mutex_;
  std::map<Kind, std::string> problems_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace genpin
