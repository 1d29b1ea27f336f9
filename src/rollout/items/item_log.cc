#include "rollout/items/item_log.h"

#include <algorithm>
#include <set>

#include "absl/strings/numbers.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_split.h"
#include "absl/strings/strip.h"
#include "base/json.h"
#include "base/parallel_try.h"
#include "base/sha256.h"
#include "base/status.h"
#include "io/store/deadline.h"

namespace genpin {
namespace {

constexpr std::chrono::seconds kEtcdTimeout{5};
constexpr size_t kShortDigest = 16;
// A store takes tens of milliseconds over each, and a run has tens of thousands.
constexpr size_t kSegmentsAtOnce = 8;

}  // namespace

absl::Status ItemLog::Lost(std::string_view training_run, uint64_t position) {
  return absl::DataLossError(
      absl::StrFormat("position %d of the item log is missing or damaged under %s in the store; restore it "
                      "from a backup, or run `genpin items repair`",
                      position, SegmentPrefix(training_run)));
}

std::optional<SegmentName> SegmentName::Parse(std::string_view text) {
  const bool pack = absl::ConsumePrefix(&text, kPack);
  const std::vector<std::string_view> parts = absl::StrSplit(text, '-');
  SegmentName name;
  if (parts.size() != (pack ? 5 : 4) ||
      text.find_first_not_of("-0123456789abcdef") != std::string_view::npos ||
      !absl::SimpleAtoi(parts[0], &name.position) || !IsDigest(parts[1]) ||
      !absl::SimpleAtoi(parts[2], &name.previous_position) || name.previous_position >= name.position)
    return std::nullopt;
  name.digest = parts[1];
  name.previous_digest = parts[3];
  if (pack) name.packed_digest = parts[4];
  return name;
}

std::string SegmentName::Mark() const { return is_pack() ? packed_digest : digest.substr(0, kShortDigest); }

SegmentName SegmentName::After(const SegmentName& previous, uint64_t position, std::string digest) {
  return {position, std::move(digest), previous.position, previous.digest.substr(0, kShortDigest)};
}

std::string SegmentName::ToString() const {
  const std::string text =
      absl::StrFormat("%010d-%s-%d-%s", position, digest, previous_position, previous_digest);
  return is_pack() ? absl::StrCat(kPack, text, "-", packed_digest) : text;
}

const pb::ItemStream& StreamOf(const pb::ItemLogHead& head, std::string_view training_run) {
  const auto& streams = head.entry().streams();
  const auto found = std::ranges::find(streams, training_run, &pb::ItemStream::training_run);
  return found == streams.end() ? pb::ItemStream::default_instance() : *found;
}

SegmentName LastSegmentOf(const pb::ItemStream& stream) {
  return stream.recent().empty() ? SegmentName()
                                 : SegmentName::Parse(*stream.recent().rbegin()).value_or(SegmentName());
}

std::string ItemLog::SegmentPrefix(std::string_view training_run) {
  return absl::StrCat(kSegments, training_run.empty() ? "attributes" : Sha256Of(training_run), "/");
}

absl::StatusOr<pb::ItemLogHead> ItemLog::ParseHead(const std::optional<std::string>& value) {
  pb::ItemLogHead head;
  if (!value) return head;
  if (!head.ParseFromString(*value)) return absl::DataLossError("the item log's head in etcd is damaged");
  RETURN_IF_ERROR(CheckFormat("the item log", head.entry().format(), kItemLogFormat));
  return head;
}

absl::StatusOr<pb::ItemLogHead> ItemLog::ReadEntry(uint64_t position) const {
  pb::ItemLogHead head;
  head.set_position(position);
  RETURN_IF_ERROR(catalog_.Unseal(StoreLayout::NumberedKey(kEntries, position), *head.mutable_entry(),
                                  head.mutable_digest()));
  RETURN_IF_ERROR(CheckFormat("the item log", head.entry().format(), kItemLogFormat));
  head.DiscardUnknownFields();  // the link
  return head;
}

absl::StatusOr<pb::ItemLogHead> ItemLog::ReadNewest() const {
  ASSIGN_OR_RETURN(const std::vector<uint64_t> positions, catalog_.ListNumbers(kEntries));
  return positions.empty() ? pb::ItemLogHead() : ReadEntry(positions.back());
}

// Entries are deleted oldest first. So while the store has one, it has all later ones too.
absl::StatusOr<pb::ItemLogHead> ItemLog::Confirm(pb::ItemLogHead known) const {
  absl::StatusOr<pb::ItemLogHead> next = ReadEntry(known.position() + 1);
  if (absl::IsNotFound(next.status()) && known.position() > 0 &&
      catalog_.ReadChecksum(StoreLayout::NumberedKey(kEntries, known.position())).value_or("") ==
          known.digest())
    return known;
  // The usual case under a stream of changes, since an entry is stored before it is committed.
  if (next.ok() && absl::IsNotFound(ReadEntry(known.position() + 2).status())) return next;
  ASSIGN_OR_RETURN(const std::vector<uint64_t> positions, catalog_.ListNumbers(kEntries));
  return positions.empty() || positions.back() <= known.position() ? known : ReadEntry(positions.back());
}

absl::StatusOr<pb::ItemLogHead> ItemLog::ReadHead(Etcd& etcd) const {
  ASSIGN_OR_RETURN(const Etcd::Result found, etcd.Run({.reads = {kHeadKey}}, kEtcdTimeout));
  ASSIGN_OR_RETURN(pb::ItemLogHead head, ParseHead(found.Find(kHeadKey)));
  return Confirm(std::move(head));
}

absl::StatusOr<std::vector<uint64_t>> ItemLog::FindLost(const pb::ItemStream& stream) const {
  const std::string prefix = SegmentPrefix(stream.training_run());
  ASSIGN_OR_RETURN(const std::vector<SegmentName> stored, ListStored(stream.training_run()));
  std::vector<SegmentName> damaged;
  absl::Mutex mutex;
  const auto check = [&](const SegmentName& name) -> absl::StatusOr<pb::ItemSegment> {
    const absl::Status status = ReadSegment(stream.training_run(), name).status();
    if (!absl::IsDataLoss(status)) RETURN_IF_ERROR(status);
    const absl::MutexLock lock(mutex);
    if (!status.ok()) damaged.push_back(name);
    return pb::ItemSegment();
  };
  RETURN_IF_ERROR(FetchSegments(stored, check, [](const pb::ItemSegment&) { return absl::OkStatus(); }));
  for (const SegmentName& name : damaged) {
    if (name.is_pack()) RETURN_IF_ERROR(catalog_.store().Delete(prefix + name.ToString()));
  }
  std::vector<uint64_t> lost;
  ASSIGN_OR_RETURN(const std::vector<SegmentName> chain, ListSegments(stream, 0, {.lost = &lost}));
  std::set<std::string> intact;
  for (const SegmentName& name : stored) intact.insert(name.digest);
  for (const SegmentName& name : damaged) {
    intact.erase(name.digest);
    if (PackOver(chain, name) != nullptr) RETURN_IF_ERROR(catalog_.store().Delete(prefix + name.ToString()));
  }
  for (const SegmentName& name : chain) {
    if (!name.is_pack() && !intact.contains(name.digest)) lost.push_back(name.position);
  }
  std::ranges::sort(lost);
  return lost;
}

absl::StatusOr<pb::ItemSegment> ItemLog::ReadSegment(std::string_view training_run,
                                                     const SegmentName& name) const {
  const absl::StatusOr<std::string> bytes =
      catalog_.store().Get(SegmentPrefix(training_run) + name.ToString());
  if (!IsLost(bytes.status())) RETURN_IF_ERROR(bytes.status());
  pb::ItemSegment segment;
  if (!bytes.ok() || Sha256Of(*bytes) != name.digest || !segment.ParseFromString(*bytes))
    return Lost(training_run, name.position);
  RETURN_IF_ERROR(CheckFormat("a segment of the item log", segment.format(), kItemLogFormat));
  return segment;
}

absl::Status ItemLog::ReadSegments(const pb::ItemStream& stream, std::span<const SegmentName> names,
                                   Visitor visit) const {
  return FetchSegments(
      names, [&](const SegmentName& name) { return ReadSegment(stream.training_run(), name); }, visit);
}

absl::Status ItemLog::FetchSegments(std::span<const SegmentName> names, Fetcher fetch, Visitor visit) {
  for (size_t first = 0; first < names.size(); first += kSegmentsAtOnce) {
    std::vector<pb::ItemSegment> segments(std::min(kSegmentsAtOnce, names.size() - first));
    const auto fetch_one = [&, terms = StoreDeadline::Current()](size_t i) -> absl::Status {
      const StoreDeadline deadline(terms);
      ASSIGN_OR_RETURN(segments[i], fetch(names[first + i]));
      return absl::OkStatus();
    };
    RETURN_IF_ERROR(ParallelTry(segments.size(), fetch_one, segments.size()));
    for (const pb::ItemSegment& segment : segments) RETURN_IF_ERROR(visit(segment));
  }
  return absl::OkStatus();
}

}  // namespace genpin
