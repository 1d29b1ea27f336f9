#include "search/format/items.h"

#include <fcntl.h>

#include <algorithm>

#include "base/status.h"
#include "base/threads.h"
#include "search/format/attribute_sections.h"
#include "search/format/limits.h"
#include "search/format/runs.h"
#include "search/format/stored_rows.h"
#include "search/format/version2.h"

namespace genpin {
namespace {

constexpr std::array<char, 8> kMagic{'g', 'p', 'i', 't', 'e', 'm', 's', '_'};
constexpr std::array kKnownSections{
    index_section::kShard,         index_section::kCentroids, index_section::kIds,     index_section::kRuns,
    index_section::kRows,          index_section::kGroups,    index_section::kWeights, index_section::kLists,
    index_section::kListCentroids, index_section::kHalfRows};

bool Fits(const Sampling& sampling, const Items& items) {
  const size_t lists = sampling.centroids.size() / items.dim;
  return (sampling.weights.empty() || sampling.weights.size() == items.size()) &&
         (sampling.lists.empty() || sampling.lists.size() == items.size()) &&
         sampling.centroids.size() == lists * items.dim &&
         std::ranges::all_of(sampling.weights,
                             [](float weight) { return weight >= 1 && weight < INFINITY; }) &&
         std::ranges::all_of(sampling.lists, [&](uint32_t list) { return list < lists; });
}

// Row i becomes what row order[i] was. Each cycle of that permutation is moved on by one.
void Permute(std::span<const uint32_t> order, size_t row_bytes, std::byte* rows) {
  constexpr size_t kAhead = 12;
  constexpr size_t kBetweenRests = 4096;
  const auto row = [&](size_t item) { return rows + (item * row_bytes); };
  std::vector<bool> moved(order.size());
  std::vector<std::byte> spare(row_bytes);
  for (size_t first = 0, count = 0; first < order.size(); ++first) {
    if (moved[first]) continue;
    size_t ahead = first;
    for (size_t i = 0; i < kAhead; ++i) ahead = order[ahead];
    std::copy_n(row(first), row_bytes, spare.data());
    for (size_t item = first; !moved[item]; item = order[item], ahead = order[ahead]) {
      for (size_t at = 0; at < row_bytes; at += ABSL_CACHELINE_SIZE) __builtin_prefetch(row(ahead) + at);
      std::copy_n(order[item] == first ? spare.data() : row(order[item]), row_bytes, row(item));
      moved[item] = true;
      if (++count % kBetweenRests == 0) RestInBackground();
    }
  }
}

}  // namespace

absl::StatusOr<Items> Items::Read(SectionFile file) {
  if (file.table().format == 2) return ReadVersion2Shard(std::move(file));
  RETURN_IF_ERROR(file.table().CheckKnown(file.path().string(), kKnownSections));
  const auto shard = file.Section<uint32_t>(index_section::kShard);
  const std::optional<StoredRows> rows = StoredRows::Of(file.table());
  if (!rows) return file.Damaged();
  Items items{.dim = file.table().dim,
              .rows = {file.Section<std::byte>(RowsSection(rows->precision())), rows->precision()},
              .ids = file.Section<int64_t>(index_section::kIds),
              .runs = file.Section<uint32_t>(index_section::kRuns),
              .centroids = file.Section<float>(index_section::kCentroids),
              .groups = file.Section<uint8_t>(index_section::kGroups),
              .sampling = {file.Section<float>(index_section::kWeights),
                           file.Section<uint32_t>(index_section::kLists),
                           file.Section<float>(index_section::kListCentroids),
                           file.Section<char>(index_section::kShardGuide)}};
  const size_t runs = items.centroids.size() / items.dim;
  if (file.table().magic != kMagic || shard.size() != 1 || items.runs.size() != items.size() ||
      items.rows.size() != items.size() * items.dim || items.centroids.size() != runs * items.dim ||
      (!items.groups.empty() && items.groups.size() != items.size()) || !Fits(items.sampling, items) ||
      std::ranges::any_of(items.runs, [&](uint32_t run) { return run >= runs; })) {
    return file.Damaged();
  }
  items.shard = shard[0];
  ASSIGN_OR_RETURN(items.attributes, ReadAttributes(file, items.size()));
  items.row_pages = file.rows();
  items.storage.push_back(std::make_shared<SectionFile>(std::move(file)));
  return items;
}

absl::Status Items::Reorder(std::span<const uint32_t> order) {
  Items kept{.dim = dim, .shard = shard, .attributes = attributes, .row_pages = row_pages};
  for (Column& column : kept.attributes.columns) {
    column = column.Compacted(order);
    RestInBackground();
  }
  if (row_pages == nullptr || row_pages->bytes().data() != rows.bytes().data()) {
    ASSIGN_OR_RETURN(Pages pages, Pages::Allocate(rows.bytes().size()));
    std::ranges::copy(rows.bytes(), pages.bytes().begin());
    kept.row_pages = std::make_shared<Pages>(std::move(pages));
  }
  const std::span bytes = kept.row_pages->bytes().first(rows.bytes().size());
  Permute(order, dim * BytesOf(rows.precision()), bytes.data());
  kept.rows = {bytes, rows.precision()};
  std::vector<int64_t> in_order(order.size());
  std::ranges::transform(order, in_order.begin(), [&](uint32_t item) { return ids[item]; });
  kept.ids = kept.Keep(std::move(in_order));
  kept.centroids = kept.Keep(std::vector(centroids.begin(), centroids.end()));
  *this = std::move(kept);
  return absl::OkStatus();
}

Matrix Items::RowsOf(std::span<const uint32_t> some) const {
  Matrix copy(some.size(), dim);
  for (Eigen::Index i = 0; const uint32_t item : some) Row(item).CopyTo(copy.row(i++).data());
  return copy;
}

Items Items::Regrouped(size_t list_items) const {
  Items grouped = *this;
  if (size() == 0) return grouped;
  std::vector<float> room;
  const MatrixView all = ViewOf(rows.In(room), dim);
  const Centroids lists = Centroids::Train(all, size() / list_items);
  grouped.CutIntoRuns(lists.rows(), lists.AssignAll(all));
  return grouped;
}

void Items::CutIntoRuns(const Matrix& lists, std::span<const Nearest> nearest) {
  Runs cut(nearest, kRunItems);
  std::vector<float> of_runs;
  for (const Runs::Run& run : cut.all)
    std::ranges::copy(RowOf(lists, run.centroid), std::back_inserter(of_runs));
  centroids = Keep(std::move(of_runs));
  runs = Keep(std::move(cut.of_item));
}

absl::StatusOr<ItemsWriter> ItemsWriter::Create(const Path& path, uint32_t shard, size_t items,
                                                Precision precision, MatrixView centroids, bool in_groups,
                                                const Attributes& attributes, const Sampling& sampling,
                                                std::string_view homes) {
  ASSIGN_OR_RETURN(File file, File::Open(path, O_WRONLY | O_CREAT | O_TRUNC));
  SectionTable table{
      .magic = kMagic,
      .dim = static_cast<uint32_t>(centroids.cols()),
      .entries = {{std::string(index_section::kShard), sizeof shard},
                  {std::string(index_section::kCentroids), Flat(centroids).size_bytes()},
                  {std::string(index_section::kIds), items * sizeof(int64_t)},
                  {std::string(index_section::kRuns), items * sizeof(uint32_t)},
                  {std::string(RowsSection(precision)), items * centroids.cols() * BytesOf(precision)}}};
  if (in_groups) table.entries.push_back({std::string(index_section::kGroups), items});
  std::vector<std::pair<std::string_view, std::span<const std::byte>>> sampled{
      {index_section::kWeights, std::as_bytes(sampling.weights)},
      {index_section::kLists, std::as_bytes(sampling.lists)},
      {index_section::kListCentroids, std::as_bytes(sampling.centroids)},
      {index_section::kShardGuide, std::as_bytes(sampling.shard_guide)}};
  std::erase_if(sampled, [](const auto& section) { return section.second.empty(); });
  for (const auto& [name, bytes] : sampled)
    table.entries.push_back(
        {std::string(name), bytes.size(), /*required=*/name != index_section::kShardGuide});
  if (!homes.empty())
    table.entries.push_back({std::string(index_section::kHomes), homes.size(), /*required=*/false});
  const AttributeSections attribute_sections(attributes);
  attribute_sections.AddTo(table);
  const std::string start = table.LayOut();
  RETURN_IF_ERROR(file.Write(0, start.data(), start.size()));
  RETURN_IF_ERROR(attribute_sections.Write(table, file));
  ItemsWriter writer(path, std::move(table), precision);
  RETURN_IF_ERROR(writer.Put<uint32_t>(file, index_section::kShard, 0, {&shard, 1}));
  RETURN_IF_ERROR(writer.Put<float>(file, index_section::kCentroids, 0, Flat(centroids)));
  for (const auto& [name, bytes] : sampled) RETURN_IF_ERROR(writer.Put(file, name, 0, bytes));
  if (!homes.empty()) RETURN_IF_ERROR(writer.Put<char>(file, index_section::kHomes, 0, homes));
  return writer;
}

absl::Status ItemsWriter::Write(size_t first, std::span<const float> rows, std::span<const int64_t> ids,
                                std::span<const uint32_t> runs, std::span<const uint8_t> groups) const {
  ASSIGN_OR_RETURN(const File file, File::Open(path_, O_WRONLY));
  RETURN_IF_ERROR(Put(file, index_section::kIds, first, ids));
  RETURN_IF_ERROR(Put(file, index_section::kRuns, first, runs));
  if (!groups.empty()) RETURN_IF_ERROR(Put(file, index_section::kGroups, first, groups));
  if (precision_ == Precision::kFloat32) return Put(file, RowsSection(precision_), first * table_.dim, rows);
  std::vector<std::byte> narrow(rows.size() * BytesOf(precision_));
  Narrow(rows, precision_, narrow.data());
  return Put<std::byte>(file, RowsSection(precision_), first * table_.dim * BytesOf(precision_), narrow);
}

}  // namespace genpin
