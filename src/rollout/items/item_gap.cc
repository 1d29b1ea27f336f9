#include "rollout/items/item_gap.h"

#include <algorithm>

#include "absl/strings/str_format.h"
#include "base/status.h"
#include "rollout/items/catalog_ids.h"
#include "rollout/items/kept_runs.h"
#include "rollout/record/takedowns/takedown_log.h"

namespace genpin {

absl::Status ItemGap::Update(const pb::ItemLogHead& head, uint64_t through) {
  if (serving_run_ == next_.training_run()) return absl::OkStatus();
  through = std::min(through, head.position());
  absl::flat_hash_set<int64_t> added;
  RETURN_IF_ERROR(
      ReadIds(StreamOf(head, serving_run_), counted_, through, [&](int64_t id) { added.insert(id); }));
  if (!added.empty()) {
    ASSIGN_OR_RETURN(
        const std::vector<int64_t> in_catalog,
        ReadCatalogIds(log_.catalog().store(), next_, [&](int64_t id) { return added.contains(id); }));
    for (const int64_t id : in_catalog) added.erase(id);
  }
  // The next run may have got these first.
  if (!added.empty()) filled_ = next_.position();
  missing_.insert(added.begin(), added.end());
  counted_ = std::max(counted_, through);
  if (missing_.empty()) return absl::OkStatus();
  RETURN_IF_ERROR(ReadIds(StreamOf(head, next_.training_run()), filled_, head.position(),
                          [&](int64_t id) { missing_.erase(id); }));
  filled_ = std::max(filled_, head.position());
  return absl::OkStatus();
}

std::vector<int64_t> ItemGap::Missing(const IdSet& taken_down) const {
  std::vector<int64_t> ids;
  std::ranges::copy_if(missing_, std::back_inserter(ids),
                       [&](int64_t id) { return !taken_down.contains(id); });
  std::ranges::sort(ids);
  return ids;
}

absl::Status ItemGap::ReadIds(const pb::ItemStream& stream, uint64_t after, uint64_t through,
                              absl::FunctionRef<void(int64_t)> visit) const {
  if (after >= through) return absl::OkStatus();
  ASSIGN_OR_RETURN(std::vector<SegmentName> names, log_.ListSegments(stream, after));
  std::erase_if(names, [&](const SegmentName& name) {
    return (name.is_pack() ? name.previous_position : name.position) > through;
  });
  after = std::max(after, stream.trimmed());
  return log_.ReadSegments(stream, names, [&](const pb::ItemSegment& segment) {
    for (const pb::ItemBatch& batch : segment.batches()) {
      const uint64_t position = PositionOf(segment, batch);
      if (after < position && position <= through) std::ranges::for_each(batch.ids(), visit);
    }
    return absl::OkStatus();
  });
}

absl::Status CheckPosition(const pb::ItemLogHead& head, std::string_view serving_run,
                           const pb::IndexDescription& index) {
  if (!index.has_position()) return absl::OkStatus();
  if (index.position() > head.position()) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "the index was built with --position %d, but this cluster's item log ends at %d; give what `genpin "
        "items position` printed before the export's input was read",
        index.position(), head.position()));
  }
  const uint64_t trimmed = std::max(serving_run.empty() ? 0 : StreamOf(head, serving_run).trimmed(),
                                    StreamOf(head, index.training_run()).trimmed());
  if (index.position() >= trimmed) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrFormat(
      "the index was built with --position %d, but the item log is trimmed up to %d; export the catalog anew",
      index.position(), trimmed));
}

absl::StatusOr<std::vector<int64_t>> ListGap(Etcd& etcd, const StoreLayout& catalog, const pb::Record& record,
                                             std::string serving_run, pb::IndexDescription next) {
  const ItemLog log(catalog);
  ASSIGN_OR_RETURN(const pb::ItemLogHead head, log.ReadHead(etcd));
  ItemGap gap(log, std::move(serving_run), std::move(next));
  RETURN_IF_ERROR(gap.Update(head));
  if (gap.empty()) return std::vector<int64_t>();
  ASSIGN_OR_RETURN(const Takedowns takedowns, TakedownLog(catalog).Read(TakedownsInForce(record)));
  return gap.Missing(*takedowns.ids);
}

absl::StatusOr<std::vector<int64_t>> ListMissing(Etcd& etcd, const StoreLayout& catalog,
                                                 const pb::Record& record, std::string_view training_run,
                                                 std::string_view from_run) {
  ASSIGN_OR_RETURN(const std::vector<KeptGeneration> kept, ReadKeptGenerations(etcd, catalog, record));
  ASSIGN_OR_RETURN(const KeptGeneration* const next, FindRun(kept, training_run));
  ASSIGN_OR_RETURN(const KeptGeneration* const serving,
                   from_run.empty() ? FindRole(kept, KeptGeneration::Role::kServing, next->model)
                                    : FindRun(kept, from_run));
  if (serving == nullptr) return std::vector<int64_t>();
  return ListGap(etcd, catalog, record, serving->index.training_run(), next->index);
}

}  // namespace genpin
