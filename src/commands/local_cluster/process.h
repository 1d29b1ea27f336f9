// The processes of a local cluster. They outlive the command that starts them.
#pragma once

#include <string>
#include <vector>

#include "absl/status/status.h"
#include "absl/time/time.h"
#include "genpin/internal/local_cluster.pb.h"

namespace genpin {

// Starts the role's program with the node's `args` and then `more_args`, in a process group of its own,
// with its output appended to its log. Notes the process in `node`.
absl::Status Spawn(pb::LocalNode& node, const std::vector<int>& inherited_descriptors,
                   const std::vector<std::string>& more_args = {});

// Call before Spawn, and store the node. If this process ends before it has stored the outcome, FindStarted
// notes the node's process, which it knows by its arguments.
void NoteStarting(pb::LocalNode& node);
void FindStarted(const std::vector<pb::LocalNode*>& nodes);

// True also while it is paused. Never true of another process that has the same pid.
bool IsRunning(const pb::LocalNode& node);

// Waits for those that were killed just now, and so still count as running.
void AwaitKilled(std::vector<pb::LocalNode*> nodes);

// Asks the processes to stop, kills those still there after `grace`, and waits until all are gone.
absl::Status Stop(const std::vector<pb::LocalNode*>& nodes, absl::Duration grace);

}  // namespace genpin
