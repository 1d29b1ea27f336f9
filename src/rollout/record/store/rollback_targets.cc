#include "rollout/record/store/rollback_targets.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <utility>

#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "absl/strings/strip.h"
#include "base/environment.h"
#include "base/status.h"
#include "rollout/manifest/manifest.h"
#include "rollout/record/store/past.h"

namespace genpin {
namespace {

constexpr char kKept[] = "kept";            // ID-SHARDS-MANIFEST, and the same with -RANDOM
constexpr char kForgotten[] = "forgotten";  // ID

absl::Status Mark(Store& store, std::string_view key) {
  const absl::Status status = store.Create(key, "");
  return absl::IsAlreadyExists(status) ? absl::OkStatus() : status;
}

// For how long each generation's training run had served when that generation retired.
std::map<uint64_t, std::chrono::seconds> ServiceOfRuns(const std::vector<PastGeneration>& past) {
  std::map<uint64_t, std::chrono::seconds> by_id;
  std::map<std::string_view, std::chrono::seconds> by_run;
  for (const PastGeneration& one : past | std::views::reverse) {
    // After a canary's retreat, `served` has the time before it too.
    const bool counts = !one.run.empty() && one.undone_by == 0 && one.rollback_of == 0;
    std::chrono::seconds& total = by_run[one.run];
    if (counts) total += one.served;
    by_id[one.id] = std::max(total, one.served);
  }
  return by_id;
}

// The ids of those that are kept however many came after them.
std::set<uint64_t> Spares(const std::vector<PastGeneration>& marked,
                          const std::map<uint64_t, std::chrono::seconds>& run_served) {
  std::set<uint64_t> spares;
  const auto keep_last = [&](const auto& test) {
    for (size_t i = 1; i < marked.size(); ++i) {
      if (marked[i].undone_by != 0 || !test(i)) continue;
      spares.insert(marked[i].id);
      return;
    }
  };
  // A canary's retreat is a rollback to what served anyway, and says nothing in its favour.
  const auto was_chosen = [&](size_t i) {
    return marked[i].rollback_of != 0 &&
           (i + 1 == marked.size() || marked[i].rollback_of != marked[i + 1].id);
  };
  keep_last([&](size_t i) { return was_chosen(i) || marked[i].served >= kProvenAge; });
  keep_last([&](size_t i) { return marked[i].run != marked.front().run; });
  for (const std::chrono::minutes least : kServicesKept) {
    keep_last([&](size_t i) { return marked[i].served >= least; });
    keep_last([&](size_t i) { return run_served.at(marked[i].id) >= least; });
  }
  return spares;
}

}  // namespace

absl::StatusOr<std::vector<RollbackTarget>> RollbackTargets(const StoreLayout& catalog,
                                                            std::vector<Fence> markers) {
  ASSIGN_OR_RETURN(const std::vector<GenerationKey> kept, ListKept(catalog));
  ASSIGN_OR_RETURN(const std::vector<uint64_t> forgotten, ListForgotten(catalog));
  const auto is_kept = [&](uint64_t id) { return std::ranges::count(kept, id, &GenerationKey::id) > 0; };
  const uint64_t floor = markers.empty() ? 0 : markers.back().floor.id;
  for (const GenerationKey& generation : kept) {
    if (generation.id < floor) markers.push_back({generation});
  }
  ASSIGN_OR_RETURN(std::vector<PastGeneration> all, ReadPast(catalog, markers));
  const auto run_served = ServiceOfRuns(all);
  std::erase_if(all, [&](const PastGeneration& one) {
    return !one.marked ||
           (one.id != floor && std::ranges::binary_search(forgotten, one.id) && !is_kept(one.id));
  });
  const std::set<uint64_t> spares = Spares(all, run_served);
  std::vector<RollbackTarget> targets;
  std::set<std::set<std::string>> models;
  std::set<std::set<std::string>> published;  // those that came by no rollback
  std::set<std::string> runs;
  for (size_t i = 0; i < all.size(); ++i) {
    const GenerationKey& key = *all[i].marked;
    const bool room = models.size() < kModelsKept;
    const absl::StatusOr<pb::Manifest> manifest = catalog.ReadManifest(key.manifest);
    // Nothing else says which files are its own, so none may be deleted.
    if (IsLost(manifest.status()) && is_kept(key.id)) {
      return absl::DataLossError(
          NamingModel(absl::StrCat("the manifest of kept generation ", key.id,
                                   " is missing or damaged; restore ", StoreLayout::ManifestKey(key.manifest),
                                   " from a backup, or run `genpin keep --undo ", key.id, "`"),
                      catalog.model()));
    }
    if (absl::IsNotFound(manifest.status()) || (absl::IsDataLoss(manifest.status()) && !room)) continue;
    RETURN_IF_ERROR(manifest.status());
    std::set<std::string> files;
    for (const pb::FileRef& file : AllFiles(*manifest)) files.insert(file.sha256());
    const bool recent = models.contains(files) ? i < StoreLayout::kNumbersKept : room;
    const bool last_of_run = runs.size() < kModelsKept && runs.insert(all[i].run).second;
    const bool lately_published =
        all[i].rollback_of == 0 && published.size() < kModelsKept && published.insert(files).second;
    if (!recent && !lately_published && !last_of_run && !spares.contains(key.id) && !is_kept(key.id))
      continue;
    models.insert(std::move(files));
    targets.push_back({key, manifest->training_run(), is_kept(key.id)});
  }
  return targets;
}

absl::StatusOr<std::optional<GenerationKey>> FindCommitted(const StoreLayout& catalog,
                                                           const pb::Record& record, uint64_t id) {
  if (record.floor().id() == id) return KeyOf(record.floor());
  ASSIGN_OR_RETURN(const std::vector<Fence> markers, catalog.ListMarkers());
  const auto marker = std::ranges::find(markers, id, [](const Fence& one) { return one.floor.id; });
  if (marker != markers.end()) return marker->floor;
  if (markers.empty() || id > markers.back().floor.id) return std::nullopt;
  ASSIGN_OR_RETURN(const std::vector<GenerationKey> kept, ListKept(catalog));
  const auto found = std::ranges::find(kept, id, &GenerationKey::id);
  return found == kept.end() ? std::nullopt : std::optional(*found);
}

absl::Status MarkKept(const StoreLayout& catalog, const GenerationKey& generation, bool kept) {
  Store& store = catalog.store();
  const std::string key = absl::StrCat(StoreLayout::NumberedKey(catalog.Own(kKept), generation.id), "-",
                                       generation.shards, "-", generation.manifest);
  if (!kept) {
    ASSIGN_OR_RETURN(const std::vector<StoredObject> marks, store.List(key));
    for (const StoredObject& mark : marks) RETURN_IF_ERROR(store.Delete(mark.key));
    return absl::OkStatus();
  }
  // No deletion that is still on its way can name the first. A leader of 0.6.0 reads only the second.
  RETURN_IF_ERROR(Mark(store, absl::StrCat(key, "-", absl::Hex(RealEnvironment().Random()))));
  RETURN_IF_ERROR(Mark(store, key));
  return store.Delete(StoreLayout::NumberedKey(catalog.Own(kForgotten), generation.id));
}

absl::StatusOr<std::vector<GenerationKey>> ListKept(const StoreLayout& catalog) {
  ASSIGN_OR_RETURN(const std::vector<StoredObject> objects, catalog.store().List(catalog.Own(kKept)));
  std::vector<GenerationKey> kept;
  for (const StoredObject& object : objects) {
    const std::vector<std::string_view> parts =
        absl::StrSplit(absl::StripPrefix(object.key, catalog.Own(kKept)), '-');
    GenerationKey generation;
    if (parts.size() < 3 || parts.size() > 4 || !absl::SimpleAtoi(parts[0], &generation.id) ||
        !absl::SimpleAtoi(parts[1], &generation.shards)) {
      continue;  // another program's
    }
    generation.manifest = parts[2];
    if (std::ranges::count(kept, generation) == 0) kept.push_back(std::move(generation));
  }
  return kept;
}

absl::Status MarkForgotten(const StoreLayout& catalog, uint64_t id) {
  return Mark(catalog.store(), StoreLayout::NumberedKey(catalog.Own(kForgotten), id));
}

absl::StatusOr<std::vector<uint64_t>> ListForgotten(const StoreLayout& catalog) {
  return catalog.ListNumbers(catalog.Own(kForgotten));
}

}  // namespace genpin
