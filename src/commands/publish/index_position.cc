#include "commands/publish/index_position.h"

#include <algorithm>
#include <utility>

#include "absl/strings/ascii.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_split.h"
#include "base/status.h"
#include "search/format/description.h"

namespace genpin {

std::string PositionText(uint64_t position, std::string_view cluster_id) {
  return absl::StrCat(position, "@", cluster_id);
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

absl::StatusOr<pb::IndexDescription> ReadIndexFor(std::string_view cluster_id, const Path& directory,
                                                  std::vector<std::string>* notes) {
  ASSIGN_OR_RETURN(pb::IndexDescription index, ReadIndexDescription(directory));
  if (const auto own = index.positions().find(cluster_id); own != index.positions().end()) {
    index.set_position(own->second);
  } else if (notes != nullptr && !index.positions().empty()) {
    notes->emplace_back("The index has no --position of this cluster, so the whole item log applies.");
  }
  index.clear_positions();
  return index;
}

}  // namespace genpin
