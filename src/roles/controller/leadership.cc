#include "roles/controller/leadership.h"

#include <utility>

#include "absl/log/log.h"
#include "base/environment.h"
#include "rollout/record/keys.h"

namespace genpin {
namespace {

// A standby takes over about this long after the leader stops.
constexpr std::chrono::seconds kLease{4};
constexpr std::chrono::seconds kTimeout{2};

std::string WithNonce(std::string_view name) {
  return absl::StrCat(name, "#", absl::Hex(RealEnvironment().Random()));
}

}  // namespace

Leadership::Leadership(Etcd& etcd, std::string name)
    : etcd_(etcd), name_(std::move(name)), report_key_(keys::kControllers + WithNonce(name_)) {}

void Leadership::Resign() {
  SetLeading(false);
  if (lease_ != 0) etcd_.RevokeLease(lease_.exchange(0), kTimeout).IgnoreError();
}

void Leadership::Renew(bool willing) { SetLeading(Campaign(willing)); }

bool Leadership::Campaign(bool willing) {
  if (lease_ != 0 && absl::IsNotFound(etcd_.KeepAlive(lease_, kTimeout))) lease_ = 0;
  if (lease_ == 0) {
    SetLeading(false);
    identity_ = WithNonce(name_);
    lease_ = etcd_.GrantLease(kLease, kTimeout).value_or(0);
  }
  if (lease_ == 0) return false;
  Etcd::Transaction transaction{.expect = {{keys::kLeader}}, .reads = {keys::kLeader}};
  if (willing) transaction.writes.push_back({keys::kLeader, identity_, lease_});
  const absl::StatusOr<Etcd::Result> result = etcd_.Run(transaction, kTimeout);
  return result.ok() && result->Find(keys::kLeader) == identity_;
}

absl::Status Leadership::Report(const pb::ControllerReport& report) {
  const int64_t lease = lease_;
  if (lease == 0) return absl::UnavailableError("no lease");
  return etcd_.Run({.writes = {{report_key_, report.SerializeAsString(), lease}}}, kTimeout).status();
}

void Leadership::SetLeading(bool leading) {
  const absl::MutexLock lock(mutex_);
  if (leading == (term_ != nullptr)) return;
  LOG(INFO) << (leading ? "leading" : "standing by");
  term_ = leading ? std::make_shared<Term>(Etcd::Entry{keys::kLeader, identity_}, BootClock::now()) : nullptr;
}

std::shared_ptr<const Leadership::Term> Leadership::term() const {
  const absl::MutexLock lock(mutex_);
  return term_;
}

Etcd::Entry Leadership::Guard() const {
  const std::shared_ptr<const Term> present = term();
  return present != nullptr ? present->guard : Etcd::Entry{keys::kLeader, "nobody"};
}

}  // namespace genpin
