#include "rollout/items/item_writer.h"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "base/json.h"
#include "base/sha256.h"
#include "base/status.h"
#include "rollout/items/batch_columns.h"

namespace genpin {
namespace {

constexpr std::chrono::seconds kEtcdTimeout{3};
constexpr size_t kBytesForAnEntry = 8 << 20;
// A reader that is further behind lists the stream.
constexpr int kRecentSegments = 16;

class EntryComposer final : public LogComposer {
 public:
  EntryComposer(const ItemLog& log, const pb::ItemLogHead& head, uint64_t staged, ItemWriter::Admission admit,
                RecentWrites& recent)
      : log_(log), admit_(admit), recent_(recent), entry_(head.entry()) {
    entry_.set_format(kItemLogFormat);
    if (entry_.staged() != staged) entry_.set_staged_after(head.position());
    entry_.set_staged(staged);
  }

  absl::Status Add(std::string bytes) override {
    pb::ItemChange change;
    if (!change.ParseFromString(bytes)) return absl::InvalidArgumentError("the change is malformed");
    RETURN_IF_ERROR(CheckFormat("the change", change.format(), kItemLogFormat));
    if (change.trim() > 0 || !change.lost().empty()) return Trim(change);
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

  bool IsFull() const override { return bytes_ >= kBytesForAnEntry; }

  absl::StatusOr<std::string> Finish(uint64_t position) override {
    for (auto& [run, segment] : segments_) RETURN_IF_ERROR(Store(position, *Find(run), segment));
    auto& streams = *entry_.mutable_streams();
    const auto spent = std::ranges::remove_if(streams, [&](const pb::ItemStream& stream) {
      return forgotten_.contains(stream.training_run()) && LastSegmentOf(stream).position <= stream.trimmed();
    });
    streams.erase(spent.begin(), spent.end());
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
      stream->mutable_lost()->MergeFrom(change.lost());
    }
    if (change.forget()) forgotten_.insert(change.training_run());
    return absl::OkStatus();
  }

  absl::Status Store(uint64_t position, pb::ItemStream& stream, pb::ItemSegment& segment) const {
    segment.set_format(kItemLogFormat);
    segment.set_training_run(stream.training_run());
    segment.set_position(position);
    if (!stream.recent().empty()) segment.set_previous(*stream.recent().rbegin());
    const std::string bytes = segment.SerializeAsString();
    const SegmentName name = SegmentName::After(LastSegmentOf(stream), position, Sha256Of(bytes));
    const absl::Status created =
        log_.catalog().store().Create(ItemLog::SegmentPrefix(stream.training_run()) + name.ToString(), bytes);
    if (!absl::IsAlreadyExists(created)) RETURN_IF_ERROR(created);
    recent_.Note(name, segment);
    stream.add_recent(name.ToString());
    if (stream.recent_size() > kRecentSegments) stream.mutable_recent()->DeleteSubrange(0, 1);
    return absl::OkStatus();
  }

  const ItemLog& log_;
  const ItemWriter::Admission admit_;
  RecentWrites& recent_;
  pb::ItemLogEntry entry_;
  std::map<std::string, pb::ItemSegment> segments_;  // by run
  std::set<std::string> forgotten_;
  size_t bytes_ = 0;
};

}  // namespace

absl::StatusOr<bool> ItemWriter::Step(uint64_t staged, Admission admit,
                                      const std::vector<std::string>& relays) {
  ASSIGN_OR_RETURN(const Etcd::Result found, etcd_.Run({.reads = {ItemLog::kHeadKey}}, kEtcdTimeout));
  const Etcd::Entry source{ItemLog::kHeadKey, found.Find(ItemLog::kHeadKey)};
  ASSIGN_OR_RETURN(const pb::ItemLogHead head, ItemLog::ParseHead(source.value));
  if (std::exchange(expected_, std::nullopt) != head.position()) {
    // The entries after a head that has gone back may be deleted, and their numbers must not be used again.
    // One that only lacks its commit goes the usual way, so that its clients get their receipts.
    ASSIGN_OR_RETURN(const pb::ItemLogHead newest, log_.Confirm(head));
    if (newest.position() > head.position() + 1) {
      RETURN_IF_ERROR(
          etcd_.Run({.expect = {source}, .writes = {{source.key, newest.SerializeAsString()}}}, kEtcdTimeout)
              .status());
      return true;
    }
  }
  head_ = head;
  EntryComposer composer(log_, head, staged, admit, recent_);
  ASSIGN_OR_RETURN(const std::optional<LogWriter::Entry> entry,
                   writer_.Append({head.position(), head.digest()}, source, composer));
  if (!entry) {
    expected_ = head.position();
    return false;
  }
  // It may be another writer's.
  ASSIGN_OR_RETURN(pb::ItemLogHead next, log_.ReadEntry(entry->position.version));
  next.mutable_relays()->Assign(relays.begin(), relays.end());
  RETURN_IF_ERROR(writer_.Commit(*entry, source, next.SerializeAsString(), {}));
  expected_ = next.position();
  return true;
}

}  // namespace genpin
