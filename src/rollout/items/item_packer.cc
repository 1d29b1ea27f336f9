#include "rollout/items/item_packer.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "base/sha256.h"
#include "base/status.h"
#include "rollout/items/batch_columns.h"
#include "rollout/items/segment_chain.h"
#include "search/filter/spelling.h"

namespace genpin {
namespace {

// A relay passes so much on in good time.
constexpr uint64_t kMostBytesOfAdditions = 8 << 20;
constexpr size_t kLeastMembers = 16;

// The end of `row` that is worth a pack now. A member is written again only once those after it are as large.
std::span<const SegmentName> WorthPacking(std::span<const SegmentName> row) {
  size_t first = row.size();
  for (uint64_t later = 0, member = row.size(); member-- > 0; later += row[member].bytes) {
    if (!row[member].is_pack() || row[member].bytes <= later) first = member;
  }
  return row.size() - first >= kLeastMembers ? row.subspan(first) : row.last(0);
}

// Columns with alike names stay together and in order, since FindColumn chooses among them.
std::map<std::string, Attributes> SplitByPlainName(const Attributes& all) {
  std::map<std::string, Attributes> parts;
  for (size_t number = 0; const pb::Attribute& attribute : all.schema) {
    Attributes& alike = parts[PlainName(attribute.name())];
    alike.texts = all.texts;
    *alike.schema.Add() = attribute;
    alike.columns.push_back(all.columns[number++]);
  }
  return parts;
}

// A value replaces only those with an equal key, since under another `not_for` it may reach fewer attributes.
std::string KeyOf(const pb::Attribute& column) {
  pb::Attribute key;
  key.set_name(column.name());
  *key.mutable_not_for() = column.not_for();
  return key.SerializeAsString();
}

absl::Status DropReplacedValues(pb::ItemSegment& pack) {
  absl::flat_hash_map<std::string, absl::flat_hash_set<int64_t>> set_later;  // by attribute
  return KeepValues(
      pack, [&](std::string_view attribute, int64_t id) { return set_later[attribute].insert(id).second; });
}

absl::Status WritePack(const ItemLog& log, const pb::ItemStream& stream,
                       std::span<const SegmentName> members) {
  if (members.size() < 2) return absl::OkStatus();
  pb::ItemSegment pack;
  bool overtaken = false;  // a member is gone, as a longer pack has come meanwhile
  RETURN_IF_ERROR(log.ReadSegments(stream, members, [&](const pb::ItemSegment& segment) {
    overtaken = segment.position() > members.back().position;
    for (const pb::ItemBatch& batch : segment.batches())
      (*pack.add_batches() = batch).set_position(PositionOf(segment, batch));
    return absl::OkStatus();
  }));
  if (overtaken) return absl::OkStatus();
  if (stream.training_run().empty()) RETURN_IF_ERROR(DropReplacedValues(pack));
  return StorePack(log, stream, members, std::move(pack));
}

}  // namespace

absl::StatusOr<std::vector<SegmentName>> ListPackable(const ItemLog& log, const pb::ItemStream& stream) {
  if (!OpenHoles(stream).empty() || stream.repeat_through() > 0) return std::vector<SegmentName>();
  ASSIGN_OR_RETURN(std::vector<SegmentName> chain, log.ListSegments(stream, 0));
  // No pack spans a hole. It would hide what is restored there, and be wrong in a backup from before the
  // loss.
  std::erase_if(chain, [&](const SegmentName& name) { return ReachesIntoHole(stream, name); });
  // Readers go to those that the head names without a listing, so they must stay.
  while (!chain.empty() && std::ranges::count(stream.recent(), chain.back().ToString()) > 0) chain.pop_back();
  return chain;
}

absl::Status KeepValues(pb::ItemSegment& changes,
                        absl::FunctionRef<bool(std::string_view attribute, int64_t id)> stays) {
  google::protobuf::RepeatedPtrField<pb::ItemBatch> kept;
  while (!changes.batches().empty()) {
    const pb::ItemBatch batch = std::move(*changes.mutable_batches()->rbegin());
    changes.mutable_batches()->RemoveLast();
    ASSIGN_OR_RETURN(const Attributes all, ColumnsOf(batch));
    for (const auto parts = SplitByPlainName(all); const Attributes& alike : std::views::values(parts)) {
      std::vector<std::string> keys;
      for (const pb::Attribute& attribute : alike.schema) keys.push_back(KeyOf(attribute));
      std::vector<uint32_t> rows;
      for (int row = batch.ids_size(); row-- > 0;) {
        bool any_stays = false;
        for (const std::string& key : keys) any_stays |= stays(key, batch.ids(row));
        if (any_stays) rows.push_back(row);
      }
      if (rows.empty()) continue;
      pb::ItemBatch& last = *kept.Add();
      last.set_position(PositionOf(changes, batch));
      for (const uint32_t row : rows) last.add_ids(batch.ids(static_cast<int>(row)));
      SetColumns(alike.Select(rows), 0, last);
    }
  }
  std::reverse(kept.pointer_begin(), kept.pointer_end());
  *changes.mutable_batches() = std::move(kept);
  return absl::OkStatus();
}

absl::Status StorePack(const ItemLog& log, const pb::ItemStream& stream, std::span<const SegmentName> members,
                       pb::ItemSegment pack) {
  if (members.size() < 2) return absl::OkStatus();
  pack.set_format(kItemLogFormat);
  pack.set_training_run(stream.training_run());
  pack.set_position(members.back().position);
  SegmentName name{pack.position(), "", members.front().previous_position, members.front().previous_digest,
                   members.back().Mark()};
  std::string bytes;
  // One that takes the place of a damaged pack needs another digest.
  do {
    pack.set_previous(name.digest);
    bytes = pack.SerializeAsString();
    name.digest = Sha256Of(bytes);
  } while (std::ranges::count(stream.repairs().shunned(), name.ToString()) > 0);
  const absl::Status created =
      log.catalog().store().Create(ItemLog::SegmentPrefix(stream.training_run()) + name.ToString(), bytes);
  return absl::IsAlreadyExists(created) ? absl::OkStatus() : created;
}

absl::Status PackStream(const ItemLog& log, const pb::ItemStream& stream) {
  ASSIGN_OR_RETURN(const std::vector<SegmentName> chain, ListPackable(log, stream));
  const uint64_t most = stream.training_run().empty() ? kMostBytesOfChanges : kMostBytesOfAdditions;
  auto first = chain.begin();
  uint64_t bytes = 0;
  for (auto member = first; member != chain.end(); bytes += member++->bytes) {
    if (member == first || (bytes + member->bytes <= most && member->Follows(*std::prev(member)))) continue;
    RETURN_IF_ERROR(WritePack(log, stream, {std::exchange(first, member), member}));
    bytes = 0;
  }
  return WritePack(log, stream, WorthPacking({first, chain.end()}));
}

}  // namespace genpin
