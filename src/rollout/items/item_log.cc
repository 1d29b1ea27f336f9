#include "rollout/items/item_log.h"

#include <algorithm>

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
constexpr uint64_t kBytesAtOnce = 32 << 20;
constexpr int kReadingsOfLost = 2;

absl::Status LostUnder(std::string_view prefix, uint64_t position) {
  return absl::DataLossError(
      absl::StrFormat("position %d of the item log is missing or damaged under %s in the store; restore it "
                      "from a backup, or run `genpin items repair`",
                      position, prefix));
}

using NamesByPrefix = std::map<std::string, std::vector<SegmentName>>;

absl::StatusOr<NamesByPrefix> ListNames(Store& store, std::string_view start) {
  ASSIGN_OR_RETURN(const std::vector<StoredObject> objects, store.List(start));
  NamesByPrefix names;
  for (const StoredObject& object : objects) {
    const size_t cut = object.key.rfind('/') + 1;
    if (const auto name = SegmentName::Parse(std::string_view(object.key).substr(cut)))
      names[object.key.substr(0, cut)].emplace_back(*name).bytes = object.bytes;
  }
  return names;
}

// `read` gets a key, and returns the SHA-256 of what it has read there.
absl::Status CheckDigest(const std::string& prefix, const SegmentName& name,
                         absl::FunctionRef<absl::StatusOr<std::string>(const std::string&)> read) {
  for (int reading = 0; reading < kReadingsOfLost; ++reading) {
    const absl::StatusOr<std::string> digest = read(prefix + name.ToString());
    if (digest.ok() ? *digest == name.digest : !IsLost(digest.status())) return digest.status();
  }
  return LostUnder(prefix, name.position);
}

// Gives `segments` the first few of `names`, up to one that fails.
absl::Status FetchSome(std::span<const SegmentName> names, ItemLog::Fetcher fetch,
                       std::vector<pb::ItemSegment>& segments) {
  size_t count = 1;
  for (uint64_t bytes = names[0].bytes; count < std::min(names.size(), ItemLog::kSegmentsAtOnce); ++count) {
    bytes += names[count].bytes;
    if (bytes > kBytesAtOnce) break;
  }
  std::vector<std::optional<pb::ItemSegment>> fetched(count);
  const auto fetch_one = [&, terms = StoreDeadline::Current()](size_t i) -> absl::Status {
    const StoreDeadline deadline(terms);
    ASSIGN_OR_RETURN(fetched[i], fetch(names[i]));
    return absl::OkStatus();
  };
  absl::Status status = ParallelTry(count, fetch_one, count);
  for (std::optional<pb::ItemSegment>& segment : fetched) {
    if (!segment) break;
    segments.push_back(*std::move(segment));
  }
  return status;
}

void DropBatchesThrough(uint64_t position, pb::ItemSegment& segment) {
  auto& batches = *segment.mutable_batches();
  const auto earlier = std::ranges::remove_if(
      batches, [&](const pb::ItemBatch& batch) { return PositionOf(segment, batch) <= position; });
  batches.erase(earlier.begin(), earlier.end());
}

bool SkipsAhead(const pb::ItemLogHead& head) { return head.entry().resumes_at() > head.position(); }

}  // namespace

absl::Status ItemLog::Lost(std::string_view training_run, uint64_t position) {
  return LostUnder(SegmentPrefix(training_run), position);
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
  return {position, std::move(digest), previous.position, previous.Mark()};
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

std::vector<SegmentName> RecentSegmentsOf(const pb::ItemStream& stream) {
  std::vector<SegmentName> names;
  for (const std::string& text : stream.recent()) {
    if (std::optional<SegmentName> name = SegmentName::Parse(text)) names.push_back(*std::move(name));
  }
  return names;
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
  const std::string key = StoreLayout::NumberedKey(kEntries, position);
  const auto unseal = [&] { return catalog_.Unseal(key, *head.mutable_entry(), head.mutable_digest()); };
  const absl::Status first = unseal();
  RETURN_IF_ERROR(absl::IsDataLoss(first) ? unseal() : first);  // the reply may have been bad
  RETURN_IF_ERROR(CheckFormat("the item log", head.entry().format(), kItemLogFormat));
  head.DiscardUnknownFields();  // the link
  return head;
}

absl::StatusOr<pb::ItemLogHead> ItemLog::ReadOwnEntry(uint64_t position, const pb::ItemLogHead& known) const {
  ASSIGN_OR_RETURN(pb::ItemLogHead head, ReadEntry(position));
  const std::string& writer = head.entry().cluster_id();
  if (writer.empty() || writer == known.entry().cluster_id()) return head;
  ASSIGN_OR_RETURN(const pb::ClusterConfig config, catalog_.ReadConfig());
  if (writer == config.cluster_id()) return head;
  return absl::DataLossError("it was written by another cluster's controller");
}

absl::StatusOr<uint64_t> ItemLog::FindLastSegment() const {
  ASSIGN_OR_RETURN(const auto streams, ListAllStored());
  uint64_t highest = 0;
  for (const auto& [prefix, names] : streams) {
    for (const SegmentName& name : names) highest = std::max(highest, name.position);
  }
  return highest;
}

absl::StatusOr<uint64_t> ItemLog::FindEnd() const {
  ASSIGN_OR_RETURN(std::vector<uint64_t> positions, catalog_.ListNumbers(kEntries));
  if (!positions.empty()) return positions.back();
  ASSIGN_OR_RETURN(const uint64_t highest, FindLastSegment());
  // A segment is stored before its entry, and the log may have begun just now.
  if (highest <= 1) return 0;
  ASSIGN_OR_RETURN(positions, catalog_.ListNumbers(kEntries));
  return positions.empty() ? highest : positions.back();
}

absl::StatusOr<pb::ItemLogHead> ItemLog::ReadNewest(pb::ItemLogHead known) const {
  ASSIGN_OR_RETURN(const uint64_t end, FindEnd());
  if (end <= known.position()) return known;
  absl::StatusOr<pb::ItemLogHead> newest = ReadOwnEntry(end, known);
  if (!IsLost(newest.status())) return newest;
  return absl::DataLossError(absl::StrCat(StoreLayout::NumberedKey(kEntries, end),
                                          ", the item log's last entry, is missing or damaged in the store; "
                                          "restore it from a backup, or run `genpin items repair`"));
}

// Entries are deleted oldest first. So while the store has one, it has all later ones too.
absl::StatusOr<pb::ItemLogHead> ItemLog::Confirm(pb::ItemLogHead known) const {
  if (known.position() == 0 || SkipsAhead(known)) return ReadNewest(std::move(known));
  absl::StatusOr<pb::ItemLogHead> next = ReadOwnEntry(known.position() + 1, known);
  if (absl::IsNotFound(next.status()) &&
      catalog_.ReadChecksum(StoreLayout::NumberedKey(kEntries, known.position())).value_or("") ==
          known.digest())
    return known;
  // The usual case under a stream of changes, since an entry is stored before it is committed.
  if (next.ok() && !SkipsAhead(*next) && absl::IsNotFound(ReadEntry(known.position() + 2).status()))
    return next;
  return ReadNewest(std::move(known));
}

absl::StatusOr<pb::ItemLogHead> ItemLog::ReadHint(Etcd& etcd) {
  ASSIGN_OR_RETURN(const Etcd::Result found, etcd.Run({.reads = {kHeadKey}}, kEtcdTimeout));
  return ParseHead(found.Find(kHeadKey));
}

absl::StatusOr<pb::ItemLogHead> ItemLog::ReadHead(Etcd& etcd) const {
  ASSIGN_OR_RETURN(pb::ItemLogHead head, ReadHint(etcd));
  return Confirm(std::move(head));
}

absl::StatusOr<std::vector<SegmentName>> ItemLog::ListStored(std::string_view training_run,
                                                             std::string_view start) const {
  const std::string prefix = SegmentPrefix(training_run);
  ASSIGN_OR_RETURN(auto streams, ListNames(catalog_.store(), absl::StrCat(prefix, start)));
  return std::move(streams[prefix]);
}

absl::StatusOr<NamesByPrefix> ItemLog::ListAllStored() const {
  return ListNames(catalog_.store(), kSegments);
}

absl::StatusOr<pb::ItemSegment> ItemLog::ReadSegment(std::string_view training_run,
                                                     const SegmentName& name) const {
  return ReadSegmentUnder(SegmentPrefix(training_run), name);
}

absl::StatusOr<pb::ItemSegment> ItemLog::ReadSegmentUnder(const std::string& prefix,
                                                          const SegmentName& name) const {
  std::string bytes;
  RETURN_IF_ERROR(CheckDigest(prefix, name, [&](const std::string& key) -> absl::StatusOr<std::string> {
    ASSIGN_OR_RETURN(bytes, catalog_.store().Get(key));
    return Sha256Of(bytes);
  }));
  pb::ItemSegment segment;
  if (!segment.ParseFromString(bytes)) return LostUnder(prefix, name.position);
  RETURN_IF_ERROR(CheckFormat("a segment of the item log", segment.format(), kItemLogFormat));
  return segment;
}

absl::Status ItemLog::VerifySegment(std::string_view training_run, const SegmentName& name) const {
  const auto read = [&](const std::string& key) -> absl::StatusOr<std::string> {
    Sha256 digest;
    RETURN_IF_ERROR(catalog_.store().Read(key, 0, [&](std::string_view piece) {
      digest.Update(piece);
      return absl::OkStatus();
    }));
    return digest.Finish();
  };
  return CheckDigest(SegmentPrefix(training_run), name, read);
}

absl::Status ItemLog::ReadSegments(const pb::ItemStream& stream, std::span<const SegmentName> names,
                                   Visitor visit) const {
  return FetchSegments(
      stream, names, [&](const SegmentName& name) { return ReadSegment(stream.training_run(), name); },
      [&](const SegmentName&, const pb::ItemSegment& segment) { return visit(segment); },
      [] { return std::vector<SegmentName>(); });
}

absl::Status ItemLog::FetchSegments(const pb::ItemStream& stream, std::span<const SegmentName> names,
                                    Fetcher fetch, NamedVisitor visit, Lister list_at_hand) const {
  if (names.empty()) return absl::OkStatus();
  const uint64_t through = names.back().position;
  uint64_t visited = names.front().previous_position;
  std::vector<SegmentName> lost;
  std::vector<SegmentName> detour;
  while (!names.empty()) {
    std::vector<pb::ItemSegment> segments;
    const absl::Status fetched = FetchSome(names, fetch, segments);
    if (segments.empty() && absl::IsDataLoss(fetched)) {
      lost.push_back(names.front());
      ASSIGN_OR_RETURN(detour, ListSegments(stream, visited, {.at_hand = list_at_hand(), .without = lost}));
      std::erase_if(detour, [&](const SegmentName& name) { return name.previous_position >= through; });
      names = detour;
      continue;
    }
    for (pb::ItemSegment& segment : segments) {
      if (names.front().previous_position < visited) DropBatchesThrough(visited, segment);
      RETURN_IF_ERROR(visit(names.front(), segment));
      visited = names.front().position;
      names = names.subspan(1);
    }
    if (!absl::IsDataLoss(fetched)) RETURN_IF_ERROR(fetched);
  }
  return absl::OkStatus();
}

}  // namespace genpin
