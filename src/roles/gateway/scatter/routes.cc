#include "roles/gateway/scatter/routes.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numbers>
#include <optional>
#include <ranges>
#include <set>

#include "absl/algorithm/container.h"
#include "absl/container/inlined_vector.h"
#include "absl/functional/function_ref.h"
#include "roles/gateway/scatter/division.h"

namespace genpin {
namespace {

// A multiple of the usual latency.
constexpr double kTooSlow = 2;
// Its multiples lie evenly between 0 and 1, however many are taken.
constexpr double kStride = std::numbers::phi - 1;

using Numbers = absl::InlinedVector<size_t, 16>;
using Accounts = absl::InlinedVector<PeerShare*, 16>;
using Readers = absl::InlinedVector<Reader, 4>;

Numbers FitCopies(const Routes::Copies& copies, std::span<const ReplicaLink* const> tried,
                  absl::FunctionRef<Duration(ReplicaLink&)> arrears_of) {
  Numbers heard;
  Numbers silent;
  absl::InlinedVector<Duration, 16> arrears;
  for (size_t copy = 0; copy < copies.size(); ++copy) {
    if (absl::c_linear_search(tried, copies[copy].get())) continue;
    if (copies[copy]->silent()) {
      silent = {copy};
    } else {
      heard.push_back(copy);
      arrears.push_back(arrears_of(*copies[copy]));
    }
  }
  Numbers fit = NotMostBehind(arrears);
  for (size_t& number : fit) number = heard[number];
  return fit.empty() ? silent : fit;
}

Accounts AccountsOf(const Routes::Copies& copies, const auto& numbers) {
  Accounts accounts;
  for (const size_t copy : numbers) accounts.push_back(&copies[copy]->account());
  return accounts;
}

// Only the next in turn is fit.
Readers TakingTurns(const Routes::Copies& copies, std::span<const ReplicaLink* const> tried, Instant now) {
  const Numbers fit = FitCopies(copies, tried, [&](ReplicaLink& copy) { return copy.Arrears(now); });
  if (fit.empty()) return {};
  Readers readers(copies.size(), {.fit = false});
  readers[fit[PeerShare::Next(AccountsOf(copies, fit), now)]].fit = true;
  return readers;
}

Readers Dividing(const Routes::Copies& copies, uint32_t shards, bool pooled,
                 std::span<const ReplicaLink* const> tried, Instant now) {
  // A stretch can shrink by a shard at a time. But where copies stand by, a slow one can only give up all.
  const bool gradual = shards >= copies.size();
  const Numbers fit = FitCopies(copies, tried, [&](ReplicaLink& copy) {
    const bool slow = !gradual && copy.account().Slowness(now) > kTooSlow;
    return std::max(copy.ArrearsAsReader(now, pooled), Duration(slow ? 1 : 0));
  });
  if (fit.empty()) return {};
  Readers readers;
  if (gradual) {
    const Accounts all = AccountsOf(copies, std::views::iota(size_t{0}, copies.size()));
    for (const double share : PeerShare::Shares(all, now)) readers.push_back({share, false});
  } else {
    for (const auto& copy : copies) readers.push_back({std::max<double>(1, copy->entry().cores), false});
  }
  for (const size_t copy : fit) readers[copy].fit = true;
  return readers;
}

bool OnOneHost(const ReplicaLink& a, const ReplicaLink& b) {
  return !a.entry().host.empty() && a.entry().host == b.entry().host;
}

}  // namespace

Routes::Routes(const std::vector<Copies>& by_shard) {
  std::map<Copies, uint32_t> numbers;
  std::set<std::shared_ptr<ReplicaLink>> links;
  for (const Copies& copies : by_shard) {
    const auto [set, is_new] = numbers.try_emplace(copies, sets_.size());
    if (is_new) sets_.push_back({copies}), links.insert(copies.begin(), copies.end());
    set_of_shard_.push_back(set->second);
    rank_in_set_.push_back(sets_[set->second].shards++);
    unreachable_ += copies.empty() ? 1 : 0;
  }
  if (!links.empty()) {
    const ReplicaLink& first = **links.begin();
    const auto in_its_pool = [&](const auto& link) {
      return OnOneHost(*link, first) && link->pool() == first.pool();
    };
    if (std::ranges::all_of(links, in_its_pool)) pooled_cores_ = first.pool().cores;
  }
  const bool readers_fill_pool = pooled() && CoresOfReaders() >= 0.95 * pooled_cores_;
  for (Set& set : sets_) {
    const auto beside_first = [&](const auto& copy) { return OnOneHost(*copy, *set.copies.front()); };
    // With fewer shards than copies, some would stand by, and their cores be lost.
    set.divided = set.copies.size() > 1 && std::ranges::all_of(set.copies, beside_first) &&
                  (readers_fill_pool || set.shards >= set.copies.size());
    width_ += set.divided ? std::min<size_t>(set.shards, set.copies.size()) : 1;
  }
  width_ = std::min(width_, links.size());
}

double Routes::CoresOfReaders() const {
  std::set<const ReplicaLink*> counted;
  double busy = 0;
  for (const Set& set : sets_) {
    const auto copies = static_cast<double>(set.copies.size());
    for (const auto& copy : set.copies) {
      // The readers that have the most shards set the pace.
      if (counted.insert(copy.get()).second)
        busy += copy->entry().cores * set.shards / copies / std::ceil(set.shards / copies);
    }
  }
  return busy;
}

std::vector<Routes::Share> Routes::Divide(std::span<const uint32_t> shards,
                                          std::span<const ReplicaLink* const> tried, Instant now) const {
  std::vector<Share> shares;
  std::vector<std::optional<Readers>> readers_of_set(sets_.size());
  turn_ = std::fmod(turn_ + kStride, 1);
  for (const uint32_t shard : shards) {
    const uint32_t number = set_of_shard_[shard];
    const Set& set = sets_[number];
    std::optional<Readers>& readers = readers_of_set[number];
    if (!readers)
      readers = set.divided ? Dividing(set.copies, set.shards, pooled(), tried, now)
                            : TakingTurns(set.copies, tried, now);
    // On cores of their own, two readers take turns at the shard between them, to be equally busy.
    const double offset = pooled() ? std::fmod((number + 1) * kStride, 1) : turn_;
    const std::shared_ptr<ReplicaLink> none;
    const std::shared_ptr<ReplicaLink>& link =
        readers->empty() ? none : set.copies[ReaderAt(*readers, (rank_in_set_[shard] + offset) / set.shards)];
    const auto share = std::ranges::find(shares.rbegin(), shares.rend(), link, &Share::link);
    (share == shares.rend() ? shares.emplace_back(link) : *share).shards.push_back(shard);
  }
  return shares;
}

bool Routes::Heard(uint32_t shard) const {
  return !std::ranges::all_of(CopiesOf(shard), &ReplicaLink::silent);
}

Duration Routes::Queueing(Priority priority, Instant now) const {
  Duration longest{};
  Duration sum{};
  for (const Set& set : sets_) {
    // One that stands by has no queue, whatever the load.
    std::pair best(true, Duration::max());
    for (const std::shared_ptr<ReplicaLink>& copy : set.copies) {
      if (!copy->silent())
        best = std::min(best, {set.divided && !copy->in_use(), copy->Queueing(priority, now)});
    }
    if (best.second == Duration::max()) continue;
    longest = std::max(longest, best.second);
    sum += best.second;
  }
  return pooled() ? sum / std::ssize(sets_) : longest;
}

bool Routes::Stalled() const {
  size_t unheard = 0;
  for (uint32_t shard = 0; shard < set_of_shard_.size(); ++shard) unheard += Heard(shard) ? 0 : 1;
  return unheard > unreachable_ && 2 * unheard <= set_of_shard_.size();
}

}  // namespace genpin
