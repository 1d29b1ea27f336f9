#include "rollout/items/item_writer.h"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "base/json.h"
#include "base/sha256.h"
#include "base/status.h"
#include "rollout/items/batch_columns.h"
#include "rollout/items/log_end.h"
#include "rollout/items/log_tail.h"
#include "rollout/items/separations.h"
#include "rollout/items/stored_schema.h"
#include "rollout/record/keys.h"
#include "rollout/record/store/recoveries.h"
#include "rollout/record/store/store_room.h"
#include "rollout/record/takedowns/takedown_log.h"

namespace genpin {
namespace {

constexpr std::chrono::seconds kEtcdTimeout{3};
constexpr size_t kBytesForAnEntry = 8 << 20;
// A reader that is further behind lists the stream.
constexpr int kRecentSegments = 16;

// Through each stream's end, so that the last value of an attribute is again the last.
void RepeatAfter(uint64_t position, pb::ItemLogEntry& entry) {
  for (pb::ItemStream& stream : *entry.mutable_streams()) {
    const uint64_t after = std::max(position, stream.trimmed());
    if (stream.repeat_through() > 0) {
      // All that follows an unfinished repeat's range is the part of it that has been appended.
      stream.set_repeat_after(std::min(after, stream.repeat_after()));
    } else if (LastSegmentOf(stream).position > after) {
      stream.set_repeat_after(after);
      stream.set_repeat_through(LastSegmentOf(stream).position);
    }
  }
}

class EntryComposer final : public LogComposer {
 public:
  // Without `notes`, the entry has those of `head`.
  EntryComposer(const ItemLog& log, const pb::ItemLogHead& head, const EntryNotes* notes,
                ItemWriter::Admission admit, RecentWrites& recent)
      : log_(log), notes_(notes), admit_(admit), recent_(recent), entry_(head.entry()) {
    entry_.set_format(kItemLogFormat);
  }

  absl::Status Add(std::string bytes) override {
    pb::ItemChange change;
    if (!change.ParseFromString(bytes)) return absl::InvalidArgumentError("the change is malformed");
    RETURN_IF_ERROR(CheckFormat("the change", change.format(), kItemLogFormat));
    if (change.has_repairs() || !change.lost().empty()) return Repair(change);
    if (only_repairs_) {
      return absl::FailedPreconditionError(
          "earlier writes are yet to be appended again, and the store has lost one of them. Restore the "
          "object "
          "that `genpin status` names, or give it up with `genpin items repair`");
    }
    if (change.repeat_from() > 0) {
      repeat_after_ = std::min(repeat_after_, change.repeat_from() - 1);
      return absl::OkStatus();
    }
    if (change.settled()) {
      // Replicas report how far they have read the changes of attributes, so those get an empty segment.
      if (Find("") == nullptr) entry_.add_streams();
      segments_.try_emplace("");
      settled_ = true;
      return absl::OkStatus();
    }
    if (change.trim() > 0) {
      RETURN_IF_ERROR(admit_(change));
      return Trim(change);
    }
    const pb::ItemStream* const known = Find(change.training_run());
    if (change.training_run().empty() != (change.dim() == 0) || (known && known->dim() != change.dim()))
      return absl::InvalidArgumentError("the change's vectors have the wrong size");
    for (const pb::ItemBatch& batch : change.batches()) {
      if (batch.vectors().size() != int64_t{batch.ids_size()} * change.dim())
        return absl::InvalidArgumentError("the change has the wrong number of vectors");
      RETURN_IF_ERROR(ColumnsOf(batch).status());
    }
    const auto begun = segments_.find(change.training_run());
    RETURN_IF_ERROR(recent_.Check(
        known ? *known : pb::ItemStream::default_instance(),
        begun == segments_.end() ? pb::ItemSegment::default_instance() : begun->second, change));
    RETURN_IF_ERROR(admit_(change));
    if (known == nullptr) {
      pb::ItemStream& stream = *entry_.add_streams();
      stream.set_training_run(change.training_run());
      stream.set_dim(change.dim());
    }
    pb::ItemSegment& segment = segments_[change.training_run()];
    for (pb::ItemBatch& batch : *change.mutable_batches())
      (*segment.add_batches() = std::move(batch)).clear_position();
    bytes_ += bytes.size();
    return absl::OkStatus();
  }

  void TakeOnlyRepairs() { only_repairs_ = true; }
  const pb::ItemLogEntry& entry() const { return entry_; }
  bool IsFull() const override { return bytes_ >= kBytesForAnEntry; }

  absl::StatusOr<std::string> Finish(uint64_t position) override {
    if (settled_) {
      ASSIGN_OR_RETURN(const ClusterSchema schema, ReadSchema(log_.catalog()));
      NoteSeparations(schema, entry_);
    }
    for (auto& [run, segment] : segments_) RETURN_IF_ERROR(Store(position, *Find(run), segment));
    auto& streams = *entry_.mutable_streams();
    const auto spent = std::ranges::remove_if(streams, [&](const pb::ItemStream& stream) {
      return forgotten_.contains(stream.training_run()) && LastSegmentOf(stream).position <= stream.trimmed();
    });
    streams.erase(spent.begin(), spent.end());
    RepeatAfter(repeat_after_, entry_);
    if (notes_ != nullptr) notes_->AddTo(entry_, position);
    return entry_.SerializeAsString();
  }

 private:
  pb::ItemStream* Find(std::string_view run) {
    auto& streams = *entry_.mutable_streams();
    const auto found = std::ranges::find(streams, run, &pb::ItemStream::training_run);
    return found == streams.end() ? nullptr : &*found;
  }

  absl::Status Trim(const pb::ItemChange& change) {
    if (pb::ItemStream* const stream = Find(change.training_run())) {
      const uint64_t through = std::min(change.trim(), LastSegmentOf(*stream).position);
      stream->set_trimmed(std::max(stream->trimmed(), through));
    }
    if (change.forget()) forgotten_.insert(change.training_run());
    return absl::OkStatus();
  }

  absl::Status Repair(const pb::ItemChange& change) {
    pb::ItemStream* const stream = Find(change.training_run());
    if (stream == nullptr) return absl::OkStatus();
    if (change.has_repairs()) {
      if (change.repairs().SerializeAsString() == stream->repairs().SerializeAsString())
        return absl::OkStatus();
      if (std::cmp_not_equal(change.repairs().lost_count(), stream->lost_size() + change.lost_size()))
        return absl::AbortedError("another repair has come between; run this one again");
      *stream->mutable_repairs() = change.repairs();
    }
    stream->mutable_lost()->MergeFrom(change.lost());
    return absl::OkStatus();
  }

  absl::Status Store(uint64_t position, pb::ItemStream& stream, pb::ItemSegment& segment) const {
    segment.set_format(kItemLogFormat);
    segment.set_training_run(stream.training_run());
    segment.set_position(position);
    if (!stream.recent().empty()) segment.set_previous(*stream.recent().rbegin());
    const std::string bytes = segment.SerializeAsString();
    const SegmentName name = SegmentName::After(LastSegmentOf(stream), position, Sha256Of(bytes));
    const std::string key = ItemLog::SegmentPrefix(stream.training_run()) + name.ToString();
    const absl::Status created =
        NoteIfFull(log_.catalog().store(), log_.catalog().store().Create(key, bytes));
    // What an earlier attempt or a lost cluster has left there may be damaged.
    RETURN_IF_ERROR(absl::IsAlreadyExists(created) ? log_.catalog().store().Replace(key, bytes) : created);
    recent_.Note(name, segment);
    stream.add_recent(name.ToString());
    if (stream.recent_size() > kRecentSegments) stream.mutable_recent()->DeleteSubrange(0, 1);
    return absl::OkStatus();
  }

  const ItemLog& log_;
  const EntryNotes* const notes_;
  const ItemWriter::Admission admit_;
  RecentWrites& recent_;
  pb::ItemLogEntry entry_;
  std::map<std::string, pb::ItemSegment> segments_;  // by run
  std::set<std::string> forgotten_;
  uint64_t repeat_after_ = UINT64_MAX;
  bool settled_ = false;
  bool only_repairs_ = false;
  size_t bytes_ = 0;
};

// The next part of the stream that is to be appended again, at `position`, which it moves past. DATA_LOSS at
// a loss that no repair has given up: the earlier values would outlast the lost ones, even once those are
// restored.
absl::StatusOr<pb::ItemChange> TakeRepeat(const ItemLog& log, uint64_t position, pb::ItemStream& stream) {
  ASSIGN_OR_RETURN(const std::vector<SegmentName> names, log.ListSegments(stream, stream.repeat_after()));
  pb::ItemChange change;
  change.set_format(kItemLogFormat);
  change.set_training_run(stream.training_run());
  change.set_dim(stream.dim());
  size_t bytes = 0;
  uint64_t reached = stream.repeat_after();
  const auto take = [&](const pb::ItemSegment& segment) {
    for (const pb::ItemBatch& batch : segment.batches()) {
      if (PositionOf(segment, batch) > reached) *change.add_batches() = batch;
    }
    bytes += segment.ByteSizeLong();
    reached = std::max(reached, segment.position());
    return absl::OkStatus();
  };
  for (const SegmentName& name : names) {
    if (name.position > stream.repeat_through()) break;
    if (bytes >= kBytesForAnEntry) {
      stream.set_repeat_after(reached);
      return change;
    }
    if (name.position > reached) RETURN_IF_ERROR(log.ReadSegments(stream, {&name, 1}, take));
  }
  stream.set_repeat_after(position);
  stream.clear_repeat_through();
  return change;
}

}  // namespace

absl::StatusOr<bool> ItemWriter::Step(const EntryNotes& notes, Admission admit,
                                      const std::vector<std::string>& relays) {
  ASSIGN_OR_RETURN(const bool lifted, Prepare(notes));
  if (lifted) return true;
  expected_.reset();
  if (head_.entry().cluster_id().empty()) head_.mutable_entry()->set_cluster_id(cluster_id_);
  EntryComposer composer(log_, head_, &notes, admit, recent_);
  if (!repeat_loss_.ok()) composer.TakeOnlyRepairs();
  ASSIGN_OR_RETURN(const std::optional<LogWriter::Entry> entry,
                   writer_.Append({head_.position(), head_.digest()}, source_, composer));
  if (!entry) {
    expected_ = head_.position();
    RETURN_IF_ERROR(repeat_loss_);
    return false;
  }
  // It may be another writer's.
  ASSIGN_OR_RETURN(pb::ItemLogHead next, log_.ReadEntry(entry->position.version));
  next.mutable_relays()->Assign(relays.begin(), relays.end());
  RETURN_IF_ERROR(writer_.Commit(*entry, source_, next.SerializeAsString(), {}));
  expected_ = confirmed_ = next.position();
  return true;
}

absl::StatusOr<bool> ItemWriter::Prepare(const EntryNotes& notes) {
  ASSIGN_OR_RETURN(const Etcd::Result found, etcd_.Run({.reads = {source_.key}}, kEtcdTimeout));
  source_.value = found.Find(source_.key);
  ASSIGN_OR_RETURN(head_, ItemLog::ParseHead(source_.value));
  ASSIGN_OR_RETURN(uint64_t next, std::exchange(expected_, std::nullopt) == head_.position() ? 0 : CatchUp());
  if (built_as_of_ != notes.staged) {
    ASSIGN_OR_RETURN(built_, ReadBuiltPosition(log_.catalog(), manifests_));
    built_as_of_ = notes.staged;
  }
  if (next == 0) {
    const bool behind =
        head_.position() < std::max({head_.entry().resumes_at(), built_.position, fence_, tail_});
    ASSIGN_OR_RETURN(const bool new_epoch, EnterEpoch());
    ASSIGN_OR_RETURN(const bool separated, EnterSeparations());
    ASSIGN_OR_RETURN(next, behind || new_epoch || separated || NeedsRepeats() ? SkipAhead() : Repeat());
  }
  if (next == 0) {
    expected_ = head_.position();
    return false;
  }
  ASSIGN_OR_RETURN(const pb::ItemLogHead lifted, log_.ReadEntry(next));
  RETURN_IF_ERROR(
      etcd_.Run({.expect = {source_}, .writes = {{source_.key, lifted.SerializeAsString()}}}, kEtcdTimeout)
          .status());
  return true;
}

absl::StatusOr<bool> ItemWriter::EnterEpoch() {
  if (head_.entry().epoch() == epoch_) return false;
  ASSIGN_OR_RETURN(const std::vector<PastRecovery> recoveries, ListRecoveries(log_.catalog()));
  epoch_ = recoveries.empty() ? "" : recoveries.back().token;
  return std::exchange(*head_.mutable_entry()->mutable_epoch(), *epoch_) != epoch_ && head_.position() > 0;
}

// The schema is read after the head, so it is never older than what that has.
absl::StatusOr<bool> ItemWriter::EnterSeparations() {
  const auto noted = [this] {
    pb::AttributeSchema all;
    *all.mutable_attributes() = head_.entry().separations();
    return all.SerializeAsString();
  };
  if (noted() == separations_) return false;
  ASSIGN_OR_RETURN(const ClusterSchema schema, ReadSchema(log_.catalog()));
  const bool changed = NoteSeparations(schema, *head_.mutable_entry());
  separations_ = noted();
  return changed && head_.position() > 0;
}

absl::StatusOr<uint64_t> ItemWriter::CatchUp() {
  RETURN_IF_ERROR(CheckStoreReaches(log_, head_));
  if (head_.position() == 0) {
    // A backup of a log that has just begun may have segments and no entry.
    ASSIGN_OR_RETURN(const std::vector<uint64_t> entries, log_.catalog().ListNumbers(ItemLog::kEntries));
    ASSIGN_OR_RETURN(const MendedEnd end, entries.empty() ? MendEnd(log_, head_) : MendedEnd());
    adopted_ = std::max(adopted_, end.rebuilt_through);
  }
  // The entries after a head that has gone back may be deleted or lost, and their numbers must not be used
  // again.
  const bool recent = 0 < confirmed_ && confirmed_ <= head_.position();
  ASSIGN_OR_RETURN(const pb::ItemLogHead newest, recent ? log_.Confirm(head_) : Survey());
  confirmed_ = newest.position();
  // An entry that only lacks its commit goes the usual way, so that its clients get their receipts.
  return confirmed_ > head_.position() + 1 ? confirmed_ : 0;
}

absl::StatusOr<pb::ItemLogHead> ItemWriter::Survey() {
  ASSIGN_OR_RETURN(const uint64_t last_segment, log_.FindLastSegment());
  ASSIGN_OR_RETURN(pb::ItemLogHead newest, log_.ReadNewest(head_));
  ASSIGN_OR_RETURN(const Etcd::Result tickets,
                   etcd_.Run({.reads = {absl::StrCat(ItemLog::kQueueKey, keys::kTickets)}}, kEtcdTimeout));
  // As after a leader has died before its entry. Its changes then go the usual way.
  const bool still_queued = last_segment == head_.position() + 1 && !tickets.values.empty();
  const uint64_t used = std::max(confirmed_, still_queued ? 0 : last_segment);
  tail_ = used > newest.position() ? used : 0;
  const absl::StatusOr<pb::TakedownTerms> terms = TakedownLog(log_.catalog()).NewestTerms({UINT64_MAX});
  if (absl::IsUnavailable(terms.status())) return terms.status();
  fence_ = terms.ok() ? terms->item_position() : 0;
  built_as_of_.reset();
  epoch_.reset();
  separations_.reset();
  cluster_id_ = log_.catalog().ReadConfig().value_or(pb::ClusterConfig()).cluster_id();
  return newest;
}

absl::StatusOr<uint64_t> ItemWriter::SkipAhead() const {
  pb::ItemLogEntry entry = head_.entry();
  const uint64_t position = std::max(entry.resumes_at(), head_.position() + 1);
  if (NeedsRepeats()) PlanRepeats(entry);
  RETURN_IF_ERROR(
      TakeUpTail(log_, head_.position(), position, std::max({built_.position, fence_, tail_}), entry));
  RETURN_IF_ERROR(StoreEntry(log_, position, head_, entry));
  return position;
}

bool ItemWriter::NeedsRepeats() const {
  return built_.ignored_after && (built_.certain || head_.position() < built_.position) &&
         head_.entry().repeated_for() < built_.position;
}

void ItemWriter::PlanRepeats(pb::ItemLogEntry& entry) const {
  entry.set_repeated_for(built_.position);
  RepeatAfter(std::max(built_.ignored_after.value_or(0), adopted_), entry);
}

absl::StatusOr<uint64_t> ItemWriter::Repeat() {
  repeat_loss_ = absl::OkStatus();
  pb::ItemLogHead head = head_;
  auto& streams = *head.mutable_entry()->mutable_streams();
  const auto stream = std::ranges::find_if(streams, &pb::ItemStream::repeat_through);
  if (stream == streams.end()) return 0;
  const absl::StatusOr<pb::ItemChange> change = TakeRepeat(log_, head.position() + 1, *stream);
  if (absl::IsDataLoss(change.status())) {
    repeat_loss_ = change.status();
    return 0;
  }
  RETURN_IF_ERROR(change.status());
  const auto admit_all = [](const pb::ItemChange&) { return absl::OkStatus(); };
  EntryComposer composer(log_, head, nullptr, admit_all, recent_);
  if (!change->batches().empty()) RETURN_IF_ERROR(composer.Add(change->SerializeAsString()));
  RETURN_IF_ERROR(composer.Finish(head.position() + 1).status());
  RETURN_IF_ERROR(StoreEntry(log_, head.position() + 1, head, composer.entry()));
  return head.position() + 1;
}

}  // namespace genpin
