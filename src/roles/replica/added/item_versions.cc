#include "roles/replica/added/item_versions.h"

#include <algorithm>
#include <utility>

#include "base/status.h"
#include "rollout/items/batch_columns.h"
#include "search/filter/spelling.h"

namespace genpin {
namespace {

// The texts of a parked change are parked as the values of this attribute.
uint32_t TextsOf(size_t attribute) { return kMostAttributes + attribute; }

}  // namespace

ItemVersions::ItemVersions(const pb::IndexDescription& index, Schema schema, std::span<const uint32_t> shards,
                           Path data_dir, LoggedTexts& texts)
    : index_(index), schema_(std::move(schema)), texts_(texts), parked_(std::move(data_dir)) {
  HoldOnly(shards);
}

void ItemVersions::HoldOnly(std::span<const uint32_t> shards) {
  held_.assign(index_.shards_size(), false);
  for (const uint32_t shard : shards) held_[shard] = true;
  absl::erase_if(added_, [&](const auto& one) { return !Holds(one.first); });
  added_.rehash(0);
}

bool ItemVersions::MayBeAdded(int64_t id) const {
  return Holds(id) && !(in_catalog_ && std::ranges::binary_search(*in_catalog_, id));
}

absl::Status ItemVersions::Add(const pb::ItemBatch& batch, const Attributes& given,
                               const AttributeChanges& changes, AddedRows& rows) {
  const size_t dim = index_.dim();
  rows.columns.resize(schema_.size());
  const std::span<const int64_t> ids = batch.ids();
  const Attributes attributes = given.Under(schema_, ids.size());
  for (size_t row = 0; row < ids.size(); ++row) {
    const int64_t id = ids[row];
    if (!MayBeAdded(id) || added_.contains(id)) continue;
    ASSIGN_OR_RETURN(const ParkedChanges::Values parked, parked_.Find(id));
    added_.emplace(id, DigestOfValues(attributes, row));
    const float* const vector = batch.vectors().data() + (row * dim);
    rows.ids.push_back(id);
    rows.vectors.insert(rows.vectors.end(), vector, vector + dim);
    for (size_t number = 0; number < rows.columns.size(); ++number) {
      const std::span<const Value> earlier =
          parked.contains(number) ? parked.at(number) : attributes.columns[number][row];
      if (parked.contains(TextsOf(number))) {
        texts_.KeepAdded(earlier, Texts::Of(parked.at(TextsOf(number))).value_or(Texts()));
      } else if (HoldsStrings(number)) {
        texts_.KeepAdded(earlier, given.texts);
      }
      rows.columns[number].Add(changes.ValuesOf(number, id, earlier));
    }
  }
  return absl::OkStatus();
}

bool ItemVersions::WasAddedWith(int64_t id, uint64_t digest) const {
  const auto first = added_.find(id);
  return first != added_.end() && first->second == digest;
}

void ItemVersions::Park(std::span<const int64_t> ids, const Attributes& changes) {
  for (int number = 0; number < schema_.size(); ++number) {
    const std::optional<Column> column = ColumnFor(changes, schema_, number);
    for (size_t row = 0; column && row < ids.size(); ++row) {
      if (!MayBeAdded(ids[row])) continue;
      const std::span<const Value> values = (*column)[row];
      parked_.Note(ids[row], number, values);
      if (!HoldsStrings(number)) continue;
      const Texts texts = changes.texts.Only({values.begin(), values.end()});
      if (texts.size() > 0) parked_.Note(ids[row], TextsOf(number), texts.words());
    }
  }
}

}  // namespace genpin
