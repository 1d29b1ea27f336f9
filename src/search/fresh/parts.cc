#include "search/fresh/parts.h"

#include "base/status.h"
#include "search/format/limits.h"

namespace genpin {
namespace {

// The mean size of a list. Each ends in a tile that is half empty.
constexpr size_t kPartListItems = 2048;
// A part is merged with the later ones once it is no more than so many times their size.
constexpr size_t kMergeRatio = 7;
// A merge holds its items twice.
constexpr size_t kMostPartItems = 1 << 18;

}  // namespace

void AddedRows::Append(std::span<const Shard* const> parts) {
  std::vector<Attributes> attributes;
  size_t total = size();
  for (const Shard* part : parts) {
    attributes.push_back(part->attributes().Current()->attributes());
    total += part->size();
  }
  ids.reserve(total);
  for (const Shard* part : parts) {
    const Items& items = part->items();
    vectors.reserve(total * items.dim);
    ids.insert(ids.end(), items.ids.begin(), items.ids.end());
    vectors.insert(vectors.end(), items.rows.begin(), items.rows.end());
    columns.resize(items.attributes.columns.size());
  }
  for (size_t number = 0; number < columns.size(); ++number) {
    size_t values = columns[number].values();
    for (const Attributes& own : attributes) {
      for (size_t item = 0; item < own.columns[number].size(); ++item)
        values += own.columns[number][item].size();
    }
    columns[number].Reserve(total, values);
    for (const Attributes& own : attributes) {
      for (size_t item = 0; item < own.columns[number].size(); ++item)
        columns[number].Add(own.columns[number][item]);
    }
  }
}

absl::StatusOr<std::unique_ptr<Shard>> BuildPart(AddedRows rows, const Schema& schema,
                                                 std::shared_ptr<const Codebook> codebook) {
  Items items{.dim = rows.vectors.size() / rows.size()};
  rows.vectors.shrink_to_fit();
  items.rows = items.Keep(std::move(rows.vectors));
  items.ids = items.Keep(std::move(rows.ids));
  items.attributes.schema = schema;
  for (ColumnBuilder& column : rows.columns) items.attributes.columns.push_back(std::move(column).Build());
  items = items.Regrouped(kPartListItems);
  ASSIGN_OR_RETURN(Tiles tiles, Tiles::Build(items, codebook->rotation()));
  return std::make_unique<Shard>(std::move(items), std::move(tiles), std::move(codebook));
}

size_t FirstToMerge(std::span<const size_t> sizes) {
  if (sizes.empty()) return 0;
  size_t first = sizes.size() - 1;
  for (size_t later = sizes.back(), part = first; part > 0 && later + sizes[part - 1] <= kMostPartItems;
       --part) {
    if (sizes[part - 1] <= kMergeRatio * later) first = part - 1;
    later += sizes[part - 1];
  }
  return first;
}

}  // namespace genpin
