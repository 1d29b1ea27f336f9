#include "roles/replica/look_ups.h"

#include "roles/replica/value_look_ups.h"
#include "search/lookup/found_item.h"

namespace genpin {

Sections WithFoundItems(Sections reply, const Sections& request,
                        std::span<const QueuedScan::Target> targets) {
  if (!request.Find(SectionId::kLookUp)) return reply;
  SectionsBuilder more;
  more.Join(reply, 0);
  std::string found;
  std::vector<float> vector;
  for (auto [query, ids] : request.Entries(SectionId::kLookUp)) {
    found.clear();
    for (int64_t id = 0; Consume(ids, &id);) {
      for (const QueuedScan::Target& target : targets) target.shard->places().Prefetch(id);
      for (const QueuedScan::Target& target : targets) {
        const std::optional<uint32_t> item = target.shard->places().Find(id);
        if (!item) continue;
        const LoadedShard& shard = target.shard->data();
        vector.resize(shard.dim());
        shard.CopyVector(*item, vector);
        AppendFoundItem(id, shard.number(), vector, shard.attributes().Current()->attributes(), *item, found);
        break;
      }
    }
    if (!found.empty()) more.AddEntry(SectionId::kFoundItems, {query, found});
  }
  AddFoundValues(request, targets, more);
  return std::move(more).Build();
}

}  // namespace genpin
