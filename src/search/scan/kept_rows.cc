#include "search/scan/kept_rows.h"

#include "absl/base/optimization.h"

namespace genpin {

void KeptRows::Note(uint32_t query, int64_t id, Floats row) {
  if (const auto rows = rows_.find(query); rows != rows_.end()) rows->second[id] = row;
}

void KeptRows::Trim(uint32_t query, std::span<const Hit> hits) {
  const auto rows = rows_.find(query);
  if (rows == rows_.end()) return;
  absl::flat_hash_map<int64_t, Floats> kept(hits.size());
  for (const Hit& hit : hits) kept[hit.id] = rows->second.at(hit.id);
  rows->second = std::move(kept);
}

void KeptRows::Reply(std::span<const std::vector<Hit>> hits, SectionsBuilder& sections) const {
  std::string bytes;
  std::vector<float> room;
  for (const auto& [query, rows] : rows_) {
    for (const auto& [id, row] : rows) {
      for (size_t at = 0; at < row.bytes().size(); at += ABSL_CACHELINE_SIZE)
        __builtin_prefetch(&row.bytes()[at], 0, 2);
    }
    bytes.clear();
    for (const Hit& hit : hits[query]) AppendHitRow(hit.id, rows.at(hit.id).In(room), bytes);
    sections.AddEntry(SectionId::kHitRows, {query, bytes});
  }
}

}  // namespace genpin
