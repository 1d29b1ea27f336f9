#include "rollout/record/store/precedent.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <vector>

#include "base/status.h"
#include "rollout/manifest/choices.h"

namespace genpin {
namespace {

using Past = std::span<const PastGeneration>;

// A digest that is lost equals no other.
bool Same(const std::string& one, const std::string& other) { return !one.empty() && one == other; }

// Of generations or exports. Without the digest of their weights, any two may have the same choices.
bool SameExport(const auto& one, const auto& other) {
  return Same(one.pair, other.pair) && Same(one.choices, other.choices);
}

bool HasServed(const PastGeneration& one) { return one.answered; }

// A new export, in the terms in which generations are recorded.
struct Export {
  explicit Export(const pb::Manifest& manifest)
      : run(ShortDigest(manifest.training_run())),
        other_name(ShortDigest(manifest.same_as())),
        pair(ShortDigest(manifest.pair_digest())),
        model(ShortDigest(manifest.model_digest())),
        choices(ShortDigest(ChoicesDigest(manifest))),
        attributes(absl::StrCat(manifest.index().attributes_digest())) {
    for (const std::string& same : manifest.same_pairs()) same_pairs.insert(ShortDigest(same));
  }

  bool IsOfRun(const PastGeneration& one) const { return Same(one.run, run) || Same(one.run, other_name); }
  bool HasCatalogOf(const PastGeneration& one) const {
    return Same(one.pair, pair) || Same(one.model, model);
  }
  bool HasWeightsOf(const PastGeneration& one) const {
    return HasCatalogOf(one) || same_pairs.contains(one.pair);
  }

  std::string run;
  std::string other_name;
  std::string pair;
  std::string model;
  std::string choices;
  std::string attributes;
  std::set<std::string> same_pairs;
};

struct Mark {
  const PastGeneration* left = nullptr;
  uint64_t published_as = 0;  // the id under which its export came, since a rollback only renumbers one
  const PastGeneration* by = nullptr;
  bool whole_run = true;
};

// The oldest first.
std::vector<Mark> MarksIn(Past past) {
  std::map<uint64_t, const PastGeneration*> served;
  const auto published_as = [&](uint64_t id) {
    while (served.contains(id) && served[id]->rollback_of != 0 && served[id]->rollback_of < id)
      id = served[id]->rollback_of;
    return id;
  };
  std::set<uint64_t> undone;
  std::vector<Mark> marks;
  for (const PastGeneration& one : past | std::views::reverse | std::views::filter(HasServed)) {
    if (one.rollback_of != 0) {
      for (const auto& [id, left] :
           std::ranges::subrange(served.upper_bound(one.rollback_of), served.end())) {
        // An earlier rollback has dealt with it, or this one brings the same export back.
        if (!undone.insert(id).second || SameExport(*left, one)) continue;
        // When a canary fails its bake nobody is there to accept, and the serving run's refreshes must go on.
        marks.push_back({left, published_as(id), &one, !(one.automatic && Same(left->run, one.run))});
      }
      // To go back to an export is to accept it, and those of its run that it was built on.
      std::erase_if(marks, [&, target = published_as(one.rollback_of)](const Mark& mark) {
        const bool built_on = mark.published_as <= target && target < mark.by->id;
        return Same(mark.left->run, one.run) && (built_on || SameExport(*mark.left, one));
      });
    }
    served[one.id] = &one;
  }
  return marks;
}

Precedent FindMark(Past past, const Export& next) {
  for (const std::vector<Mark> marks = MarksIn(past); const Mark& mark : marks | std::views::reverse) {
    const PastGeneration& left = *mark.left;
    const bool own_run = Same(left.run, next.run);
    const bool repeats = SameExport(left, next);
    // What the cluster went back to is no renaming of what it left, though they may have the same weights.
    const bool renames = (next.IsOfRun(left) || next.HasWeightsOf(left)) &&
                         !(Same(mark.by->run, next.run) && next.HasWeightsOf(*mark.by));
    if (!repeats && !(mark.whole_run && (own_run || renames))) continue;
    // Such an export was held for this mark too, and so was accepted. A canary counts once it is promoted.
    const auto lifts = [&](const PastGeneration& later) {
      if (later.id < mark.by->id || later.rollback_of != 0 || !later.was_floor) return false;
      if (repeats) return SameExport(later, next);
      return Same(later.run, next.run) || (!own_run && next.HasWeightsOf(later));
    };
    if (std::ranges::none_of(past, lifts)) return {.undone_by = mark.by->id, .generation = left.id};
  }
  return {};
}

// The generation that the export would bring back. It is the serving one, or null, if the export is not
// older.
//
// A model is known by its training run, because a job that is retried builds other index files, and by its
// weights, because it may be exported under another name.
const PastGeneration* FindForerunner(Past past, const Export& next) {
  const auto last = [&](auto test) {
    const auto found = std::ranges::find_if(
        past, [&](const PastGeneration& one) { return one.undone_by == 0 && test(one); });
    return found == past.end() ? nullptr : &*found;
  };
  const PastGeneration& serving = past.front();
  if (next.HasCatalogOf(serving)) {
    // A job that is retried repeats all its choices, though other attributes have replaced its own.
    if (serving.attributes == next.attributes) return &serving;
    return last([&](const PastGeneration& one) { return HasServed(one) && SameExport(one, next); });
  }
  // Its manifest may be lost, which publishing it again is to mend.
  if (serving.pair.empty() && next.IsOfRun(serving)) return &serving;
  if (const auto* found =
          last([&](const PastGeneration& one) { return HasServed(one) && next.HasCatalogOf(one); }))
    return found;
  // That it resembles the serving run does not excuse its own.
  const auto* own =
      last([&](const PastGeneration& one) { return HasServed(one) && Same(one.run, next.run); });
  const auto* alike = last([&](const PastGeneration& one) { return HasServed(one) && next.IsOfRun(one); });
  if (alike != nullptr) return alike == &serving && own != nullptr ? own : alike;
  // It has never served, but may have been tried before the serving run first was.
  uint64_t serving_since = serving.id;
  for (const PastGeneration& one : past) {
    if (Same(one.run, serving.run) || Same(one.model, serving.model)) serving_since = one.id;
  }
  return last([&](const PastGeneration& one) { return one.id < serving_since && next.IsOfRun(one); });
}

}  // namespace

Precedent PrecedentIn(Past past, const pb::Manifest& manifest) {
  if (past.empty()) return {};
  const Export next(manifest);
  if (Precedent marked = FindMark(past, next); marked.undone_by != 0) return marked;
  const PastGeneration* const forerunner = FindForerunner(past, next);
  if (forerunner == nullptr || forerunner == &past.front()) return {};
  return {.older_than = past.front().id, .generation = forerunner->id};
}

absl::StatusOr<Precedent> FindPrecedent(const StoreLayout& catalog, const pb::Manifest& manifest) {
  ASSIGN_OR_RETURN(const std::vector<Fence> markers, catalog.ListMarkers());
  ASSIGN_OR_RETURN(const std::vector<PastGeneration> past, ReadPast(catalog, markers));
  Precedent precedent = PrecedentIn(past, manifest);
  if (const auto one = std::ranges::find(past, precedent.generation, &PastGeneration::id);
      one != past.end()) {
    precedent.training_run = one->training_run;
  }
  return precedent;
}

}  // namespace genpin
