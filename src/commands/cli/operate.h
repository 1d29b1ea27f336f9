#pragma once

#include <CLI/CLI.hpp>
#include <functional>

#include "base/status.h"
#include "commands/cli/command.h"
#include "commands/cli/options.h"
#include "rollout/operator/operator.h"

namespace genpin {

inline absl::Status WithCluster(const Flags<OperatorTarget>& target,
                                absl::FunctionRef<absl::Status(Operator&)> action) {
  ASSIGN_OR_RETURN(const OperatorTarget where, target());
  ASSIGN_OR_RETURN(Operator cluster, Operator::Open(where.etcd, where.store, where.security));
  return action(cluster);
}

// Adds the flags that name a cluster, and runs `action` on it if `command` is chosen.
inline void OnCluster(CLI::App& command, std::function<absl::Status(Operator&)> action) {
  OnRun(command, [target = AddOperatorFlags(command), action = std::move(action)] {
    return WithCluster(target, action);
  });
}

}  // namespace genpin
