#include "roles/controller/items/gap_watch.h"

#include <algorithm>
#include <utility>

#include "absl/strings/str_format.h"
#include "base/status.h"
#include "rollout/items/entry_notes.h"

namespace genpin {
namespace {

constexpr std::chrono::seconds kEtcdTimeout{3};

absl::StatusOr<KeptGeneration> FloorOf(const StoreLayout& catalog, const pb::Record& record) {
  ASSIGN_OR_RETURN(const pb::Inventory inventory, ReadInventory(catalog.store()));
  ASSIGN_OR_RETURN(KeptGeneration floor, KeptAs(catalog, inventory, record, record.floor()));
  if (floor.lost && floor.index.training_run().empty()) return LostManifest(floor);
  return floor;
}

}  // namespace

std::string GapWatch::SubjectOf(const pb::Record& record) {
  return absl::StrCat(record.floor().id(), " ", record.staged().id(), " ", record.staged().manifest());
}

absl::Status GapWatch::Look(const pb::Record& record) {
  if (const std::string subject = SubjectOf(record); std::exchange(subject_, subject) != subject) {
    head_.reset();
    gap_.reset();
    unmended_.reset();
    takedowns_ = {};
  }
  if (!record.has_staged() || StagedIsRollback(record)) return absl::OkStatus();
  ASSIGN_OR_RETURN(std::string lost_writes, FindLostWrites(record));
  absl::StatusOr<std::string> gap = FindGap(record);
  if (IsLost(gap.status()))
    gap = absl::StrCat("may lack added items, which cannot be checked: ", gap.status().message());
  RETURN_IF_ERROR(gap.status());
  const absl::MutexLock lock(mutex_);
  judged_ = subject_;
  objections_ = {*std::move(gap), std::move(lost_writes)};
  return absl::OkStatus();
}

std::optional<ItemObjections> GapWatch::Objection(const pb::Record& record) const {
  const absl::MutexLock lock(mutex_);
  return judged_ == SubjectOf(record) ? std::optional(objections_) : std::nullopt;
}

absl::StatusOr<pb::ItemLogHead> GapWatch::ReadHead() {
  ASSIGN_OR_RETURN(const Etcd::Result found, etcd_.Run({.reads = {ItemLog::kHeadKey}}, kEtcdTimeout));
  ASSIGN_OR_RETURN(const pb::ItemLogHead heard, ItemLog::ParseHead(found.Find(ItemLog::kHeadKey)));
  // A hold may last for hours.
  if (!head_ || heard.position() > head_->position()) {
    ASSIGN_OR_RETURN(head_, log_.Confirm(heard));
  }
  return *head_;
}

absl::Status GapWatch::ReadTakedowns(const pb::Record& record) {
  if (takedowns_.version != record.takedowns()) {
    ASSIGN_OR_RETURN(takedowns_, TakedownLog(log_.catalog()).Read(TakedownsInForce(record), takedowns_));
  }
  return absl::OkStatus();
}

absl::StatusOr<std::string> GapWatch::FindLostWrites(const pb::Record& record) {
  if (IsAccepted(record, objection::kLostWrites)) return "";
  if (!unmended_) {
    ASSIGN_OR_RETURN(const pb::Manifest staged, log_.catalog().ReadManifest(record.staged().manifest()));
    unmended_.emplace(log_, staged);
  }
  const auto follow = [&]() -> absl::Status {
    ASSIGN_OR_RETURN(const pb::ItemLogHead head, ReadHead());
    RETURN_IF_ERROR(unmended_->Update(head));
    return ReadTakedowns(record);
  };
  // What the store has lost mends nothing.
  if (const absl::Status status = unmended_->CanBeMended() ? follow() : absl::OkStatus(); !IsLost(status))
    RETURN_IF_ERROR(status);
  return unmended_->Describe(*takedowns_.ids);
}

absl::StatusOr<std::string> GapWatch::FindGap(const pb::Record& record) {
  if (record.floor().id() == 0 || IsAccepted(record, objection::kFreshGap)) return "";
  ASSIGN_OR_RETURN(const pb::ItemLogHead head, ReadHead());
  if (head.entry().streams().empty()) return "";
  const StoreLayout& catalog = log_.catalog();
  if (!gap_) {
    ASSIGN_OR_RETURN(const pb::Manifest staged, catalog.ReadManifest(record.staged().manifest()));
    staged_ = staged.index();
    ASSIGN_OR_RETURN(trimmed_, ListTrimmedIds(log_));
    ASSIGN_OR_RETURN(KeptGeneration from, FloorOf(catalog, record));
    ASSIGN_OR_RETURN(const ModelName model,
                     ModelName::Parse(ClaimInHistory(record, record.staged()).model()));
    from.model = model;
    gap_.emplace(log_, std::move(from),
                 KeptGeneration{record.staged().id(), KeptGeneration::Role::kStaged, staged_, model});
  }
  // `publish` has checked this, but before its upload.
  if (const absl::Status usable = CheckPosition(head, staged_, {}, {}, trimmed_); !usable.ok())
    return absl::StrCat("may lack added items, as ", usable.message());
  return FindMissing(record, head, *gap_);
}

absl::StatusOr<std::string> GapWatch::FindMissing(const pb::Record& record, const pb::ItemLogHead& head,
                                                  ItemGap& gap) {
  // Those that were added since it was staged are their writers' to add to both runs.
  RETURN_IF_ERROR(gap.Update(head, PositionAtStaging(head, record.staged().id())));
  if (gap.empty()) return "";
  RETURN_IF_ERROR(ReadTakedowns(record));
  const absl::StatusOr<size_t> missing = gap.CountMissing(*takedowns_.ids);
  if (!missing.ok()) return absl::StrCat("may lack added items, as ", missing.status().message());
  if (*missing == 0) return "";
  return absl::StrFormat(
      "lacks %d of the items that were added to the serving run or an earlier one. Adding them to its own "
      "run too ends the "
      "hold for fresh-gap; `genpin items missing --training-run %s` lists them",
      *missing, staged_.training_run());
}

}  // namespace genpin
