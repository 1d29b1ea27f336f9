#include "search/format/items.h"

#include <fcntl.h>

#include <algorithm>

#include "base/status.h"
#include "search/format/limits.h"
#include "search/format/runs.h"
#include "search/format/version2.h"

namespace genpin {
namespace {

constexpr std::array<char, 8> kMagic{'g', 'p', 'i', 't', 'e', 'm', 's', '_'};
enum Section : uint8_t { kShard, kCentroids, kIds, kRuns, kRows };

}  // namespace

absl::StatusOr<Items> Items::Read(SectionFile file) {
  if (file.header().format == 2) return ReadVersion2Shard(std::move(file));
  const auto shard = file.Section<uint32_t>(kShard);
  Items items{.dim = file.header().dim,
              .rows = file.Section<float>(kRows),
              .ids = file.Section<int64_t>(kIds),
              .runs = file.Section<uint32_t>(kRuns),
              .centroids = file.Section<float>(kCentroids)};
  const size_t runs = items.centroids.size() / items.dim;
  if (file.header().magic != kMagic || shard.size() != 1 || items.runs.size() != items.size() ||
      items.rows.size() != items.size() * items.dim || items.centroids.size() != runs * items.dim ||
      std::ranges::any_of(items.runs, [&](uint32_t run) { return run >= runs; })) {
    return file.Damaged();
  }
  items.shard = shard[0];
  items.storage.push_back(std::make_shared<SectionFile>(std::move(file)));
  return items;
}

Items Items::Regrouped(size_t list_items) const {
  Items grouped = *this;
  if (size() == 0) return grouped;
  const Centroids lists = Centroids::Train(ViewOf(rows, dim), size() / list_items);
  Runs cut(lists.AssignAll(ViewOf(rows, dim)), kRunItems);
  std::vector<float> of_runs;
  for (const Runs::Run& run : cut.all)
    std::ranges::copy(RowOf(lists.rows(), run.centroid), std::back_inserter(of_runs));
  grouped.centroids = grouped.Keep(std::move(of_runs));
  grouped.runs = grouped.Keep(std::move(cut.of_item));
  return grouped;
}

absl::StatusOr<ItemsWriter> ItemsWriter::Create(const Path& path, uint32_t shard, size_t items,
                                                MatrixView centroids) {
  ASSIGN_OR_RETURN(File file, File::Open(path, O_WRONLY | O_CREAT | O_TRUNC));
  const std::array<uint64_t, 5> bytes{sizeof shard, Flat(centroids).size_bytes(), items * sizeof(int64_t),
                                      items * sizeof(uint32_t), items * centroids.cols() * sizeof(float)};
  ASSIGN_OR_RETURN(const SectionHeader header, WriteSectionHeader(file, kMagic, centroids.cols(), bytes));
  ItemsWriter writer(path, header);
  RETURN_IF_ERROR(writer.Put<uint32_t>(file, kShard, 0, {&shard, 1}));
  RETURN_IF_ERROR(writer.Put<float>(file, kCentroids, 0, Flat(centroids)));
  return writer;
}

absl::Status ItemsWriter::Write(size_t first, std::span<const float> rows, std::span<const int64_t> ids,
                                std::span<const uint32_t> runs) const {
  ASSIGN_OR_RETURN(const File file, File::Open(path_, O_WRONLY));
  RETURN_IF_ERROR(Put(file, kIds, first, ids));
  RETURN_IF_ERROR(Put(file, kRuns, first, runs));
  return Put(file, kRows, first * header_.dim, rows);
}

}  // namespace genpin
