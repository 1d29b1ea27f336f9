#include "rollout/items/unmended_writes.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "base/status.h"
#include "rollout/items/added_batches.h"
#include "rollout/items/batch_columns.h"
#include "search/filter/spelling.h"

namespace genpin {
namespace {

using Change = pb::LostWrites::Change;

constexpr int kExamples = 3;
// Changes that came one by one take ten times their size once they are parsed, and a leader has little
// memory.
constexpr uint64_t kLargestPack = 1 << 20;

// The changes after a position, in small objects if the store still has those.
absl::StatusOr<std::vector<SegmentName>> ListChanges(const ItemLog& log, const pb::ItemStream& stream,
                                                     uint64_t after) {
  const auto is_small = [](const SegmentName& name) { return !name.is_pack() || name.bytes <= kLargestPack; };
  ASSIGN_OR_RETURN(std::vector<SegmentName> chain, log.ListSegments(stream, after));
  if (std::ranges::all_of(chain, is_small)) return chain;
  ASSIGN_OR_RETURN(std::vector<SegmentName> large, log.ListStored("", SegmentName::kPack));
  std::erase_if(large, is_small);
  absl::StatusOr<std::vector<SegmentName>> small = log.ListSegments(stream, after, {.without = large});
  return absl::IsDataLoss(small.status()) ? chain : small;
}

// Returns how many went.
template <typename List>
int EraseIf(List& list, auto goes) {
  const int before = list.size();
  list.erase(std::remove_if(list.begin(), list.end(), goes), list.end());
  return before - list.size();
}

void MendUploads(pb::LostWrites& lost, auto is_mended) {
  lost.set_uploads(lost.uploads() - EraseIf(*lost.mutable_listed_uploads(), is_mended));
}

bool ListsAll(const pb::LostWrites& lost) {
  return std::cmp_equal(lost.uploads() + lost.changes(),
                        lost.listed_uploads_size() + lost.listed_changes_size());
}

// Such as "5 uploads (item 1, item 2, item 3, ...)".
std::string Counted(uint64_t count, std::string_view noun, const auto& listed, auto name) {
  const auto shown = listed.begin() + std::min(listed.size(), kExamples);
  return absl::StrFormat("%d %s%s (%s%s)", count, noun, count == 1 ? "" : "s",
                         absl::StrJoin(listed.begin(), shown, ", ", name), count > kExamples ? ", ..." : "");
}

}  // namespace

std::string DescribeLostWrites(const pb::LostWrites& lost) {
  if (!lost.unread().empty()) {
    return absl::StrCat("may undo confirmed changes, which `publish` could not check: ", lost.unread(),
                        ". Then publish it again");
  }
  std::vector<std::string> losses;
  if (lost.changes() > 0) {
    const auto name = [](std::string* out, const Change& change) {
      absl::StrAppendFormat(out, "item %d's %s", change.id(), change.attribute());
    };
    losses.push_back("undo " + Counted(lost.changes(), "confirmed change", lost.listed_changes(), name));
  }
  if (lost.uploads() > 0) {
    const auto name = [](std::string* out, int64_t id) { absl::StrAppend(out, "item ", id); };
    losses.push_back("drop " + Counted(lost.uploads(), "upload", lost.listed_uploads(), name));
  }
  if (losses.empty()) return "";
  std::string text = absl::StrCat(
      "would ", absl::StrJoin(losses, " and "),
      " that no export has had, so its snapshot seems older than its --as-of or --position says. Export a "
      "later snapshot");
  if (!lost.sound_position().empty())
    absl::StrAppend(&text, ", or build the index again with `--position ", lost.sound_position(), "`");
  if (ListsAll(lost)) {
    absl::StrAppend(&text, ". The hold for lost-writes also ends once each ",
                    lost.changes() > 0 ? "change is set again" : "", losses.size() > 1 ? ", and each " : "",
                    lost.uploads() > 0 ? "upload is added to its run again or taken down" : "");
  }
  return text + ". Accept it only if the export is meant to undo those writes";
}

bool UnmendedWrites::CanBeMended() const {
  return lost_.uploads() + lost_.changes() > 0 && ListsAll(lost_) && lost_.unread().empty();
}

absl::Status UnmendedWrites::Update(const pb::ItemLogHead& head) {
  if (head.position() <= lost_.checked_at()) return absl::OkStatus();
  if (lost_.uploads() > 0) {
    absl::flat_hash_set<int64_t> lacking(lost_.listed_uploads().begin(), lost_.listed_uploads().end());
    RETURN_IF_ERROR(VisitBatches(log_, StreamOf(head, index_.training_run()), lost_.checked_at(),
                                 head.position(), [&](const pb::ItemBatch& batch, uint64_t) {
                                   for (const int64_t id : batch.ids()) lacking.erase(id);
                                 }));
    MendUploads(lost_, [&](int64_t id) { return !lacking.contains(id); });
  }
  if (lost_.changes() > 0) {
    absl::flat_hash_set<int64_t> ids;
    for (const Change& change : lost_.listed_changes()) ids.insert(change.id());
    const pb::ItemStream& stream = StreamOf(head, "");
    ASSIGN_OR_RETURN(const std::vector<SegmentName> names, ListChanges(log_, stream, lost_.checked_at()));
    RETURN_IF_ERROR(log_.ReadSegments(stream, names, [&](const pb::ItemSegment& segment) -> absl::Status {
      for (const pb::ItemBatch& batch : segment.batches()) {
        if (PositionOf(segment, batch) > lost_.checked_at() &&
            std::ranges::any_of(batch.ids(), [&](int64_t id) { return ids.contains(id); }))
          RETURN_IF_ERROR(NoteChanges(batch));
      }
      return absl::OkStatus();
    }));
  }
  lost_.set_checked_at(head.position());
  return absl::OkStatus();
}

absl::Status UnmendedWrites::NoteChanges(const pb::ItemBatch& batch) {
  ASSIGN_OR_RETURN(const Attributes given, ColumnsOf(batch));
  const absl::flat_hash_set<int64_t> ids(batch.ids().begin(), batch.ids().end());
  const auto is_replaced = [&](const Change& change) {
    if (!ids.contains(change.id())) return false;
    const std::optional<uint32_t> number = FindAttribute(index_.attributes(), change.attribute());
    return number && ColumnFor(given, index_.attributes(), *number);
  };
  lost_.set_changes(lost_.changes() - EraseIf(*lost_.mutable_listed_changes(), is_replaced));
  return absl::OkStatus();
}

std::string UnmendedWrites::Describe(const IdSet& taken_down) const {
  pb::LostWrites lost = lost_;
  if (CanBeMended()) MendUploads(lost, [&](int64_t id) { return taken_down.contains(id); });
  return DescribeLostWrites(lost);
}

}  // namespace genpin
