#include "roles/node/membership/name_claim.h"

#include <boost/asio/ip/host_name.hpp>

#include "absl/strings/str_cat.h"
#include "rollout/record/keys.h"

namespace genpin {

NameClaim::NameClaim(const pb::Member& member)
    : name_(member.name()),
      place_(absl::StrCat(member.peer_address(), " on ", boost::asio::ip::host_name())) {}

void NameClaim::AddTo(Etcd::Transaction& transaction, int64_t lease) const {
  transaction.reads.push_back(keys::Name(name_));
  if (lease == 0 || !Check().ok()) return;
  transaction.expect.push_back({keys::Name(name_), holder_});
  transaction.writes.push_back({keys::Name(name_), place_, lease});
}

void NameClaim::Hear(const Etcd::Result& result) { holder_ = result.Find(keys::Name(name_)); }

absl::Status NameClaim::Check() const {
  if (holder_.value_or(place_) == place_) return absl::OkStatus();
  return absl::AlreadyExistsError(
      absl::StrCat("the name ", name_, " is in use at ", *holder_, "; give this node another --name"));
}

pb::NodeStatus NameClaim::StandAside(pb::NodeStatus status) const {
  status.mutable_member()->set_name(absl::StrCat(name_, " at ", place_));
  status.mutable_member()->set_draining(true);
  return status;
}

}  // namespace genpin
