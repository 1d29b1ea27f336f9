// What a ScanJob does to the hits of a query with a ScanSelection.
#pragma once

#include <cstdint>
#include <vector>

#include "search/codes/messages.h"
#include "search/filter/scan_selection.h"

namespace genpin {

enum class HitVerdict : uint8_t { kKept, kFilteredOut, kSeen };

// Asks for the memory that Judge will read. Each step reads what the one before has asked for.
inline constexpr int kFetchSteps = 4;
void FetchToJudge(const ScanSelection& selection, const Attributes& attributes, size_t item, int64_t id,
                  int step);
// For an item that has passed the masked conditions. Gives a hit that is kept its value for the cap.
HitVerdict Judge(const ScanSelection& selection, const Attributes& attributes, size_t item, Hit& hit);

// Leaves the best `most` of each value, and all hits without one. Returns how many it has removed.
size_t KeepBestOfEachValue(std::vector<Hit>& hits, uint32_t most);

}  // namespace genpin
