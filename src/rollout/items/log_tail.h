// Segments beyond the item log's last entry. They were confirmed if the store has lost their entries, or is a
// backup that took them later. If etcd is lost too, nothing tells them from those of a writer that died
// before its entry. But those were not refused either, so the log takes up both kinds.
#pragma once

#include "rollout/items/item_log.h"

namespace genpin {

// Where the stream whose segments lie under `prefix` ends.
Joint EndUnder(std::string_view prefix, const pb::ItemLogEntry& entry);
// Makes that stream end with the last of `later`. A new one needs a whole segment among them.
absl::Status ExtendStream(const ItemLog& log, const std::string& prefix, std::span<const SegmentName> later,
                          pb::ItemLogEntry& entry);

// Makes `entry`, which is true of the position `after`, that of `position`. Each stream gains the segments in
// between that follow it with no gap and no doubt. If the log is to go on only after a later `goal`, the
// entry announces that, since readers and other writers look only at the next number.
absl::Status TakeUpTail(const ItemLog& log, uint64_t after, uint64_t position, uint64_t goal,
                        pb::ItemLogEntry& entry);

}  // namespace genpin
