#include "roles/node/loading/right_of_way.h"

#include <algorithm>

namespace genpin {
namespace {

constexpr std::chrono::seconds kFirstPatience{4};

}  // namespace

// A later generation may be the cure for one that is too large. So nothing gives way to one that would not
// fit even so, nor twice in vain. If it had its memory and failed otherwise, it waits twice as long each
// time.
RightOfWay::Yield RightOfWay::Next(std::vector<Demand> demands, uint64_t held, uint64_t room, Instant now) {
  std::ranges::sort(demands, {}, &Demand::rank);
  std::erase_if(last_times_, [&](const auto& last) {
    return std::ranges::none_of(
        demands, [&](const Demand& one) { return one.rank.id == last.first && one.lacking > 0; });
  });
  std::map<uint64_t, Instant> noticed = std::exchange(noticed_, {});
  uint64_t so_far = 0;
  for (const Demand& demand : demands) {
    so_far += demand.bytes;
    LastTime& last = last_times_[demand.rank.id];
    last.helped |= !demand.short_of_memory;
    const bool is_floor = demand.rank.kind == Rank::kFloor;
    if (!demand.short_of_memory || (is_floor ? demand.bytes : so_far) > room) continue;

    Yield yield{.to = demand.rank.id, .now = true};
    Shortage shortage(demand.lacking, held);
    for (const Demand& later : demands) {
      const bool may_go = !later.rank.serves() || (gateway_ && is_floor && later.rank.kind == Rank::kCanary);
      if (later.rank <= demand.rank || later.resident == 0 || !may_go) continue;
      yield.ids.push_back(later.rank.id);
      shortage.second -= later.held;
    }
    if (yield.ids.empty()) continue;
    const bool again = last.shortage == shortage;
    if (again) {
      last.again_at = std::min(last.again_at, now + last.patience);
      if (!last.helped || now < last.again_at) continue;
    }
    // Requests wait for what serves.
    if (!demand.rank.serves()) {
      for (const uint64_t id : yield.ids) {
        noticed_[id] = noticed.try_emplace(id, now).first->second;
        yield.now &= now - noticed_[id] >= kNotice;
      }
    }
    if (yield.now) last = {.shortage = shortage, .patience = again ? 2 * last.patience : kFirstPatience};
    return yield;
  }
  return {};
}

}  // namespace genpin
