// The record's history, as the store tells it. It mends what a wiped or restored etcd has lost.
#pragma once

#include <vector>

#include "absl/status/statusor.h"
#include "rollout/record/store/store_layout.h"

namespace genpin {

// The last few generations whose fate the store knows, and the floor. One that has served is there even if
// its claim is lost, since its marker says what it was.
absl::StatusOr<std::vector<pb::HistoryEntry>> ReadStoredHistory(const StoreLayout& catalog);

// Whether the record needs MergeHistory.
bool LacksHistory(const pb::Record& record);
void MergeHistory(const std::vector<pb::HistoryEntry>& stored, pb::Record& record);

}  // namespace genpin
