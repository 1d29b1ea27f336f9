// A replica writes its whole status to etcd whenever one copy changes. With thousands of shards, the copies
// that are in the same state therefore go as one entry, which costs about a byte for each.
#pragma once

#include "genpin/internal/control.pb.h"

namespace genpin {

// Leaves a status with few copies as it is, which earlier releases can read.
pb::NodeStatus Shortened(pb::NodeStatus status);
// Gives each copy its own entry again, in the order of generation and shard. Only their sizes are evened out.
void Lengthen(pb::NodeStatus& status);
// The order that FindCopy needs.
void SortCopies(pb::NodeStatus& status);

}  // namespace genpin
