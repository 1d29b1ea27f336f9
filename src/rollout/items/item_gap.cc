#include "rollout/items/item_gap.h"

#include <algorithm>

#include "absl/strings/str_format.h"
#include "base/status.h"
#include "rollout/items/added_batches.h"
#include "rollout/items/catalog_ids.h"
#include "rollout/record/takedowns/takedown_log.h"

namespace genpin {
namespace {

using enum KeptGeneration::Role;

using Entry = MarkedIds::Entry;

// What is known of an id.
constexpr uint8_t kUploaded = 1 << 0;     // it is no mere copy
constexpr uint8_t kServed = 1 << 1;       // `from` has it as an addition
constexpr uint8_t kInFrom = 1 << 2;       // `from` has it in its catalog
constexpr uint8_t kInNext = 1 << 3;       // `next` has it in either way
constexpr uint8_t kOld = 1 << 4;          // it was also added before the position of `next`
constexpr uint8_t kOldInStream = 1 << 5;  // and to the run that is being read

bool IsInNext(const Entry& entry) { return entry.HasAny(kInNext); }
bool MayBeCopy(const Entry& entry) { return !entry.HasAny(kUploaded); }

// Whether users go from `from` to `next`, or have by a rollback.
bool Succeeds(const KeptGeneration& next, const KeptGeneration& from) {
  return from.model == next.model && from.role != kStaged;
}

// Of each model the newest, among those of the run that are nearest to a cutover.
std::vector<const KeptGeneration*> InNeed(const std::vector<KeptGeneration>& kept, std::string_view run) {
  std::vector<const KeptGeneration*> found;
  for (const KeptGeneration::Role role : {kStaged, kServing, kRollbackTarget}) {
    for (const KeptGeneration& one : kept) {
      if (one.role == role && one.index.training_run() == run && !one.lost &&
          std::ranges::count(found, one.model, &KeptGeneration::model) == 0)
        found.push_back(&one);
    }
    if (!found.empty()) break;
  }
  return found;
}

// Whether `one` serves the run of `next`, which is staged, in any model.
bool ServesRunOf(const KeptGeneration& one, const KeptGeneration& next) {
  return next.role == kStaged && one.role == kServing && !one.lost &&
         one.index.training_run() == next.index.training_run();
}

// The generation of `run` that `next` is compared with. Null if there is no other.
const KeptGeneration* Counterpart(const std::vector<KeptGeneration>& kept, const KeptGeneration& next,
                                  std::string_view run) {
  const KeptGeneration* any = nullptr;
  for (const KeptGeneration& one : kept) {
    const bool meant =
        run.empty() ? one.role == kServing && one.model == next.model : one.index.training_run() == run;
    if (!meant || &one == &next) continue;
    if (Succeeds(next, one)) return &one;
    if (any == nullptr) any = &one;
  }
  return any;
}

}  // namespace

absl::Status ItemGap::Update(const pb::ItemLogHead& head, uint64_t through) {
  through = std::min(through, head.position());
  if (through > counted_) {
    ASSIGN_OR_RETURN(MarkedIds found, FindMissing(head, through));
    if (missing_.empty()) std::swap(missing_, found);
    for (const Entry& entry : found.entries()) missing_.Add(entry.id);
    missing_.Sort();
    counted_ = through;
  }
  if (empty()) return absl::OkStatus();
  for (MarkedIds* const ids : {&missing_, &unexplained_}) {
    RETURN_IF_ERROR(
        MarkAdded(StreamOf(head, next_.index.training_run()), filled_, head.position(), kInNext, *ids));
    ids->EraseIf(IsInNext);
  }
  filled_ = std::max(filled_, head.position());
  return absl::OkStatus();
}

absl::StatusOr<MarkedIds> ItemGap::FindMissing(const pb::ItemLogHead& head, uint64_t through) {
  const bool succeeds = Succeeds(next_, from_);
  if (succeeds && past_.empty()) {
    const StoreLayout model(log_.catalog().store(), from_.model);
    ASSIGN_OR_RETURN(const std::vector<Fence> markers, model.ListMarkers());
    ASSIGN_OR_RETURN(past_, ReadPast(model, markers));
  }
  std::vector<PastGeneration> floors;
  std::ranges::copy_if(past_, std::back_inserter(floors),
                       [](const PastGeneration& one) { return one.was_floor; });
  MarkedIds added;
  RETURN_IF_ERROR(VisitTrimmed(head, through, [&](int64_t id) { added.Add(id, kUploaded); }));
  for (const pb::ItemStream& stream : head.entry().streams()) {
    const std::string& run = stream.training_run();
    if (run.empty() || run == next_.index.training_run()) continue;
    const bool own = run == from_.index.training_run();
    const bool took_uploads = Counts(own) && (own || FirstOfRun(floors, run));
    const absl::Status read =
        VisitBatches(log_, stream, counted_, through, [&](const pb::ItemBatch& batch, uint64_t position) {
          const bool served = own && position > from_.index.position();
          for (const int64_t id : batch.ids())
            added.Add(id, (took_uploads ? kUploaded : 0) | (served ? kServed : 0));
        });
    RETURN_IF_ERROR(IsLost(read) && !own ? DoWithout(own, read.message()) : read);
  }
  added.Sort();
  RETURN_IF_ERROR(KeepLacking(head, added));
  if (!succeeds || from_.index.position() <= next_.index.position())
    RETURN_IF_ERROR(LeaveOutCopies(head, added));
  return added;
}

absl::Status ItemGap::KeepLacking(const pb::ItemLogHead& head, MarkedIds& added) const {
  const auto mark_catalog = [&](const KeptGeneration& one, uint8_t mark) -> absl::Status {
    if (added.empty()) return absl::OkStatus();
    if (one.lost) return LostManifest(one);
    const auto visit = [&](int64_t id) {
      added.Mark(id, mark);
      return false;
    };
    return ReadCatalogIds(log_.catalog().store(), one.index, visit).status();
  };
  RETURN_IF_ERROR(MarkAdded(StreamOf(head, next_.index.training_run()), next_.index.position(),
                            head.position(), kInNext, added));
  added.EraseIf(IsInNext);
  RETURN_IF_ERROR(mark_catalog(next_, kInNext));
  added.EraseIf(IsInNext);
  const auto all_are_served = [&] {
    return std::ranges::all_of(added.entries(), [](const Entry& entry) { return entry.HasAny(kServed); });
  };
  if (all_are_served()) return absl::OkStatus();
  const absl::Status earlier =
      MarkAdded(StreamOf(head, from_.index.training_run()), from_.index.position(), counted_, kServed, added);
  if (!IsLost(earlier)) RETURN_IF_ERROR(earlier);
  if (all_are_served()) return absl::OkStatus();
  const absl::Status in_from = mark_catalog(from_, kInFrom);
  if (!IsLost(in_from)) RETURN_IF_ERROR(in_from);
  if (!in_from.ok() && from_.role == kServing) return absl::OkStatus();  // it may have any of them
  added.EraseIf(
      [&](const Entry& entry) { return !entry.HasAny(in_from.ok() ? kServed | kInFrom : kServed); });
  return absl::OkStatus();
}

absl::Status ItemGap::LeaveOutCopies(const pb::ItemLogHead& head, MarkedIds& ids) const {
  if (std::ranges::none_of(ids.entries(), MayBeCopy)) return absl::OkStatus();
  const uint64_t exported = next_.index.position();
  for (const pb::ItemStream& stream : head.entry().streams()) {
    if (stream.training_run().empty()) continue;
    const absl::Status read =
        VisitBatches(log_, stream, 0, head.position(), [&](const pb::ItemBatch& batch, uint64_t position) {
          for (const int64_t id : batch.ids()) {
            if (position <= exported) {
              ids.Mark(id, kOld | kOldInStream);
            } else if (Counts(false) && ids.HasAny(id, kOldInStream)) {
              ids.Mark(id, kUploaded);  // to a run that had it, and so needed no copy
            }
          }
        });
    if (!IsLost(read)) RETURN_IF_ERROR(read);
    ids.Unmark(kOldInStream);
  }
  const auto is_copy = [](const Entry& entry) { return MayBeCopy(entry) && entry.HasAny(kOld); };
  ids.EraseIf(is_copy);
  RETURN_IF_ERROR(MarkTrimmed(ids));
  ids.EraseIf(is_copy);
  return absl::OkStatus();
}

absl::Status ItemGap::MarkTrimmed(MarkedIds& ids) const {
  const uint64_t exported = next_.index.position();
  // Between models there are gaps all the time, and these records are many.
  if (std::ranges::none_of(ids.entries(), MayBeCopy) || exported == 0 || from_.model != next_.model)
    return absl::OkStatus();
  ASSIGN_OR_RETURN(const std::vector<TrimmedIds> records, ListTrimmedIds(log_));
  for (const TrimmedIds& record : records) {
    const absl::Status read = record.Visit(log_, [&](int64_t id, uint64_t position) {
      if (position <= exported) ids.Mark(id, kOld);
    });
    if (!IsLost(read)) RETURN_IF_ERROR(read);
  }
  return absl::OkStatus();
}

absl::Status ItemGap::VisitTrimmed(const pb::ItemLogHead& head, uint64_t through,
                                   absl::FunctionRef<void(int64_t)> visit) {
  const std::string& run = from_.index.training_run();
  const auto is_cut = [&](const pb::ItemStream& stream) {
    return !stream.training_run().empty() && stream.trimmed() > counted_ &&
           (Counts(stream.training_run() == run) || WasRolledBack());
  };
  if (std::ranges::none_of(head.entry().streams(), is_cut)) return absl::OkStatus();
  ASSIGN_OR_RETURN(std::vector<int64_t> lacking,
                   ReadCatalogIdsNotIn(log_.catalog().store(), from_.index, next_.index));
  std::ranges::sort(lacking);
  ASSIGN_OR_RETURN(const std::vector<TrimmedIds> records, ListTrimmedIds(log_));
  for (const pb::ItemStream& stream : head.entry().streams()) {
    if (!is_cut(stream) || RecordedThrough(records, stream.training_run()) >= stream.trimmed()) continue;
    RETURN_IF_ERROR(DoWithout(stream.training_run() == run,
                              absl::StrCat("the item log is trimmed up to ", stream.trimmed())));
  }
  for (const TrimmedIds& record : records) {
    const bool own = record.IsOf(run);
    if (record.through <= counted_ || (!Counts(own) && !WasRolledBack())) continue;
    const absl::Status read = record.Visit(log_, [&](int64_t id, uint64_t position) {
      if (counted_ < position && position <= through &&
          (from_.lost || std::ranges::binary_search(lacking, id)))
        visit(id);
    });
    RETURN_IF_ERROR(IsLost(read) ? DoWithout(own, read.message()) : read);
  }
  return absl::OkStatus();
}

bool ItemGap::Counts(bool own) const { return Succeeds(next_, from_) && (own || from_.role == kServing); }

bool ItemGap::WasRolledBack() const {
  const auto from = std::ranges::find(past_, from_.id, &PastGeneration::id);
  return from != past_.end() && from->undone_by != 0;
}

absl::Status ItemGap::DoWithout(bool own, std::string_view why) {
  if (!unread_.empty() || !Counts(own)) return absl::OkStatus();
  if (from_.lost) return LostManifest(from_);
  ASSIGN_OR_RETURN(const std::vector<int64_t> lacking,
                   ReadCatalogIdsNotIn(log_.catalog().store(), from_.index, next_.index));
  for (const int64_t id : lacking) unexplained_.Add(id);
  unexplained_.Sort();
  filled_ = next_.index.position();
  unread_ = why;
  return absl::OkStatus();
}

absl::Status ItemGap::MarkAdded(const pb::ItemStream& stream, uint64_t after, uint64_t through, uint8_t mark,
                                MarkedIds& ids) const {
  if (ids.empty()) return absl::OkStatus();
  return VisitBatches(log_, stream, after, through, [&](const pb::ItemBatch& batch, uint64_t) {
    for (const int64_t id : batch.ids()) ids.Mark(id, mark);
  });
}

absl::StatusOr<size_t> ItemGap::CountMissing(const IdSet& taken_down) const {
  for (const Entry& entry : unexplained_.entries()) {
    const int64_t id = entry.id;
    if (taken_down.contains(id) || missing_.contains(id)) continue;
    return absl::FailedPreconditionError(absl::StrFormat(
        "generation %d has items that generation %d lacks, such as %d, and nothing tells which of them were "
        "added: %s. An index that is built with a later --as-of or --position needs no such check",
        from_.id, next_.id, id, unread_));
  }
  const auto counts = [&](const Entry& entry) { return !taken_down.contains(int64_t{entry.id}); };
  return std::ranges::count_if(missing_.entries(), counts);
}

absl::StatusOr<std::vector<int64_t>> ItemGap::Missing(const IdSet& taken_down) const {
  ASSIGN_OR_RETURN(const size_t count, CountMissing(taken_down));
  std::vector<int64_t> ids;
  ids.reserve(count);
  for (const Entry& entry : missing_.entries()) {
    if (const int64_t id = entry.id; !taken_down.contains(id)) ids.push_back(id);
  }
  return ids;
}

uint64_t LowestPosition(const pb::ItemLogHead& head, std::string_view training_run,
                        const std::vector<KeptGeneration>& kept, const ModelName& model,
                        const std::vector<TrimmedIds>& records) {
  uint64_t trimmed = std::max(StreamOf(head, training_run).trimmed(), RecordedThrough(records, training_run));
  for (const KeptGeneration& one : kept) {
    if (one.model == model) trimmed = std::max(trimmed, StreamOf(head, one.index.training_run()).trimmed());
  }
  return trimmed;
}

absl::Status CheckPosition(const pb::ItemLogHead& head, const pb::IndexDescription& index,
                           const std::vector<KeptGeneration>& kept, const ModelName& model,
                           const std::vector<TrimmedIds>& records) {
  if (index.position() > head.position()) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "the index was built with --position %d, but this cluster's item log ends at %d; give --as-of the "
        "time of the export's snapshot, or what `genpin items position` printed before that",
        index.position(), head.position()));
  }
  const uint64_t trimmed = LowestPosition(head, index.training_run(), kept, model, records);
  if (index.position() >= trimmed) return absl::OkStatus();
  std::string given = "no --as-of, and no --position of this cluster";
  if (index.has_position())
    given = absl::StrCat(index.has_as_of() ? "an --as-of that stands for position " : "--position ",
                         index.position());
  return absl::FailedPreconditionError(
      absl::StrFormat("the index was built with %s, but the item log is trimmed up to %d; export the catalog "
                      "from a recent snapshot, and give its time to --as-of",
                      given, trimmed));
}

absl::StatusOr<std::vector<int64_t>> ListMissing(Etcd& etcd, const StoreLayout& catalog,
                                                 const pb::Record& record, std::string_view training_run,
                                                 std::string_view from_run) {
  const ItemLog log(catalog);
  ASSIGN_OR_RETURN(const std::vector<KeptGeneration> kept, ReadKeptGenerations(etcd, catalog, record));
  ASSIGN_OR_RETURN(const pb::ItemLogHead head, log.ReadHead(etcd));
  return ListMissing(log, head, kept, record, training_run, from_run);
}

absl::StatusOr<std::vector<int64_t>> ListMissing(const ItemLog& log, const pb::ItemLogHead& head,
                                                 const std::vector<KeptGeneration>& kept,
                                                 const pb::Record& record, std::string_view training_run,
                                                 std::string_view from_run) {
  RETURN_IF_ERROR(FindRun(kept, training_run).status());
  if (const absl::Status known = FindRun(kept, from_run).status(); !from_run.empty() && !IsLost(known))
    RETURN_IF_ERROR(known);
  const auto gap_of = [&](const KeptGeneration& next) -> absl::StatusOr<std::vector<int64_t>> {
    const KeptGeneration* const from = Counterpart(kept, next, from_run);
    if (from == nullptr) return std::vector<int64_t>();
    ItemGap gap(log, *from, next);
    RETURN_IF_ERROR(gap.Update(head));
    if (gap.empty()) return std::vector<int64_t>();
    ASSIGN_OR_RETURN(const Takedowns takedowns, TakedownLog(log.catalog()).Read(TakedownsInForce(record)));
    return gap.Missing(*takedowns.ids);
  };
  std::vector<int64_t> all;
  const auto list = [&](std::vector<int64_t> ids) {
    if (all.empty()) all.swap(ids);
    std::ranges::inplace_merge(all, all.insert(all.end(), ids.begin(), ids.end()));
    all.erase(std::ranges::unique(all).begin(), all.end());
  };
  const std::vector<const KeptGeneration*> in_need = InNeed(kept, training_run);
  for (const KeptGeneration* const next : in_need) {
    ASSIGN_OR_RETURN(std::vector<int64_t> ids, gap_of(*next));
    list(std::move(ids));
  }
  for (const KeptGeneration& serving : kept) {
    if (in_need.empty() || !ServesRunOf(serving, *in_need[0]) || from_run == training_run) continue;
    ASSIGN_OR_RETURN(std::vector<int64_t> unserved, gap_of(serving));
    // An addition reaches the staged ones too, and must not bring back what any of them has dropped.
    for (const KeptGeneration* const staged : in_need) {
      if (unserved.empty()) break;
      const auto is_unserved = [&](int64_t id) { return std::ranges::binary_search(unserved, id); };
      ASSIGN_OR_RETURN(unserved, ReadCatalogIds(log.catalog().store(), staged->index, is_unserved));
    }
    list(std::move(unserved));
  }
  return all;
}

}  // namespace genpin
