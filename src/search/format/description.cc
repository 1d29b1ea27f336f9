#include "search/format/description.h"

#include <bit>
#include <charconv>

#include "base/json.h"
#include "base/status.h"
#include "search/format/groups.h"
#include "search/format/items.h"
#include "search/format/limits.h"
#include "search/format/runs.h"
#include "search/format/version2.h"

namespace genpin {
namespace {

absl::Status NotAsDescribed(const Path& path) {
  return absl::DataLossError(path.string() + " is not the file that its index names; build the index again");
}

Precision PrecisionOf(const pb::IndexDescription& index) {
  return index.float16_rows() ? Precision::kFloat16 : Precision::kFloat32;
}

bool Fits(const Items& items, const pb::IndexDescription& index) {
  return items.dim == index.dim() && items.rows.precision() == PrecisionOf(index) &&
         std::ranges::equal(items.attributes.schema, index.attributes(), Alike);
}

// Of the compacted columns of so many items, if all their lists differ.
uint64_t ListBytes(const pb::IndexDescription& index, uint64_t items) {
  const double share = static_cast<double>(items) / static_cast<double>(std::max<uint64_t>(1, index.items()));
  uint64_t bytes = 0;
  for (const pb::Attribute& attribute : index.attributes()) {
    const auto values = static_cast<uint64_t>(share * static_cast<double>(attribute.values()));
    if (attribute.list()) bytes += (std::min(items, values) * sizeof(uint32_t)) + (values * sizeof(Value));
  }
  return bytes;
}

// As in ValuePlaces: each of few values may have masks, and of many values only a common one.
uint64_t MaskAndListBytes(uint64_t values, uint64_t distinct, uint64_t places) {
  constexpr uint64_t kFewValues = 64;
  return distinct <= kFewValues ? (distinct + 1) * places / 8
                                : std::min(16 * values, 8 * std::max(values, places));
}

// Of an attribute, in so many of the index's items.
uint64_t ValuesIn(const pb::IndexDescription& index, const pb::Attribute& attribute, uint64_t items) {
  const double share = static_cast<double>(items) / static_cast<double>(std::max<uint64_t>(1, index.items()));
  return static_cast<uint64_t>(share * static_cast<double>(attribute.values()));
}

uint64_t ColumnIndexBytes(const pb::IndexDescription& index, uint64_t items) {
  const uint64_t places = items + (items / 4) + kTileItems;
  const auto packed = [](uint64_t count, uint64_t largest) { return count * std::bit_width(largest) / 8; };
  uint64_t bytes = index.attributes().empty() ? 0 : items * sizeof(uint32_t);  // for their places
  for (const pb::Attribute& attribute : index.attributes()) {
    const uint64_t values = ValuesIn(index, attribute, items);
    const uint64_t distinct = std::min(values, attribute.distinct());
    // The distinct values, each item's number among them or among the lists, and the masks of which have any.
    bytes += (distinct * sizeof(Value)) + packed(items, attribute.list() ? items : distinct) + (places / 4);
    bytes += distinct * (attribute.text_bytes() / std::max<uint64_t>(1, attribute.distinct()));
    if (TakesRanges(attribute)) bytes += packed(places, distinct);
    if (TakesLists(attribute))
      bytes += (2 * distinct) + packed(distinct, values) + MaskAndListBytes(values, distinct, places);
  }
  return bytes;
}

// Columns are indexed one at a time.
uint64_t SortingBytes(const pb::IndexDescription& index, uint64_t items) {
  uint64_t most = 0;
  for (const pb::Attribute& attribute : index.attributes())
    most = std::max(most, (4 * items) + (24 * ValuesIn(index, attribute, items)));
  return most;
}

uint64_t RowBytes(const pb::IndexDescription& index) {
  return std::max(1U, index.dim()) * BytesOf(PrecisionOf(index));
}

// Codes, a row of bytes and a few numbers for each item, and a part of a tile lost to each list.
uint64_t TileBytes(const pb::IndexDescription& index, uint64_t items, uint64_t list_items) {
  const uint64_t places = items + ((1 + (items / list_items)) * kTileItems);
  return places * ((CodeAxes(index.dim()) / 4) + ByteWidth(index.dim()) + 12);
}

constexpr uint64_t kIdPlaceBytes = 6;

uint64_t RotationBytes(const pb::IndexDescription& index) {
  return RotatedDim(index.dim()) * CodeAxes(index.dim()) * sizeof(double);
}

// Of a shard that was dealt at random, and so has its even share of the items.
class DealtSizes {
 public:
  DealtSizes(const pb::IndexDescription& index, uint32_t shard)
      : index_(index), file_(index.shards(static_cast<int>(shard)).bytes()) {}

  // A place has its codes twice, a row of bytes, a fit, a residual, its item and a few bits.
  uint64_t Held(bool probed) const {
    const uint64_t place = (axes_ / 4) + ((axes_ + 127) / 128 * 32) + ByteWidth(index_.dim()) + 19 +
                           (probed ? (axes_ / 8) + 4 : 0);
    const uint64_t for_lists = 2 * (lists_ + 64) * index_.dim() * sizeof(float);
    const uint64_t item = RowBytes(index_) + sizeof(int64_t) + kIdPlaceBytes;
    return (items_ * item) + ColumnIndexBytes(index_, items_) + ListBytes(index_, items_) +
           (places_ * place) + (5 * groups_ * RotationBytes(index_)) + for_lists;
  }

  // The file but for its rows, and beside that each item's codes and a few numbers while it waits for its
  // place, or later one column's distinct lists, in a table and a copy. The file is freed before the columns
  // are sorted. A thread makes a rotation.
  LoadScratch Scratch() const {
    const uint64_t rest = file_ - std::min(file_, items_ * RowBytes(index_));
    const uint64_t compacting =
        index_.attributes().empty() ? 0 : (84 * items_) + (SortingBytes(index_, items_) / 3);
    return {.once = std::max(rest + std::max(((axes_ / 4) + 48) * places_, compacting),
                             SortingBytes(index_, items_)),
            .each_thread = 6 * RotationBytes(index_)};
  }

 private:
  const pb::IndexDescription& index_;
  const uint64_t file_;
  const uint64_t axes_ = CodeAxes(index_.dim());
  const uint64_t groups_ = index_.groups() / index_.shards_size();
  const uint64_t lists_ = std::clamp<uint64_t>(index_.items() / kListItems, 1, kMostLists);
  const uint64_t items_ = (index_.items() / index_.shards_size()) + 1;
  // Each group loses a part of a lane to each list, and a tile may end early with each 16 lists.
  const uint64_t places_ = items_ + (groups_ * ((lists_ * kLaneItems) + (((lists_ / 16) + 4) * kTileItems)));
};

}  // namespace

absl::StatusOr<pb::IndexDescription> ReadIndexDescription(const Path& directory) {
  const Path path = directory / "index.json";
  ASSIGN_OR_RETURN(const std::string json, ReadFile(path));
  pb::IndexDescription description;
  RETURN_IF_ERROR(Annotate(FromJson(json, description), path.string()));
  RETURN_IF_ERROR(CheckIndexFormat(path.string(), description.format()));
  return description;
}

// Format 2 has none. Its digest is as good, as nobody chose a catalog or a query with that in mind.
uint64_t SeedOf(const pb::IndexDescription& index) {
  uint64_t seed = index.seed();
  const std::string_view digits = std::string_view(index.routing().sha256()).substr(0, 16);
  if (index.format() == 2) std::from_chars(digits.begin(), digits.end(), seed, 16);
  return seed;
}

absl::StatusOr<Items> LoadShardItems(const pb::IndexDescription& index, uint32_t shard, const Path& path) {
  if (std::cmp_greater_equal(shard, index.shards_size())) return NotAsDescribed(path);
  ASSIGN_OR_RETURN(SectionFile file, SectionFile::Load(path, index.shards(static_cast<int>(shard)).sha256()));
  ASSIGN_OR_RETURN(const Items items, Items::Read(std::move(file)));
  if (items.shard != shard || !Fits(items, index)) return NotAsDescribed(path);
  if (index.groups() > 0) {
    const uint32_t each = index.groups() / index.shards_size();
    if (each > UINT8_MAX + 1 || index.groups() != each * index.shards_size() ||
        items.groups.size() != items.size() ||
        std::ranges::any_of(items.groups, [&](uint8_t group) { return group >= each; })) {
      return NotAsDescribed(path);
    }
  }
  return items.runs.empty() ? items.Regrouped(kListItems) : items;
}

absl::StatusOr<Items> LoadSampleItems(const pb::IndexDescription& index, const Path& path) {
  ASSIGN_OR_RETURN(SectionFile file, SectionFile::Load(path, index.routing().sha256()));
  ASSIGN_OR_RETURN(const Items items, file.table().format == 2
                                          ? ImitateVersion2Sample(file, SampleSize(index.items()))
                                          : Items::Read(std::move(file)));
  if (items.shard != Items::kNoShard || !Fits(items, index)) return NotAsDescribed(path);
  return items.runs.empty() ? items.Regrouped(kSampleListItems) : items;
}

uint64_t AttributeBytes(const pb::IndexDescription& index, uint64_t items) {
  return ColumnIndexBytes(index, items) + SortingBytes(index, items);
}

uint64_t ShardLoadBytes(const pb::IndexDescription& index, const pb::SearchSettings& settings,
                        uint32_t shard) {
  if (index.groups() > 0) return DealtSizes(index, shard).Held(/*probed=*/settings.mean_recall() > 0);
  const uint64_t bytes = index.shards(static_cast<int>(shard)).bytes();
  uint64_t values = 0;
  for (const pb::Attribute& attribute : index.attributes()) values += attribute.values();
  const uint64_t items =
      bytes / (RowBytes(index) + (values * sizeof(Value) / std::max<uint64_t>(1, index.items())));
  return bytes + (items * kIdPlaceBytes) + TileBytes(index, items, kListItems) + AttributeBytes(index, items);
}

uint64_t SampleLoadBytes(const pb::IndexDescription& index) {
  constexpr uint64_t kPlaceBytes = 32;  // for weights and lists
  const uint64_t items = SampleSize(index.items());
  const uint64_t imitation = index.format() == 2 ? 3 * items * RowBytes(index) : 0;
  const uint64_t guide = index.format() >= 5 ? index.items() * 5 / 4 : 0;  // outlives the file
  return index.routing().bytes() + imitation + guide + (items * kPlaceBytes) +
         TileBytes(index, items, kSampleListItems) + AttributeBytes(index, items);
}

// Making the rotation takes four matrices of its size. A thread holds less than a run three times as doubles,
// and a tile twice more.
LoadScratch ScratchToLoad(const pb::IndexDescription& index, std::optional<uint32_t> shard) {
  if (shard && index.groups() > 0) return DealtSizes(index, *shard).Scratch();
  const uint64_t items =
      shard ? index.shards(static_cast<int>(*shard)).bytes() / RowBytes(index) : SampleSize(index.items());
  const uint64_t rows =
      (3 * std::min<uint64_t>(items, kRunItems)) + (2 * std::min<uint64_t>(items, kTileItems));
  return {.once = 4 * RotationBytes(index), .each_thread = rows * index.dim() * sizeof(double)};
}

}  // namespace genpin
