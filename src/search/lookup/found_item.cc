#include "search/lookup/found_item.h"

#include "base/raw_bytes.h"
#include "search/format/homes.h"

namespace genpin {

void AppendFoundItem(int64_t id, uint32_t shard, std::span<const float> vector, const Attributes& attributes,
                     uint32_t item, std::string& bytes) {
  Append(bytes, &id);
  Append(bytes, &shard);
  Append(bytes, vector.data(), vector.size());
  for (const Column& column : attributes.columns) {
    const auto count = static_cast<uint32_t>(column[item].size());
    Append(bytes, &count);
    Append(bytes, column[item].data(), count);
  }
}

bool ReadFoundItems(std::string_view bytes, const CatalogShape& shape, std::vector<FoundItem>& found) {
  while (!bytes.empty()) {
    FoundItem item{.vector = std::vector<float>(shape.dim)};
    if (!Consume(bytes, &item.id) || !Consume(bytes, &item.shard) ||
        !Consume(bytes, item.vector.data(), shape.dim))
      return false;
    // Added items lie together, whatever their shards.
    if (item.shard == Items::kNoShard) item.shard = HomeShard(item.id, shape.shards);
    for (uint32_t count = 0; item.values.size() < shape.attributes;) {
      if (!Consume(bytes, &count) || count > bytes.size() / sizeof(Value)) return false;
      Consume(bytes, item.values.emplace_back(count).data(), count);
    }
    found.push_back(std::move(item));
  }
  return true;
}

}  // namespace genpin
