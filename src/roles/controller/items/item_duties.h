// What the leading controller does for the item log, on threads of its own.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <thread>

#include "roles/controller/items/gap_watch.h"
#include "rollout/record/cluster_state.h"

namespace genpin {

// Thread-safe. What it is given must outlive it.
class ItemDuties {
 public:
  // `led` gives a recent view with a record while this controller leads, and else null.
  using Led = std::function<std::shared_ptr<const ClusterState>()>;
  ItemDuties(Etcd& etcd, StoreLayout catalog, Led led);

  GapWatch& gap(const ModelName& model);
  // Fails if this controller's store lacks the log's end, and it had better not lead.
  absl::Status CheckStore() const;
  // For `status`.
  std::vector<std::string> Problems() const;

 private:
  void NoteOutcome(std::string_view failure, const absl::Status& status, const std::stop_token& stop);
  void KeepWriting(const std::stop_token& stop);
  void WriteWhileLeading(const std::stop_token& stop);
  void KeepWatchingGap(const std::stop_token& stop);
  void KeepPacking(const std::stop_token& stop);
  void KeepTrimming(const std::stop_token& stop);

  Etcd& etcd_;
  const StoreLayout catalog_;
  const Led led_;
  mutable absl::Mutex mutex_;
  std::map<std::string, std::string> problems_ ABSL_GUARDED_BY(mutex_);  // by duty
  std::map<ModelName, GapWatch> gaps_ ABSL_GUARDED_BY(mutex_);
  std::jthread writer_;
  std::jthread gap_watcher_;
  std::jthread packer_;
  std::jthread trimmer_;
};

}  // namespace genpin
