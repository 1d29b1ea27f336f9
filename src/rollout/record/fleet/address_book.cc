#include "rollout/record/fleet/address_book.h"

#include <ranges>
#include <set>
#include <string_view>

#include "io/frames/frame.h"
#include "rollout/record/fleet/upgrade.h"

namespace genpin {

void AddressBook::List(const std::vector<const pb::Member*>& members, Instant now) {
  for (Entry& entry : std::views::values(entries_)) {
    if (std::exchange(entry.live, false)) entry.heard = now;
    entry.member.clear_draining();  // what answers there next is another process
  }
  for (const pb::Member* member : members) {
    const auto [first, last] = At(member->address());
    entries_.erase(first, last);
  }
  for (const pb::Member* member : members) entries_[{member->address(), member->name()}] = {*member};
}

bool AddressBook::Recall(const pb::Member& member, Instant now) {
  const auto [first, last] = At(member.address());
  for (auto& [place, entry] : std::ranges::subrange(first, last)) {
    entry.heard = now;
    // Or else it may have been upgraded since we heard from etcd.
    if (Speaks(entry.member, kFrameVersion) || !Speaks(member, kFrameVersion)) return false;
  }
  entries_.erase(first, last);
  entries_[{member.address(), member.name()}] = {member, /*live=*/false, now};
  return true;
}

bool AddressBook::Forget(Instant now) {
  std::set<std::string_view> live;
  for (const Entry& entry : std::views::values(entries_)) {
    if (entry.live) live.insert(entry.member.name());
  }
  return std::erase_if(entries_, [&](const Entries::value_type& one) {
           const pb::Member& member = one.second.member;
           const bool spent = live.contains(member.name()) ||
                              (member.has_assignment() && member.assignment().layouts().empty());
           return !one.second.live && now - one.second.heard >= (spent ? kKeptBrieflyFor : kKeptFor);
         }) > 0;
}

std::pair<AddressBook::Entries::iterator, AddressBook::Entries::iterator> AddressBook::At(
    const std::string& address) {
  return {entries_.lower_bound({address, ""}), entries_.lower_bound({address + '\0', ""})};
}

}  // namespace genpin
