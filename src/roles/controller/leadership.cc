#include "roles/controller/leadership.h"

#include <utility>

#include "base/environment.h"
#include "rollout/record/keys.h"

namespace genpin {
namespace {

// A standby takes over about this long after the leader stops.
constexpr std::chrono::seconds kLease{4};
constexpr std::chrono::seconds kTimeout{2};

}  // namespace

Leadership::Leadership(Etcd& etcd, const std::string& name)
    : etcd_(etcd), identity_(absl::StrCat(name, "#", absl::Hex(RealEnvironment().Random()))) {}

void Leadership::Resign() {
  if (lease_ != 0) etcd_.RevokeLease(std::exchange(lease_, 0), kTimeout).IgnoreError();
}

bool Leadership::Renew() {
  if (lease_ != 0 && absl::IsNotFound(etcd_.KeepAlive(lease_, kTimeout))) lease_ = 0;
  if (lease_ == 0) lease_ = etcd_.GrantLease(kLease, kTimeout).value_or(0);
  if (lease_ == 0) return false;
  const absl::StatusOr<Etcd::Result> result = etcd_.Run(
      {.expect = {{keys::kLeader}}, .writes = {{keys::kLeader, identity_, lease_}}, .reads = {keys::kLeader}},
      kTimeout);
  return result.ok() && result->Find(keys::kLeader) == identity_;
}

Etcd::Entry Leadership::Guard() const { return {keys::kLeader, identity_}; }

}  // namespace genpin
