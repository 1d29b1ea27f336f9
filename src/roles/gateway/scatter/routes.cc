#include "roles/gateway/scatter/routes.h"

#include <algorithm>
#include <map>
#include <set>

#include "absl/algorithm/container.h"
#include "absl/container/inlined_vector.h"

namespace genpin {
namespace {

// If more than a third were passed over, the rest would be swamped, and fall behind in turn.
std::shared_ptr<ReplicaLink> Choose(const Routes::Copies& copies, std::span<const ReplicaLink* const> tried,
                                    Instant now) {
  absl::InlinedVector<std::pair<Duration, size_t>, 16> ranked;  // arrears, and the copy
  for (size_t copy = 0; copy < copies.size(); ++copy) {
    if (!absl::c_linear_search(tried, copies[copy].get()))
      ranked.emplace_back(copies[copy]->Arrears(now), copy);
  }
  std::ranges::sort(ranked);
  const auto pass_over = [&](size_t most, auto unfit) {
    for (; most > 0 && ranked.size() > 1 && unfit(ranked.back()); --most) ranked.pop_back();
  };
  pass_over(SIZE_MAX, [&](const auto& last) { return copies[last.second]->silent(); });
  pass_over(std::max<size_t>(1, ranked.size() / 3), [](const auto& last) { return last.first > Duration(); });
  absl::InlinedVector<Account*, 16> accounts;
  for (const auto& [arrears, copy] : ranked) accounts.push_back(&copies[copy]->account());
  return ranked.empty() ? nullptr : copies[ranked[Account::NextInTurn(accounts)].second];
}

}  // namespace

Routes::Routes(const std::vector<Copies>& by_shard) {
  std::map<Copies, uint32_t> numbers;
  std::set<std::shared_ptr<ReplicaLink>> links;
  for (const Copies& copies : by_shard) {
    const auto [set, is_new] = numbers.try_emplace(copies, sets_.size());
    if (is_new) sets_.push_back(copies), links.insert(copies.begin(), copies.end());
    set_of_shard_.push_back(set->second);
    unreachable_ += copies.empty() ? 1 : 0;
  }
  width_ = std::min(sets_.size(), links.size());
}

std::vector<Routes::Share> Routes::Divide(std::span<const uint32_t> shards,
                                          std::span<const ReplicaLink* const> tried, Instant now) const {
  std::vector<Share> shares;
  std::vector<size_t> share_of_set(sets_.size(), SIZE_MAX);
  for (const uint32_t shard : shards) {
    size_t& share = share_of_set[set_of_shard_[shard]];
    if (share == SIZE_MAX) {
      std::shared_ptr<ReplicaLink> link = Choose(sets_[set_of_shard_[shard]], tried, now);
      share = std::ranges::find(shares, link, &Share::link) - shares.begin();
      if (share == shares.size()) shares.push_back({std::move(link)});
    }
    shares[share].shards.push_back(shard);
  }
  return shares;
}

bool Routes::Heard(uint32_t shard) const {
  return !std::ranges::all_of(sets_[set_of_shard_[shard]], &ReplicaLink::silent);
}

Duration Routes::Queueing(Priority priority, Instant now) const {
  Duration longest{};
  for (const Copies& copies : sets_) {
    Duration best = Duration::max();
    for (const std::shared_ptr<ReplicaLink>& copy : copies) {
      if (!copy->silent()) best = std::min(best, copy->Queueing(priority, now));
    }
    if (best != Duration::max()) longest = std::max(longest, best);
  }
  return longest;
}

bool Routes::Stalled() const {
  size_t unheard = 0;
  for (uint32_t shard = 0; shard < set_of_shard_.size(); ++shard) unheard += Heard(shard) ? 0 : 1;
  return unheard > unreachable_ && 2 * unheard <= set_of_shard_.size();
}

}  // namespace genpin
