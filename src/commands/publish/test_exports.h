// Exports without vectors, for tests and measurements of what `publish` compares with the item log.
#pragma once

#include <fcntl.h>

#include <vector>

#include "absl/log/check.h"
#include "base/sha256.h"
#include "rollout/record/store/store_layout.h"
#include "search/format/attribute_sections.h"
#include "search/format/homes.h"
#include "search/format/items.h"

namespace genpin {

// Stores files that have only the shards' ids and attributes, and describes them. It writes each to
// `scratch`.
inline pb::IndexDescription StoreShards(Store& store, std::span<const Items> shards, const Path& scratch) {
  std::vector<int64_t> ids;
  for (const Items& shard : shards) ids.insert(ids.end(), shard.ids.begin(), shard.ids.end());
  const std::vector<std::string> homes = HomesSections(ids, shards.size());
  pb::IndexDescription index;
  index.set_items(ids.size());
  *index.mutable_attributes() = shards[0].attributes.schema;
  for (size_t number = 0; const Items& shard : shards) {
    const std::string& homed = homes[number++];
    SectionTable table{.dim = 1,
                       .entries = {{std::string(index_section::kIds), shard.ids.size_bytes()},
                                   {std::string(index_section::kHomes), homed.size()}}};
    const AttributeSections attributes(shard.attributes);
    attributes.AddTo(table);
    const std::string start = table.LayOut();
    const File file = File::Open(scratch, O_WRONLY | O_CREAT | O_TRUNC).value();
    CHECK_OK(file.Write(0, start.data(), start.size()));
    CHECK_OK(file.Write(table.entries[0].offset, shard.ids.data(), shard.ids.size_bytes()));
    CHECK_OK(file.Write(table.entries[1].offset, homed.data(), homed.size()));
    CHECK_OK(attributes.Write(table, file));
    const std::string content = ReadFile(scratch).value();
    const std::string digest = Sha256Of(content);
    index.add_shards()->set_sha256(digest);
    CHECK_OK(store.Replace(StoreLayout::FileKey(digest), content));
  }
  std::filesystem::remove(scratch);
  return index;
}

}  // namespace genpin
