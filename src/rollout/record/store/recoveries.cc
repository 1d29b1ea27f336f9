#include "rollout/record/store/recoveries.h"

#include <algorithm>
#include <ranges>

#include "absl/strings/numbers.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_split.h"
#include "base/status.h"

namespace genpin {
namespace {

constexpr std::string_view kRecoveries = "default/recoveries/";

}  // namespace

absl::Status NoteRecovery(const StoreLayout& catalog, uint64_t random) {
  ASSIGN_OR_RETURN(const std::vector<PastRecovery> earlier, ListRecoveries(catalog));
  ASSIGN_OR_RETURN(const std::vector<uint64_t> entries, catalog.ListNumbers(StoreLayout::kItemEntries));
  const std::string key =
      absl::StrFormat("%s-%d-%016x", StoreLayout::NumberedKey(kRecoveries, earlier.size() + 1),
                      entries.empty() ? 0 : entries.back(), random);
  const absl::Status status = catalog.store().Create(key, "padded");
  return absl::IsAlreadyExists(status) ? absl::OkStatus() : status;
}

absl::StatusOr<std::vector<PastRecovery>> ListRecoveries(const StoreLayout& catalog) {
  ASSIGN_OR_RETURN(const std::vector<StoredObject> objects, catalog.store().List(kRecoveries));
  std::vector<PastRecovery> recoveries;
  for (const StoredObject& object : objects) {
    const std::vector<std::string> parts = absl::StrSplit(object.key, '-');
    if (uint64_t position = 0; parts.size() == 3 && absl::SimpleAtoi(parts[1], &position))
      recoveries.emplace_back(position, parts[2], object.modified, object.bytes > 0);
  }
  return recoveries;
}

uint64_t SharedPosition(std::span<const PastRecovery> recoveries, std::string_view token, uint64_t position) {
  for (const PastRecovery& recovery : recoveries | std::views::reverse) {
    if (recovery.token == token) return position;
    position = std::min(position, recovery.position);
  }
  return token.empty() ? position : 0;
}

}  // namespace genpin
