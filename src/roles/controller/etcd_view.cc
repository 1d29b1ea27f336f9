#include "roles/controller/etcd_view.h"

#include <utility>

#include "absl/strings/strip.h"
#include "rollout/record/keys.h"

namespace genpin {
namespace {

constexpr std::chrono::seconds kTimeout{2};

}  // namespace

EtcdView::EtcdView(Etcd& etcd)
    : etcd_(etcd), mirror_(etcd, {keys::kAll}, [this](const EtcdMirror::News& news) { Apply(news); }) {}

void EtcdView::Check(const std::string& key) {
  const Instant began = BootClock::now();
  // The leader's key too, so that no view from before a takeover passes, even if that write has failed.
  const absl::StatusOr<Etcd::Result> reading = etcd_.Run({.reads = {key, keys::kLeader}}, kTimeout);
  if (reading.ok()) mirror_.Check(*reading, began);
}

void EtcdView::SetAlarms(std::vector<std::string> alarms) {
  const absl::MutexLock lock(mutex_);
  state_.SetAlarms(std::move(alarms));
}

std::shared_ptr<const ClusterState> EtcdView::Last() {
  const absl::MutexLock lock(mutex_);
  return state_.Take();
}

std::shared_ptr<const ClusterState> EtcdView::Since(Instant since) {
  return mirror_.as_of() >= since ? Last() : nullptr;
}

Instant EtcdView::went_back() const {
  const absl::MutexLock lock(mutex_);
  return went_back_;
}

std::set<std::string> EtcdView::Unconfirmed() const {
  const absl::MutexLock lock(mutex_);
  return unconfirmed_;
}

void EtcdView::Apply(const EtcdMirror::News& news) {
  const absl::MutexLock lock(mutex_);
  for (const Etcd::Entry& change : news.changes) {
    state_.Apply(change);
    if (std::string_view key = change.key; absl::ConsumePrefix(&key, keys::kStatuses))
      unconfirmed_.erase(std::string(key));
  }
  if (news.went_back) {
    went_back_ = BootClock::now();
    for (const auto& [name, node] : state_.present().nodes) unconfirmed_.insert(name);
  }
}

}  // namespace genpin
