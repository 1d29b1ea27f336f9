#include "rollout/record/fleet/address_book.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <string_view>

#include "absl/container/flat_hash_set.h"
#include "io/frames/frame.h"
#include "rollout/record/fleet/upgrade.h"

namespace genpin {

void AddressBook::List(const std::vector<const pb::Member*>& members, Instant now) {
  for (auto entry = entries_.begin(); entry != entries_.end();) Lapse((entry++)->second.member, now);
  for (const pb::Member* member : members) Put(*member);
}

void AddressBook::Put(const pb::Member& member) {
  for (auto [entry, last] = At(member.address()); entry != last;)
    entry = entry->second.live ? std::next(entry) : entries_.erase(entry);
  entries_[{member.address(), member.name()}] = {.member = member, .version = ++versions_};
}

void AddressBook::Lapse(const pb::Member& member, Instant now) {
  const auto found = entries_.find({member.address(), member.name()});
  if (found == entries_.end() || !std::exchange(found->second.live, false)) return;
  Entry& entry = found->second;
  entry.heard = now;
  entry.took_leave = entry.member.draining();
  entry.member.clear_draining();  // what answers there next is another process
  entry.version = ++versions_;
  const auto [first, last] = At(member.address());
  if (std::any_of(first, last, [](const auto& other) { return other.second.live; })) entries_.erase(found);
}

bool AddressBook::Recall(const pb::Member& member, Instant now) {
  const auto [first, last] = At(member.address());
  for (auto& [place, entry] : std::ranges::subrange(first, last)) {
    entry.heard = now;
    // Or else it may have been upgraded since we heard from etcd.
    if (Speaks(entry.member, kFrameVersion) || !Speaks(member, kFrameVersion)) return false;
  }
  entries_.erase(first, last);
  entries_[{member.address(), member.name()}] = {
      .member = member, .live = false, .heard = now, .version = ++versions_};
  return true;
}

bool AddressBook::Forget(Instant now) {
  std::set<std::string_view> live;
  absl::flat_hash_set<std::pair<uint32_t, uint32_t>> owned;  // a count of shards, and one of them
  for (const Entry& entry : std::views::values(entries_)) {
    if (!entry.live) continue;
    live.insert(entry.member.name());
    for (const pb::Assignment::Layout& layout : entry.member.assignment().layouts()) {
      for (const uint32_t shard : layout.shards()) owned.emplace(layout.shard_count(), shard);
    }
  }
  const auto others_own = [&](const pb::Assignment::Layout& layout) {
    return std::ranges::all_of(layout.shards(), [&](uint32_t shard) {
      return owned.contains(std::pair(layout.shard_count(), shard));
    });
  };
  return std::erase_if(entries_, [&](const Entries::value_type& one) {
           const pb::Member& member = one.second.member;
           const auto& layouts = member.assignment().layouts();
           const bool spent = live.contains(member.name()) || (member.has_assignment() && layouts.empty()) ||
                              (one.second.took_leave && std::ranges::all_of(layouts, others_own));
           return !one.second.live && now - one.second.heard >= (spent ? kKeptBrieflyFor : kKeptFor);
         }) > 0;
}

std::pair<AddressBook::Entries::iterator, AddressBook::Entries::iterator> AddressBook::At(
    const std::string& address) {
  return {entries_.lower_bound({address, ""}), entries_.lower_bound({address + '\0', ""})};
}

}  // namespace genpin
