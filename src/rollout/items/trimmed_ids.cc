#include "rollout/items/trimmed_ids.h"

#include <algorithm>

#include "absl/strings/numbers.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/strip.h"
#include "base/sha256.h"
#include "base/status.h"
#include "rollout/items/added_batches.h"

namespace genpin {
namespace {

constexpr char kTrimmed[] = "default/items/trimmed/";

std::string SuffixOf(std::string_view training_run) { return "-" + Sha256Of(training_run).substr(0, 16); }

// A record without a format stands for ids that are not known.
absl::Status Put(const ItemLog& log, std::string_view training_run, uint64_t through,
                 const pb::ItemSegment& ids) {
  Store& store = log.catalog().store();
  const std::string key = StoreLayout::NumberedKey(kTrimmed, through) + SuffixOf(training_run);
  const absl::Status created = store.Create(key, StoreLayout::Seal(ids));
  return absl::IsAlreadyExists(created) ? store.Sync(key) : created;
}

}  // namespace

bool TrimmedIds::IsOf(std::string_view training_run) const { return key.ends_with(SuffixOf(training_run)); }

absl::Status TrimmedIds::Visit(const ItemLog& log, absl::FunctionRef<void(int64_t, uint64_t)> visit) const {
  pb::ItemSegment ids;
  RETURN_IF_ERROR(log.catalog().Unseal(key, ids));
  if (ids.format() == 0) return absl::DataLossError(absl::StrCat("the item log is trimmed up to ", through));
  for (const pb::ItemBatch& batch : ids.batches()) {
    for (const int64_t id : batch.ids()) visit(id, batch.position());
  }
  return absl::OkStatus();
}

absl::StatusOr<std::vector<TrimmedIds>> ListTrimmedIds(const ItemLog& log) {
  ASSIGN_OR_RETURN(const std::vector<StoredObject> objects, log.catalog().store().List(kTrimmed));
  std::vector<TrimmedIds> records;
  for (const StoredObject& object : objects) {
    const std::string_view name = absl::StripPrefix(object.key, kTrimmed);
    if (uint64_t through = 0; absl::SimpleAtoi(name.substr(0, name.find('-')), &through))
      records.push_back({object.key, through});
  }
  return records;
}

uint64_t RecordedThrough(const std::vector<TrimmedIds>& records, std::string_view training_run) {
  uint64_t through = 0;
  for (const TrimmedIds& record : records) {
    if (record.IsOf(training_run)) through = std::max(through, record.through);
  }
  return through;
}

absl::Status RecordTrimmedIds(const ItemLog& log, const pb::ItemStream& stream, uint64_t through) {
  const std::string& run = stream.training_run();
  ASSIGN_OR_RETURN(const std::vector<TrimmedIds> records, ListTrimmedIds(log));
  const uint64_t recorded = RecordedThrough(records, run);
  if (recorded < stream.trimmed()) RETURN_IF_ERROR(Put(log, run, stream.trimmed(), {}));
  if (through <= std::max(recorded, stream.trimmed())) return absl::OkStatus();
  pb::ItemSegment ids;
  ids.set_format(kItemLogFormat);
  const absl::Status read =
      VisitBatches(log, stream, recorded, through, [&](const pb::ItemBatch& batch, uint64_t position) {
        pb::ItemBatch& bare = *ids.add_batches();
        *bare.mutable_ids() = batch.ids();
        bare.set_position(position);
      });
  if (IsLost(read)) return Put(log, run, through, {});
  RETURN_IF_ERROR(read);
  return Put(log, run, through, ids);
}

}  // namespace genpin
