// What a replica tells of an item that it was asked for by id, and its bytes in SectionId::kFoundItems.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "search/filter/boosts.h"
#include "search/format/items.h"

namespace genpin {

struct FoundItem {
  int64_t id = 0;
  uint32_t shard = 0;
  std::vector<float> vector;
  std::vector<std::vector<Value>> values;  // by attribute
};

// 0 if it has no score.
inline double BoostOf(std::span<const Boost> boosts, const FoundItem& item) {
  return BoostOf(boosts, [&](uint32_t attribute) { return std::span(item.values[attribute]); }).value_or(0);
}

// It is `item` in `attributes`, which are the current ones of its shard.
void AppendFoundItem(int64_t id, uint32_t shard, std::span<const float> vector, const Attributes& attributes,
                     uint32_t item, std::string& bytes);

struct CatalogShape {
  size_t dim;
  size_t attributes;
  uint32_t shards;
};
// Adds all of them to `found`. False if the bytes are malformed.
bool ReadFoundItems(std::string_view bytes, const CatalogShape& shape, std::vector<FoundItem>& found);

}  // namespace genpin
