// The item log: videos that are added between generations, and changes to their attributes.
//
// It is a log of rollout/log, and an entry's number is its position. Items lie beside the entries, in
// streams: one for each training run, and one for changes of attributes. So a reader fetches only what its
// run needs, and a run's items can be deleted with the run.
//
//   default/items/entries/POSITION       a sealed ItemLogEntry, which names each stream's last segments
//   default/items/segments/STREAM/NAME   an ItemSegment
//   default/items/changes/SHA256         a change that a client has queued
//
// A segment's name has its own digest and names the segment before it. So the newest entry vouches for all of
// the log, and what a writer stored before it lost a race is never read. etcd has a copy of that entry, the
// head, which readers watch. It is only a hint: the store decides.
//
// A pack is a short cut through a stream's chain: one object with the content of several segments in a row,
// which follows what the first follows, and is followed as the last is. Anyone may write one at any time.
//
// segment_chain.h finds a stream's objects, and item_repair.h and log_end.h deal with a store that has lost
// some. journal/item-log.md has the reasons.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "genpin/internal/item_log.pb.h"
#include "rollout/log/log.h"

namespace genpin {

inline constexpr uint32_t kItemLogFormat = 1;

// Where one object of a stream ends and the next begins.
struct Joint {
  auto operator<=>(const Joint&) const = default;

  uint64_t position = 0;
  std::string mark;  // the start of the digest of the segment at that position
};

struct SegmentName {
  static constexpr std::string_view kPack = "pack-";  // begins a pack's name

  // Nothing for any other object's name.
  static std::optional<SegmentName> Parse(std::string_view text);
  // `previous` is empty for a stream's first.
  static SegmentName After(const SegmentName& previous, uint64_t position, std::string digest);

  std::string ToString() const;
  Joint start() const { return {previous_position, previous_digest}; }
  Joint end() const { return {position, Mark()}; }
  bool Follows(const SegmentName& other) const { return start() == other.end(); }
  bool is_pack() const { return !packed_digest.empty(); }
  // What the next segment has as `previous_digest`.
  std::string Mark() const;

  uint64_t position = 0;
  std::string digest;
  uint64_t previous_position = 0;
  std::string previous_digest;  // its start
  std::string packed_digest;    // the same of a pack's last segment
  uint64_t bytes = 0;           // if it comes from a listing
};

inline uint64_t PositionOf(const pb::ItemSegment& segment, const pb::ItemBatch& batch) {
  return batch.position() > 0 ? batch.position() : segment.position();
}

struct ChainOptions {
  // The first is to follow the segment that was read last, if the store still allows that.
  bool resuming = false;
  // These are preferred, and need no listing.
  std::span<const SegmentName> at_hand;
  // These have turned out to be missing or damaged.
  std::span<const SegmentName> without;
};

// An empty one if the log has nothing for that run. The run "" has the changes of attributes.
const pb::ItemStream& StreamOf(const pb::ItemLogHead& head, std::string_view training_run);
// Those that the head names, oldest first.
std::vector<SegmentName> RecentSegmentsOf(const pb::ItemStream& stream);
// Of position 0 if it has none.
SegmentName LastSegmentOf(const pb::ItemStream& stream);

// The log as the store has it. Thread-safe, and cheap to copy.
class ItemLog {
 public:
  static constexpr const char* kEntries = StoreLayout::kItemEntries;
  static constexpr char kSegments[] = "default/items/segments/";
  static constexpr char kChanges[] = "default/items/changes/";
  // In etcd. These lie outside keys::kAll, whose every change wakes all of a controller's jobs.
  static constexpr char kQueueKey[] = "/genpin/.items/queue/";
  static constexpr char kHeadKey[] = "/genpin/.items/head";
  // A store takes tens of milliseconds over each, and a run has tens of thousands.
  static constexpr size_t kSegmentsAtOnce = 8;

  explicit ItemLog(StoreLayout catalog) : catalog_(catalog) {}

  static LogPlace Place(Etcd& etcd, StoreLayout catalog, Environment& environment) {
    return {etcd, catalog, environment, kEntries, kChanges, kQueueKey};
  }
  static std::string SegmentPrefix(std::string_view training_run);
  // Of the value of kHeadKey, which is absent while the log is empty.
  static absl::StatusOr<pb::ItemLogHead> ParseHead(const std::optional<std::string>& value);
  // etcd's head, which may be behind the store's.
  static absl::StatusOr<pb::ItemLogHead> ReadHint(Etcd& etcd);

  const StoreLayout& catalog() const { return catalog_; }

  absl::StatusOr<pb::ItemLogHead> ReadEntry(uint64_t position) const;
  // The same for one that need not follow `known`. Another cluster's counts as damaged.
  absl::StatusOr<pb::ItemLogHead> ReadOwnEntry(uint64_t position, const pb::ItemLogHead& known) const;
  // The highest position of any stored segment, committed or not.
  absl::StatusOr<uint64_t> FindLastSegment() const;
  // The position of the newest entry, whole or not. If all are lost, that of the newest segment.
  absl::StatusOr<uint64_t> FindEnd() const;
  // `known`, or the store's newest if that is later, as it is after etcd was restored. Lists the entries.
  absl::StatusOr<pb::ItemLogHead> ReadNewest(pb::ItemLogHead known = {}) const;
  // The same, but it needs no listing if `known` is recent.
  absl::StatusOr<pb::ItemLogHead> Confirm(pb::ItemLogHead known) const;
  // It has all that was acknowledged before the call.
  absl::StatusOr<pb::ItemLogHead> ReadHead(Etcd& etcd) const;

  // The stream's segments and packs with positions above `after` that are not trimmed or given up, in order.
  // The first may be a pack that has earlier batches too. It lists the store only for a reader that is far
  // behind.
  absl::StatusOr<std::vector<SegmentName>> ListSegments(const pb::ItemStream& stream, uint64_t after,
                                                        const ChainOptions& options = {}) const;
  // All that the store has of a stream under names that begin so, whether in its chain or not.
  absl::StatusOr<std::vector<SegmentName>> ListStored(std::string_view training_run,
                                                      std::string_view start = "") const;
  // The same of all streams, by their prefixes.
  absl::StatusOr<std::map<std::string, std::vector<SegmentName>>> ListAllStored() const;

  static absl::Status Lost(std::string_view training_run, uint64_t position);
  // These three read an object twice before they call it lost, since a reply may be bad.
  absl::StatusOr<pb::ItemSegment> ReadSegment(std::string_view training_run, const SegmentName& name) const;
  absl::StatusOr<pb::ItemSegment> ReadSegmentUnder(const std::string& prefix, const SegmentName& name) const;
  // Holds little of it in memory.
  absl::Status VerifySegment(std::string_view training_run, const SegmentName& name) const;

  // Calls `visit` for each of `names`, which ListSegments gave, in order. Several are fetched at a time. For
  // one that is lost it visits what stands in for it, which may end later, but repeats no batch.
  using Visitor = absl::FunctionRef<absl::Status(const pb::ItemSegment&)>;
  absl::Status ReadSegments(const pb::ItemStream& stream, std::span<const SegmentName> names,
                            Visitor visit) const;
  // The same, for a reader with other sources than the store.
  using Fetcher = absl::FunctionRef<absl::StatusOr<pb::ItemSegment>(const SegmentName&)>;
  using NamedVisitor = absl::FunctionRef<absl::Status(const SegmentName&, const pb::ItemSegment&)>;
  using Lister = absl::FunctionRef<std::vector<SegmentName>()>;
  absl::Status FetchSegments(const pb::ItemStream& stream, std::span<const SegmentName> names, Fetcher fetch,
                             NamedVisitor visit, Lister list_at_hand) const;

 private:
  StoreLayout catalog_;
};

}  // namespace genpin
