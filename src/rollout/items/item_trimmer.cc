#include "rollout/items/item_trimmer.h"

#include <algorithm>

#include "base/status.h"
#include "rollout/items/item_client.h"
#include "rollout/items/segment_chain.h"
#include "rollout/items/trimmed_ids.h"
#include "rollout/record/store/backup_holds.h"

namespace genpin {
namespace {

constexpr std::chrono::seconds kPatience{30};

bool IsKept(std::string_view run, const std::vector<KeptGeneration>& kept) {
  return std::ranges::any_of(kept,
                             [&](const KeptGeneration& one) { return one.index.training_run() == run; });
}

// A generation reads its own run after its position, and is compared with every kept run from there.
uint64_t UnusedThrough(std::string_view run, uint64_t end, const std::vector<KeptGeneration>& kept) {
  if (!IsKept(run, kept)) return end;
  for (const KeptGeneration& one : kept) end = std::min(end, one.index.position());
  return end;
}

// The stream that is trimmed furthest is never forgotten, since it tells from where on the log is whole.
bool IsTrimmedBeyond(const pb::ItemLogHead& head, uint64_t position) {
  return std::ranges::any_of(head.entry().streams(), [&](const pb::ItemStream& stream) {
    return !stream.training_run().empty() && stream.trimmed() > position;
  });
}

}  // namespace

absl::Status CheckTrim(const pb::ItemChange& trim, ItemTrimmer::ReadKept read_kept) {
  ASSIGN_OR_RETURN(const std::vector<KeptGeneration> kept, read_kept());
  if (UnusedThrough(trim.training_run(), trim.trim(), kept) == trim.trim()) return absl::OkStatus();
  return absl::FailedPreconditionError(
      absl::StrCat("the additions to training run \"", trim.training_run(), "\" are in use again"));
}

absl::Status ItemTrimmer::Sweep(ReadKept read_kept) {
  Store& store = log_.catalog().store();
  ASSIGN_OR_RETURN(pb::ItemLogHead head, log_.ReadHead(etcd_));
  ASSIGN_OR_RETURN(const std::vector<StoredObject> changes, store.List(ItemLog::kChanges));
  if (head.position() == 0 && changes.empty()) return absl::OkStatus();
  ASSIGN_OR_RETURN(const std::vector<KeptGeneration> kept, read_kept());
  Look now{environment_.Now(), head.position()};
  for (const StoredObject& change : changes) now.changes.insert(change.key);
  for (const pb::ItemStream& stream : head.entry().streams()) {
    const std::string& run = stream.training_run();
    if (!run.empty()) now.unused[run] = UnusedThrough(run, LastSegmentOf(stream).position, kept);
  }
  looks_.push_back(now);
  ASSIGN_OR_RETURN(const bool copying, IsBackupUnderWay(log_.catalog()));
  if (copying) return absl::OkStatus();
  absl::Status unpacked;
  std::map<std::string, Superseded> before = std::exchange(superseded_, {});
  for (const pb::ItemStream& stream : head.entry().streams()) {
    Superseded& superseded = superseded_[stream.training_run()] = std::move(before[stream.training_run()]);
    unpacked.Update(DeleteSuperseded(stream, superseded, now.at));
  }
  while (looks_.size() > 1 && now.at - looks_[1].at >= grace_) looks_.pop_front();
  if (now.at - looks_.front().at < grace_) return unpacked;

  for (auto [run, through] : now.unused) {
    for (Look& look : looks_) through = std::min(through, look.unused[run]);
    RETURN_IF_ERROR(Trim(head, StreamOf(head, run), through, read_kept));
  }
  for (const std::string& key : looks_.front().changes) {
    if (now.changes.contains(key)) RETURN_IF_ERROR(store.Delete(key));
  }
  ASSIGN_OR_RETURN(head, log_.ReadHead(etcd_));
  // A repair needs the entries.
  RETURN_IF_ERROR(
      Delete(head, absl::IsDataLoss(unpacked) ? 0 : std::min(head.position(), looks_.front().position)));
  return unpacked;
}

absl::Status ItemTrimmer::Trim(const pb::ItemLogHead& head, const pb::ItemStream& stream, uint64_t through,
                               ReadKept read_kept) {
  const bool spent = through == LastSegmentOf(stream).position && IsTrimmedBeyond(head, through);
  if (through <= stream.trimmed() && !spent) return absl::OkStatus();
  // A sweep can take long, and a generation may have been staged since it began.
  ASSIGN_OR_RETURN(const std::vector<KeptGeneration> kept, read_kept());
  pb::ItemChange trim;
  trim.set_training_run(stream.training_run());
  trim.set_trim(UnusedThrough(stream.training_run(), through, kept));
  trim.set_forget(spent && !IsKept(stream.training_run(), kept));
  if (trim.trim() <= stream.trimmed() && !trim.forget()) return absl::OkStatus();
  RETURN_IF_ERROR(RecordTrimmedIds(log_, stream, trim.trim()));
  return ItemClient(etcd_, log_.catalog(), environment_)
      .Append(trim, environment_.Now() + kPatience)
      .status();
}

absl::Status ItemTrimmer::DeleteSuperseded(const pb::ItemStream& stream, Superseded& since,
                                           Instant now) const {
  if (!OpenHoles(stream).empty()) return absl::OkStatus();
  ASSIGN_OR_RETURN(const std::vector<SegmentName> stored, log_.ListStored(stream.training_run()));
  ASSIGN_OR_RETURN(const std::vector<SegmentName> chain, log_.ListSegments(stream, 0));
  Superseded waiting;
  std::set<const SegmentName*> verified;
  for (const SegmentName& name : stored) {
    const SegmentName* const successor = Superseding(chain, name);
    if (successor == nullptr || ReachesIntoHole(stream, *successor)) continue;
    if (const auto found = since.try_emplace(name.ToString(), now).first; now - found->second < grace_) {
      waiting.insert(*found);
      continue;
    }
    if (verified.insert(successor).second)
      RETURN_IF_ERROR(log_.VerifySegment(stream.training_run(), *successor));
    RETURN_IF_ERROR(
        log_.catalog().store().Delete(ItemLog::SegmentPrefix(stream.training_run()) + name.ToString()));
  }
  since = std::move(waiting);
  return absl::OkStatus();
}

absl::Status ItemTrimmer::Delete(const pb::ItemLogHead& head, uint64_t aged) const {
  Store& store = log_.catalog().store();
  std::map<std::string, uint64_t, std::less<>> trimmed;  // by prefix
  for (const pb::ItemStream& stream : head.entry().streams())
    trimmed[ItemLog::SegmentPrefix(stream.training_run())] = stream.trimmed();
  ASSIGN_OR_RETURN(const std::vector<StoredObject> segments, store.List(ItemLog::kSegments));
  for (const StoredObject& segment : segments) {
    const std::string_view key = segment.key;
    const size_t cut = key.rfind('/') + 1;
    const std::optional<SegmentName> name = SegmentName::Parse(key.substr(cut));
    const auto stream = trimmed.find(key.substr(0, cut));
    if (name && name->position <= (stream == trimmed.end() ? aged : stream->second))
      RETURN_IF_ERROR(store.Delete(key));
  }
  ASSIGN_OR_RETURN(const std::vector<uint64_t> entries, log_.catalog().ListNumbers(ItemLog::kEntries));
  for (const uint64_t position : entries) {
    if (position < aged) RETURN_IF_ERROR(store.Delete(StoreLayout::NumberedKey(ItemLog::kEntries, position)));
  }
  return absl::OkStatus();
}

}  // namespace genpin
