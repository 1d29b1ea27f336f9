#include "commands/publish/index_position.h"

#include <algorithm>
#include <utility>

#include "absl/strings/ascii.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_split.h"
#include "base/status.h"
#include "rollout/record/store/recoveries.h"
#include "search/format/description.h"

namespace genpin {

absl::StatusOr<std::string> PositionText(const StoreLayout& catalog, uint64_t position,
                                         std::string_view cluster_id) {
  ASSIGN_OR_RETURN(const std::vector<PastRecovery> recoveries, ListRecoveries(catalog));
  return absl::StrCat(position, "@", cluster_id, recoveries.empty() ? "" : recoveries.back().token);
}

absl::Status ParsePositions(std::span<const std::string> texts, BuildOptions& options) {
  for (const std::string& text : texts) {
    uint64_t position = 0;
    if (texts.size() == 1 && absl::SimpleAtoi(text, &position)) {
      options.position = position;
      continue;
    }
    const std::pair<std::string, std::string> parts =
        absl::StrSplit(absl::StripAsciiWhitespace(text), absl::MaxSplits('@', 1));
    const auto& [number, cluster_id] = parts;
    if (!absl::SimpleAtoi(number, &position) || cluster_id.empty() ||
        !std::ranges::all_of(cluster_id, absl::ascii_isxdigit)) {
      return absl::InvalidArgumentError(
          absl::StrFormat("--position: \"%s\" is not what `genpin items position` prints", text));
    }
    if (!options.positions.emplace(cluster_id, position).second)
      return absl::InvalidArgumentError(absl::StrCat("--position: give only one for cluster ", cluster_id));
  }
  return absl::OkStatus();
}

absl::StatusOr<pb::IndexDescription> ReadIndexFor(const StoreLayout& catalog, std::string_view cluster_id,
                                                  const Path& directory, std::vector<std::string>* notes) {
  ASSIGN_OR_RETURN(pb::IndexDescription index, ReadIndexDescription(directory));
  if (index.positions().empty()) return index;
  ASSIGN_OR_RETURN(const std::vector<PastRecovery> recoveries, ListRecoveries(catalog));
  std::string note = "The index has no --position of this cluster, so the whole item log applies.";
  // Each is true of the index, so the highest says the most. Of equals, this cluster's own needs no note.
  std::pair<uint64_t, bool> best;
  for (const auto& [origin, given] : index.positions()) {
    if (!origin.starts_with(cluster_id)) continue;
    const uint64_t shared = SharedPosition(recoveries, origin.substr(cluster_id.size()), given);
    if (std::pair(shared, shared == given) < best) continue;
    best = {shared, shared == given};
    index.set_position(shared);
    note = shared == given ? ""
                           : absl::StrCat(
                                 "The index's --position is from before this cluster was restored, so the "
                                 "item log applies after position ",
                                 shared, ".");
  }
  if (notes != nullptr && !note.empty()) notes->push_back(note);
  index.clear_positions();
  return index;
}

}  // namespace genpin
