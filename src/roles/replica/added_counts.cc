#include "roles/replica/added_counts.h"

#include "roles/replica/added/added_shards.h"
#include "search/filter/top_counts.h"

namespace genpin {
namespace {

// Of all parts together. They are read on the thread that takes frames.
constexpr size_t kPicks = 512;

TopCounts OfAMeanShard(AddedParts parts) {
  size_t items = 0;
  for (const std::shared_ptr<const AddedPart>& part : parts) items += part->data().size();
  std::vector<TopCounts::Entry> entries;
  for (const std::shared_ptr<const AddedPart>& part : parts) {
    const float share = 1 / static_cast<float>(part->shards().size());
    TopCounts::Pick(
        part->data().attributes().Current()->attributes(), 1 + (kPicks * part->data().size() / items),
        [&](size_t) { return share; }, entries);
  }
  return TopCounts(std::move(entries));
}

}  // namespace

Sections WithAddedCounts(Sections reply, const Sections& request, const AddedShards* added) {
  if (!request.Find(SectionId::kAddedCounts)) return reply;
  const std::string counts = added == nullptr ? "" : OfAMeanShard(added->view()->parts).Bytes();
  SectionsBuilder more;
  more.Join(reply, 0);
  for (const QueryEntry& entry : request.Entries(SectionId::kAddedCounts))
    more.AddEntry(SectionId::kAddedCounts, {entry.query, counts});
  return std::move(more).Build();
}

}  // namespace genpin
