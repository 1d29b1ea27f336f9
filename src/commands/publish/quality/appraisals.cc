#include "commands/publish/quality/appraisals.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <ranges>

#include "absl/container/flat_hash_set.h"
#include "base/mix.h"
#include "base/side_by_side.h"
#include "base/status.h"
#include "base/threads.h"
#include "commands/publish/quality/affinity.h"
#include "commands/publish/stored_model.h"
#include "tower/process/session.h"

namespace genpin {
namespace {

using Sample = std::span<const v1::CandidatesRequest>;

// Gives `visit` the first addition of each id that the serving index lacks, and returns those ids.
absl::StatusOr<std::vector<int64_t>> VisitAddedRows(const StoreLayout& catalog, const Baseline& baseline,
                                                    uint64_t position, const auto& in_index, SomeRows visit) {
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

// The ids of a catalog, in buckets, so that two catalogs are compared on all cores.
class Appraiser::Ids {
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

// One tower and its catalog.
class Appraiser::Side {
 public:
  Side(const Tower& own, const Appraiser& both)
      : own_(own),
        both_(both),
        of_sample_(HoldOutNewest(own, both.sample_)),
        of_holdout_(HoldOutNewest(own, both.holdout_)),
        excerpter_(both.all_.plan, of_sample_.users.empty() ? of_holdout_.users : of_sample_.users,
                   own.dim()) {}

  // These are the same for either tower.
  void AddViewsTo(ExcerptPlan& plan) const {
    plan.held_out.insert(of_sample_.views.begin(), of_sample_.views.end());
    plan.held_out.insert(of_holdout_.views.begin(), of_holdout_.views.end());
  }

  // Before any Add.
  void BeginWith(std::unique_ptr<Ids> all_ids, const Items& read) {
    excerpter_.Add(read);
    ids_ = std::move(all_ids);
  }
  // Thread-safe.
  void Add(std::span<const int64_t> all_ids, const Items& read) {
    excerpter_.Add(read);
    ids_->Add(all_ids);
  }
  const Ids& ids() const { return *ids_; }
  std::unique_ptr<Ids> TakeIds() && { return std::move(ids_); }

  // Call once.
  Appraisals::OfOne Finish() {
    const ExcerptPlan& plan = both_.all_.plan;
    Excerpt excerpt = std::move(excerpter_).Finish();
    excerpt.items = ids_->size() - ids_->SharedWith(plan.taken_down);
    Appraisals::OfOne one{Appraise(own_, std::move(of_sample_), excerpt, plan),
                          Appraise(own_, std::move(of_holdout_), excerpt, plan)};
    one.sample.lacks_feature = LacksFeature(own_, both_.tower_, both_.sample_);
    one.holdout.lacks_feature = LacksFeature(own_, both_.tower_, both_.holdout_);
    return one;
  }

 private:
  const Tower& own_;
  const Appraiser& both_;
  HeldOut of_sample_;
  HeldOut of_holdout_;
  Excerpter excerpter_;
  std::unique_ptr<Ids> ids_ = std::make_unique<Ids>();
};

Appraiser::Appraiser(const Tower& tower, uint64_t items, const Baseline& baseline, Sample sample,
                     Sample holdout)
    : tower_(tower),
      baseline_(baseline),
      sample_(sample),
      holdout_(holdout),
      all_{ExcerptPlan(std::max(items, baseline.manifest.index().items()))} {
  all_.plan.taken_down = *baseline.taken_down;
  for (const v1::CandidatesRequest& request : sample) {
    if (const std::vector<int64_t> liked = NewestLiked(request); !liked.empty())
      ++all_.plan.watched[liked[0]];
  }
  fresh_ = std::make_unique<Side>(tower, *this);
  fresh_->AddViewsTo(all_.plan);
}

Appraiser::~Appraiser() = default;

void Appraiser::Add(const Items& shard) { fresh_->Add(shard.ids, shard); }

void Appraiser::ReadServing(const StoreLayout& catalog, uint64_t position, const Progress& progress) {
  const pb::Manifest& serving = baseline_.manifest;
  if (!serving.has_index()) return;

  // A few rows can be kept until the tower is there, so they need not wait for it.
  const bool by_rows = !serving.notable_ids().empty();
  auto all_ids = std::make_unique<Ids>();
  std::vector<int64_t> few_ids;
  std::vector<float> few_rows;
  const auto read_few_rows = [&] {
    const absl::flat_hash_set<int64_t> notable(serving.notable_ids().begin(), serving.notable_ids().end());
    const auto wanted = [&](int64_t id) { return all_.plan.Wants(id) || notable.contains(id); };
    absl::Mutex mutex;
    const auto keep = [&](std::span<const int64_t> ids, const Items& read) {
      all_ids->Add(ids);
      const absl::MutexLock lock(mutex);
      few_ids.insert(few_ids.end(), read.ids.begin(), read.ids.end());
      std::ranges::copy(read.rows.float32(), std::back_inserter(few_rows));
    };
    return ForSomeStoredRows(catalog, serving.index(), wanted, progress, keep);
  };
  absl::StatusOr<std::unique_ptr<Tower>> tower;
  std::optional<Side> stored;
  absl::Status has_rows;
  SideBySide({[&] {
                tower = LoadStoredTower(catalog, serving);
                if (tower.ok()) stored.emplace(**tower, *this);
              },
              [&] {
                if (by_rows) has_rows = read_few_rows();
              }});
  read_ = [&]() -> absl::Status {
    RETURN_IF_ERROR(tower.status());
    RETURN_IF_ERROR(has_rows);
    const auto visit = [&](std::span<const int64_t> ids, const Items& read) { stored->Add(ids, read); };
    if (by_rows) {
      stored->BeginWith(std::move(all_ids), {.dim = serving.index().dim(), .rows = few_rows, .ids = few_ids});
    } else {
      RETURN_IF_ERROR(ForEachStoredShard(catalog, serving.index(), progress,
                                         [&](const Items& all) { visit(all.ids, all); }));
    }
    ASSIGN_OR_RETURN(const std::vector<int64_t> added,
                     VisitAddedRows(catalog, baseline_, position, stored->ids(), visit));
    Appraisals::OfOne one = stored->Finish();
    // Another job embedded these, so they say nothing of which rows training has moved.
    for (const int64_t id : added) one.sample.catalog.rows.erase(id);
    all_.serving = std::move(one);
    serving_ids_ = std::move(*stored).TakeIds();
    return absl::OkStatus();
  }();
}

absl::StatusOr<Appraisals> Appraiser::Finish() && {
  // A damaged generation must not keep out the one that replaces it.
  if (!IsLost(read_))
    RETURN_IF_ERROR(Annotate(read_, "cannot compare this export with the serving generation"));
  all_.fresh = fresh_->Finish();
  all_.unranked = sample_.size() - all_.fresh.sample.ranks.size();
  if (serving_ids_ != nullptr) {
    const uint64_t shared = fresh_->ids().SharedWith(*serving_ids_);
    all_.change = {.added = fresh_->ids().size() - shared, .removed = serving_ids_->size() - shared};
  }
  serving_ids_.reset();
  fresh_.reset();
  return std::move(all_);
}

}  // namespace genpin
