#include "commands/publish/quality/excerpt.h"

#include <algorithm>
#include <cmath>

#include "base/mix.h"

namespace genpin {
namespace {

constexpr size_t kProminent = 4096;
constexpr size_t kDrawn = 16384;

template <typename T, typename Key>
void KeepMostProminent(std::vector<T>& items, Key key) {
  if (items.size() <= kProminent) return;
  std::ranges::nth_element(items, items.begin() + kProminent, std::greater(), key);
  items.resize(kProminent);
}

// Of the users' vectors, at a mean square length of 1. Empty if all users are.
std::vector<float> MeanUser(std::span<const std::vector<float>> users, size_t dim) {
  std::vector<float> mean;
  float count = 0;
  for (const std::vector<float>& user : users) {
    if (user.empty()) continue;
    mean.resize(dim);
    for (size_t i = 0; i < user.size(); ++i) mean[i % dim] += user[i];
    count += std::sqrt(static_cast<float>(user.size()) / static_cast<float>(dim));
  }
  for (float& value : mean) value /= count;
  return mean;
}

}  // namespace

ExcerptPlan::ExcerptPlan(uint64_t items) : stride((items / kDrawn) + 1) {}

bool ExcerptPlan::Draws(int64_t id) const { return Mix(id) % stride == 0; }

std::vector<int64_t> Excerpt::NotableIds() const {
  std::vector<int64_t> ids{longest_id};
  for (const auto& [id, row] : prominent) ids.push_back(id);
  return ids;
}

Excerpter::Excerpter(const ExcerptPlan& plan, std::span<const std::vector<float>> users, size_t dim)
    : plan_(plan), mean_user_(MeanUser(users, dim)) {
  if (mean_user_.empty()) return;
  spread_ =
      std::sqrt(std::max(0.0F, 1 - Dot(mean_user_.data(), mean_user_.data(), dim)) / static_cast<float>(dim));
}

void Excerpter::Add(const Items& shard) {
  std::vector<std::pair<float, size_t>> best;
  std::vector<size_t> planned;
  std::pair<double, int64_t> longest;
  std::vector<float> room;
  for (size_t item = 0; item < shard.size(); ++item) {
    const float* row = shard.Row(item).In(room).data();
    const float length = std::sqrt(Dot(row, row, shard.dim));
    const int64_t id = shard.ids[item];
    longest = std::max(longest, {length, id});
    if (plan_.taken_down.contains(id)) continue;
    if (plan_.Wants(id)) planned.push_back(item);
    if (mean_user_.size() != shard.dim) continue;
    // About what the item scores with the users who like it most. Zero times an overflow is no number.
    const float high = Dot(row, mean_user_.data(), shard.dim) + (3 * spread_ * length);
    best.emplace_back(std::isnan(high) ? INFINITY : high, item);
    if (best.size() == 2 * kProminent) KeepMostProminent(best, std::identity());
  }
  KeepMostProminent(best, std::identity());

  const auto copy = [&](size_t item) { return shard.Row(item).Copy(); };
  const absl::MutexLock lock(mutex_);
  excerpt_.items += shard.size();
  std::tie(excerpt_.longest, excerpt_.longest_id) =
      std::max(longest, {excerpt_.longest, excerpt_.longest_id});
  for (const size_t item : planned) excerpt_.rows[shard.ids[item]] = copy(item);
  for (const auto& [prominence, item] : best) rivals_.push_back({prominence, shard.ids[item], copy(item)});
  KeepMostProminent(rivals_, [](const Rival& rival) { return std::pair(rival.prominence, rival.id); });
}

Excerpt Excerpter::Finish() && {
  const absl::MutexLock lock(mutex_);
  for (Rival& rival : rivals_) excerpt_.prominent[rival.id] = std::move(rival.vector);
  return std::move(excerpt_);
}

}  // namespace genpin
