// Passes the takedown version on offer to gateways that cannot read the store, so that it stops none of them.
//
// When a gateway is slow to report a version, the leader names a few that have it. Those put its entry in
// their disk caches, where peers copy it by its digest like any other file. Until then this costs nothing.
#pragma once

#include <functional>
#include <string>
#include <thread>

#include "roles/node/context.h"
#include "roles/node/files/disk_cache.h"
#include "rollout/record/takedowns/takedown_log.h"

namespace genpin {

class TakedownRelay {
 public:
  // Its thread calls `deliver` with each list that it has built from a peer's entry.
  TakedownRelay(NodeContext& node, std::function<void(Takedowns)> deliver);

 private:
  void Run(const std::stop_token& stop);
  absl::Status Share(const TakedownKey& offered) const;
  absl::Status Fetch(const TakedownKey& offered, const ClusterView::Shared& heard,
                     const std::stop_token& stop);

  NodeContext& node_;
  const std::function<void(Takedowns)> deliver_;
  const DiskCache cache_;
  size_t attempts_ = 0;
  std::jthread thread_;
};

}  // namespace genpin
