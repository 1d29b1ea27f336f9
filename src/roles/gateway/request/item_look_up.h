// Asks the replicas for the items that requests name by id. Gateways hold only a sample of the catalog, so
// this takes a round of its own before the search. It asks only the shards that may hold those items.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "roles/gateway/request/request_path.h"
#include "search/lookup/found_item.h"

namespace genpin {

struct FoundItems {
  // Null if no covered shard has it.
  const FoundItem* Find(int64_t id) const;
  // End to end, unless one was not found.
  std::optional<std::vector<float>> VectorsOf(std::span<const int64_t> ids) const;

  uint64_t generation = 0;
  uint64_t position = 0;  // every covered shard had the item log up to here
  std::vector<uint32_t> missing_shards;
  absl::flat_hash_map<int64_t, FoundItem> items;
  Texts texts;  // of the items that are to be explained, as far as their replicas have them
};

// A round that only looks up what `sections` name, on replicas that have the changes of attributes up to
// `position`.
Round RoundToLookUp(const Pin& pin, Sections sections, uint64_t position);

// Starts tickets again, on a worker. `floor` is the lowest generation that is still worth asking for.
using Resume = std::function<void(Tickets tickets, uint64_t floor)>;

// Takes the tickets that name items of which this generation has not yet told them. They are shed, or come
// back through `resume`, usually with their `found`.
void LookUpItems(const RequestPath& path, const Pin& pin, Tickets& tickets, Resume resume);

}  // namespace genpin
