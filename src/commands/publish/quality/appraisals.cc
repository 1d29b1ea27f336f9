#include "commands/publish/quality/appraisals.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <ranges>

#include "absl/container/flat_hash_set.h"
#include "base/mix.h"
#include "base/status.h"
#include "base/threads.h"
#include "commands/publish/quality/affinity.h"
#include "commands/publish/stored_model.h"
#include "tower/process/session.h"

namespace genpin {
namespace {

using Sample = std::span<const v1::CandidatesRequest>;

// The ids of a catalog, in buckets, so that two catalogs are compared on all cores.
class Ids {
 public:
  // Thread-safe.
  void Add(std::span<const int64_t> ids) {
    const absl::MutexLock lock(mutex_);
    for (const int64_t id : ids) buckets_[Mix(id) % buckets_.size()].push_back(id);
    size_ += ids.size();
  }
  uint64_t size() const { return size_; }
  void RemoveFrom(absl::flat_hash_set<int64_t>& others) const {
    for (const int64_t id : buckets_ | std::views::join) others.erase(id);
  }

  uint64_t SharedWith(const Ids& other) const {
    std::atomic<uint64_t> shared = 0;
    ParallelFor(buckets_.size(), [&](size_t i) {
      const absl::flat_hash_set<int64_t> own(buckets_[i].begin(), buckets_[i].end());
      shared += std::ranges::count_if(other.buckets_[i], [&](int64_t id) { return own.contains(id); });
    });
    return shared;
  }

  uint64_t SharedWith(const IdSet& other) const {
    return std::ranges::count_if(buckets_ | std::views::join, [&](int64_t id) { return other.contains(id); });
  }

 private:
  absl::Mutex mutex_;
  uint64_t size_ = 0;
  std::array<std::vector<int64_t>, 1024> buckets_;
};

// Gives `visit` the first addition of each id that the serving index lacks, and returns those ids.
absl::StatusOr<std::vector<int64_t>> VisitAddedRows(const StoreLayout& catalog, const Baseline& baseline,
                                                    uint64_t position, const Ids& in_index, SomeRows visit) {
  absl::flat_hash_set<int64_t> due;
  RETURN_IF_ERROR(VisitServedAdditions(catalog, baseline, position, [&](const pb::ItemBatch& batch) {
                    due.insert(batch.ids().begin(), batch.ids().end());
                  }).status());
  in_index.RemoveFrom(due);
  std::vector added(due.begin(), due.end());
  RETURN_IF_ERROR(VisitServedAdditions(catalog, baseline, position, [&](const pb::ItemBatch& batch) {
                    const Items all{
                        .dim = baseline.manifest.index().dim(), .rows = batch.vectors(), .ids = batch.ids()};
                    std::vector<int64_t> ids;
                    std::vector<float> rows;
                    for (size_t item = 0; item < all.size(); ++item) {
                      if (due.erase(all.ids[item]) == 0) continue;
                      ids.push_back(all.ids[item]);
                      std::ranges::copy(all.Row(item).float32(), std::back_inserter(rows));
                    }
                    visit(ids, {.dim = all.dim, .rows = rows, .ids = ids});
                  }).status());
  return added;
}

// Whether `serving` has a default for a feature that has left the new tower, and most of the sample.
bool LacksFeature(const Tower& serving, const Tower& fresh, Sample sample) {
  return std::ranges::any_of(serving.OptionalFeatures(), [&](const std::string& name) {
    const auto has_it = [&](const v1::CandidatesRequest& request) {
      return request.features().contains(name);
    };
    return !fresh.session()->inputs().contains(name) &&
           2 * std::ranges::count_if(sample, has_it) < std::ssize(sample);
  });
}

}  // namespace

absl::StatusOr<Appraisals> AppraiseBoth(const Tower& tower, const LocalIndex& index,
                                        const StoreLayout& catalog, const Baseline& baseline,
                                        uint64_t position, Sample sample, Sample holdout,
                                        const Progress& progress) {
  const pb::Manifest& serving = baseline.manifest;
  Appraisals all{ExcerptPlan(std::max(index.description().items(), serving.index().items()))};
  ExcerptPlan& plan = all.plan;
  plan.taken_down = *baseline.taken_down;
  for (const v1::CandidatesRequest& request : sample) {
    if (const std::vector<int64_t> liked = NewestLiked(request); !liked.empty()) ++plan.watched[liked[0]];
  }
  const auto appraise = [&](const Tower& own, Ids& ids,
                            auto for_each_shard) -> absl::StatusOr<Appraisals::OfOne> {
    HeldOut of_sample = HoldOutNewest(own, sample);
    HeldOut of_holdout = HoldOutNewest(own, holdout);
    // These are the same for either tower.
    plan.held_out.insert(of_sample.views.begin(), of_sample.views.end());
    plan.held_out.insert(of_holdout.views.begin(), of_holdout.views.end());
    Excerpter excerpter(plan, of_sample.users.empty() ? of_holdout.users : of_sample.users, own.dim());
    RETURN_IF_ERROR(for_each_shard([&](std::span<const int64_t> all_ids, const Items& read) {
      excerpter.Add(read);
      ids.Add(all_ids);
    }));
    Excerpt excerpt = std::move(excerpter).Finish();
    excerpt.items = ids.size() - ids.SharedWith(plan.taken_down);
    Appraisals::OfOne one{Appraise(own, std::move(of_sample), excerpt, plan),
                          Appraise(own, std::move(of_holdout), excerpt, plan)};
    one.sample.lacks_feature = LacksFeature(own, tower, sample);
    one.holdout.lacks_feature = LacksFeature(own, tower, holdout);
    return one;
  };

  Ids ids;
  const auto local_shards = [&](auto visit) {
    ParallelFor(index.shards().size(),
                [&](size_t shard) { visit(index.shards()[shard].ids, index.shards()[shard]); });
    return absl::OkStatus();
  };
  ASSIGN_OR_RETURN(all.fresh, appraise(tower, ids, local_shards));
  all.unranked = sample.size() - all.fresh.sample.ranks.size();
  if (!serving.has_index()) return all;

  Ids serving_ids;
  const auto stored_shards = [&](auto visit) {
    if (serving.notable_ids().empty())
      return ForEachStoredShard(catalog, serving.index(), progress,
                                [&](const Items& all) { visit(all.ids, all); });
    const absl::flat_hash_set<int64_t> notable(serving.notable_ids().begin(), serving.notable_ids().end());
    const auto wanted = [&](int64_t id) { return plan.Wants(id) || notable.contains(id); };
    return ForSomeStoredRows(catalog, serving.index(), wanted, progress, visit);
  };
  std::vector<int64_t> added;
  const auto served_items = [&](auto visit) -> absl::Status {
    RETURN_IF_ERROR(stored_shards(visit));
    ASSIGN_OR_RETURN(added, VisitAddedRows(catalog, baseline, position, serving_ids, visit));
    return absl::OkStatus();
  };
  const absl::StatusOr<std::unique_ptr<Tower>> stored_tower = LoadStoredTower(catalog, serving);
  absl::StatusOr<Appraisals::OfOne> stored =
      stored_tower.ok() ? appraise(**stored_tower, serving_ids, served_items) : stored_tower.status();
  // A damaged generation must not keep out the one that replaces it.
  if (IsLost(stored.status())) return all;
  RETURN_IF_ERROR(Annotate(stored.status(), "cannot compare this export with the serving generation"));
  const uint64_t shared = ids.SharedWith(serving_ids);
  all.change = {.added = ids.size() - shared, .removed = serving_ids.size() - shared};
  // Another job embedded these, so they say nothing of which rows training has moved.
  for (const int64_t id : added) stored->sample.catalog.rows.erase(id);
  all.serving = *std::move(stored);
  return all;
}

}  // namespace genpin
