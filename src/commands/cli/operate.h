#pragma once

#include <CLI/CLI.hpp>
#include <functional>

#include "base/status.h"
#include "commands/cli/command.h"
#include "commands/cli/options.h"
#include "commands/local_cluster/local_cluster.h"
#include "rollout/operator/operator.h"

namespace genpin {

inline absl::Status WithCluster(const Flags<OperatorTarget>& target,
                                absl::FunctionRef<absl::Status(Operator&)> action) {
  ASSIGN_OR_RETURN(const OperatorTarget where, target());
  ASSIGN_OR_RETURN(Operator cluster, Operator::Open(where.etcd, where.store, where.security, where.model));
  const absl::Status status = action(cluster);
  return {status.code(), NamingModel(status.message(), where.model)};
}

// For an action after which shards may lie elsewhere, which a local cluster's description is to show.
inline absl::Status MoveShards(const Flags<OperatorTarget>& target,
                               absl::FunctionRef<absl::Status(Operator&)> action) {
  return WithCluster(target, [&](Operator& cluster) -> absl::Status {
    ASSIGN_OR_RETURN(const OperatorTarget where, target());
    RETURN_IF_ERROR(action(cluster));
    if (where.directory.empty()) return absl::OkStatus();
    // The action has succeeded, whatever becomes of this.
    if (const auto status = cluster.ReadStatus(); status.ok())
      ClusterNoteShards(where.directory, *status).IgnoreError();
    return absl::OkStatus();
  });
}

// Adds the flags that name a cluster, and runs `action` on it if `command` is chosen.
inline void OnCluster(CLI::App& command, std::function<absl::Status(Operator&)> action) {
  OnRun(command, [target = AddOperatorFlags(command), action = std::move(action)] {
    return WithCluster(target, action);
  });
}

}  // namespace genpin
