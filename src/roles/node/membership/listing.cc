#include "roles/node/membership/listing.h"

#include <algorithm>

namespace genpin {

std::string ListingOf(const pb::NodeStatus& status, const std::string& listed) {
  pb::Member member = status.member();
  member.clear_ready();
  const uint64_t floor = status.floor().id();
  if (floor == 0) return member.SerializeAsString();
  pb::Member::Ready& ready = *member.add_ready();
  const auto found = std::ranges::find(status.member().ready(), floor, &pb::Member::Ready::generation);
  if (found != status.member().ready().end()) ready = *found;

  if (pb::Member old; old.ParseFromString(listed) && old.ready_size() == 1) {
    ready.set_generation(std::min(floor, old.ready(0).generation()));
    if (member.SerializeAsString() == listed) return listed;
  }
  ready.set_generation(floor);
  return member.SerializeAsString();
}

}  // namespace genpin
