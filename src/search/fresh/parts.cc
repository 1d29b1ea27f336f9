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

void AddedRows::Append(std::span<const Shard* const> parts, absl::FunctionRef<bool(int64_t)> wanted) {
  if (parts.empty()) return;
  const auto for_each_row = [&](auto visit) {
    for (size_t part = 0; part < parts.size(); ++part) {
      for (size_t item = 0; item < parts[part]->size(); ++item) {
        if (wanted(parts[part]->items().ids[item])) visit(part, item);
      }
    }
  };
  std::vector<Attributes> attributes;
  for (const Shard* part : parts) attributes.push_back(part->attributes().Current()->attributes());
  const size_t dim = parts.front()->items().dim;
  size_t total = size();
  for_each_row([&](size_t, size_t) { ++total; });
  ids.reserve(total);
  vectors.reserve(total * dim);
  for_each_row([&](size_t part, size_t item) {
    const Items& items = parts[part]->items();
    const auto row = items.Row(item).float32();
    ids.push_back(items.ids[item]);
    vectors.insert(vectors.end(), row.begin(), row.end());
  });
  columns.resize(parts.front()->items().attributes.columns.size());
  for (size_t number = 0; number < columns.size(); ++number) {
    size_t values = columns[number].values();
    for_each_row([&](size_t part, size_t item) { values += attributes[part].columns[number][item].size(); });
    columns[number].Reserve(total, values);
    for_each_row(
        [&](size_t part, size_t item) { columns[number].Add(attributes[part].columns[number][item]); });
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
