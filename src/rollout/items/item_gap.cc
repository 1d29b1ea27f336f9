#include "rollout/items/item_gap.h"

#include <algorithm>
#include <set>

#include "absl/strings/str_format.h"
#include "base/status.h"
#include "rollout/items/added_batches.h"
#include "rollout/items/catalog_ids.h"
#include "rollout/record/takedowns/takedown_log.h"

namespace genpin {
namespace {

using enum KeptGeneration::Role;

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
    ASSIGN_OR_RETURN(Ids found, FindMissing(head, through));
    missing_.merge(found);
    counted_ = through;
  }
  if (empty()) return absl::OkStatus();
  for (Ids* const ids : {&missing_, &unexplained_})
    RETURN_IF_ERROR(Erase(StreamOf(head, next_.index.training_run()), filled_, head.position(), *ids));
  filled_ = std::max(filled_, head.position());
  return absl::OkStatus();
}

absl::StatusOr<ItemGap::Ids> ItemGap::FindMissing(const pb::ItemLogHead& head, uint64_t through) {
  const bool succeeds = Succeeds(next_, from_);
  if (succeeds && past_.empty()) {
    const StoreLayout model(log_.catalog().store(), from_.model);
    ASSIGN_OR_RETURN(const std::vector<Fence> markers, model.ListMarkers());
    ASSIGN_OR_RETURN(past_, ReadPast(model, markers));
  }
  std::vector<PastGeneration> floors;
  std::ranges::copy_if(past_, std::back_inserter(floors),
                       [](const PastGeneration& one) { return one.marked.has_value(); });
  Ids added;
  Ids to_own_model;
  Ids served;
  RETURN_IF_ERROR(
      VisitTrimmed(head, through, [&](int64_t id) { to_own_model.insert(*added.insert(id).first); }));
  for (const pb::ItemStream& stream : head.entry().streams()) {
    const std::string& run = stream.training_run();
    if (run.empty() || run == next_.index.training_run()) continue;
    const bool own = run == from_.index.training_run();
    // A generation whose claim is lost may have been of any run.
    const bool of_model = own || FirstOfRun(past_, run) || (from_.lost && FirstOfRun(past_, ""));
    // A lost catalog may have whatever was added to its own model, or to any before that had a generation.
    if (from_.lost && !of_model && !past_.empty() && past_.back().id == 1) continue;
    const bool took_uploads = Counts(own) && (own || FirstOfRun(floors, run));
    const absl::Status read =
        VisitBatches(log_, stream, counted_, through, [&](const pb::ItemBatch& batch, uint64_t position) {
          added.insert(batch.ids().begin(), batch.ids().end());
          if (took_uploads) to_own_model.insert(batch.ids().begin(), batch.ids().end());
          if (own && position > from_.index.position()) served.insert(batch.ids().begin(), batch.ids().end());
        });
    RETURN_IF_ERROR(IsLost(read) && !own ? DoWithout(own, read.message()) : read);
  }
  RETURN_IF_ERROR(KeepLacking(head, served, added));

  if (succeeds && from_.index.position() > next_.index.position()) return added;
  Ids uploads;
  for (const int64_t id : to_own_model) {
    if (added.erase(id) > 0) uploads.insert(id);
  }
  RETURN_IF_ERROR(LeaveOutCopies(head, added));
  uploads.merge(added);
  return uploads;
}

absl::Status ItemGap::KeepLacking(const pb::ItemLogHead& head, const Ids& served, Ids& added) const {
  RETURN_IF_ERROR(
      Erase(StreamOf(head, next_.index.training_run()), next_.index.position(), head.position(), added));
  const auto added_in = [&](const KeptGeneration& one) -> absl::StatusOr<std::vector<int64_t>> {
    if (added.empty()) return std::vector<int64_t>();
    if (one.lost) return LostManifest(one);
    return ReadCatalogIds(log_.catalog().store(), one.index, [&](int64_t id) { return added.contains(id); });
  };
  ASSIGN_OR_RETURN(const std::vector<int64_t> in_next, added_in(next_));
  for (const int64_t id : in_next) added.erase(id);
  Ids doubted = added;
  for (const int64_t id : served) doubted.erase(id);
  const absl::Status earlier =
      Erase(StreamOf(head, from_.index.training_run()), from_.index.position(), counted_, doubted);
  if (!IsLost(earlier)) RETURN_IF_ERROR(earlier);
  if (doubted.empty()) return absl::OkStatus();
  const absl::StatusOr<std::vector<int64_t>> in_from = added_in(from_);
  if (!IsLost(in_from.status())) RETURN_IF_ERROR(in_from.status());
  if (!in_from.ok() && from_.role == kServing) return absl::OkStatus();  // it may have any of them
  absl::erase_if(added, [&](int64_t id) {
    return doubted.contains(id) && !(in_from.ok() && std::ranges::binary_search(*in_from, id));
  });
  return absl::OkStatus();
}

absl::Status ItemGap::LeaveOutCopies(const pb::ItemLogHead& head, Ids& ids) const {
  const uint64_t exported = next_.index.position();
  Ids first_time = ids;
  Ids repeated;  // to a run that had them, and so needed no copy
  for (const pb::ItemStream& stream : head.entry().streams()) {
    if (stream.training_run().empty() || ids.empty()) continue;
    Ids earlier;
    const absl::Status read =
        VisitBatches(log_, stream, 0, head.position(), [&](const pb::ItemBatch& batch, uint64_t position) {
          for (const int64_t id : batch.ids()) {
            if (position <= exported && ids.contains(id)) earlier.insert(id);
            if (position > exported && earlier.contains(id) && Counts(false)) repeated.insert(id);
          }
        });
    if (!IsLost(read)) RETURN_IF_ERROR(read);
    for (const int64_t id : earlier) first_time.erase(id);
  }
  RETURN_IF_ERROR(LeaveOutTrimmed(first_time));
  ids = std::move(first_time);
  ids.merge(repeated);
  return absl::OkStatus();
}

absl::Status ItemGap::LeaveOutTrimmed(Ids& ids) const {
  const uint64_t exported = next_.index.position();
  // Between models there are gaps all the time, and these records are many.
  if (ids.empty() || exported == 0 || from_.model != next_.model) return absl::OkStatus();
  ASSIGN_OR_RETURN(const std::vector<TrimmedIds> records, ListTrimmedIds(log_));
  for (const TrimmedIds& record : records) {
    const absl::Status read = record.Visit(log_, [&](int64_t id, uint64_t position) {
      if (position <= exported) ids.erase(id);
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
  ASSIGN_OR_RETURN(const std::vector<int64_t> absent,
                   ReadCatalogIdsNotIn(log_.catalog().store(), from_.index, next_.index));
  const Ids lacking(absent.begin(), absent.end());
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
      if (counted_ < position && position <= through && (from_.lost || lacking.contains(id))) visit(id);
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
  unexplained_.insert(lacking.begin(), lacking.end());
  filled_ = next_.index.position();
  unread_ = why;
  return absl::OkStatus();
}

absl::Status ItemGap::Erase(const pb::ItemStream& stream, uint64_t after, uint64_t through, Ids& ids) const {
  if (ids.empty()) return absl::OkStatus();
  return VisitBatches(log_, stream, after, through, [&](const pb::ItemBatch& batch, uint64_t) {
    for (const int64_t id : batch.ids()) ids.erase(id);
  });
}

absl::StatusOr<std::vector<int64_t>> ItemGap::Missing(const IdSet& taken_down) const {
  for (const int64_t id : unexplained_) {
    if (taken_down.contains(id) || missing_.contains(id)) continue;
    return absl::FailedPreconditionError(absl::StrFormat(
        "generation %d has items that generation %d lacks, such as %d, and nothing tells which of them were "
        "added: %s. An index that is built with a later --position needs no such check",
        from_.id, next_.id, id, unread_));
  }
  std::vector<int64_t> ids;
  std::ranges::copy_if(missing_, std::back_inserter(ids),
                       [&](int64_t id) { return !taken_down.contains(id); });
  std::ranges::sort(ids);
  return ids;
}

absl::Status CheckPosition(const pb::ItemLogHead& head, const pb::IndexDescription& index,
                           const std::vector<KeptGeneration>& kept, const ModelName& model,
                           const std::vector<TrimmedIds>& records) {
  if (index.position() > head.position()) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "the index was built with --position %d, but this cluster's item log ends at %d; give what `genpin "
        "items position` printed before the export's input was read",
        index.position(), head.position()));
  }
  uint64_t trimmed = std::max(StreamOf(head, index.training_run()).trimmed(),
                              RecordedThrough(records, index.training_run()));
  for (const KeptGeneration& one : kept) {
    if (one.model == model) trimmed = std::max(trimmed, StreamOf(head, one.index.training_run()).trimmed());
  }
  if (index.position() >= trimmed) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrFormat(
      "the index was built with %s, but the item log is trimmed up to %d; note `genpin items position`, and "
      "export the catalog anew",
      index.has_position() ? absl::StrCat("--position ", index.position()) : "no --position of this cluster",
      trimmed));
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
  std::set<int64_t> all;
  for (const KeptGeneration* const next : InNeed(kept, training_run)) {
    const KeptGeneration* const from = Counterpart(kept, *next, from_run);
    if (from == nullptr) continue;
    ItemGap gap(log, *from, *next);
    RETURN_IF_ERROR(gap.Update(head));
    if (gap.empty()) continue;
    ASSIGN_OR_RETURN(const Takedowns takedowns, TakedownLog(log.catalog()).Read(TakedownsInForce(record)));
    ASSIGN_OR_RETURN(const std::vector<int64_t> ids, gap.Missing(*takedowns.ids));
    all.insert(ids.begin(), ids.end());
  }
  return std::vector(all.begin(), all.end());
}

}  // namespace genpin
