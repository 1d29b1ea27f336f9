#include "io/etcd/etcd_mirror.h"

#include "absl/log/log.h"
#include "absl/strings/str_join.h"
#include "base/pause.h"
#include "base/random_delay.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;

constexpr Duration kReadTimeout = 3s;
constexpr Duration kRetryPause = 200ms;
constexpr Duration kRereadInterval = 20s;

}  // namespace

EtcdMirror::EtcdMirror(Etcd& etcd, std::vector<std::string> keys, Listener listener)
    : etcd_(etcd),
      keys_(std::move(keys)),
      listener_(std::move(listener)),
      thread_([this](const std::stop_token& stop) { Follow(stop); }) {}

void EtcdMirror::Follow(const std::stop_token& stop) {
  bool failing = false;
  do {
    absl::StatusOr<Etcd::Result> reading = etcd_.Run({.reads = keys_}, kReadTimeout);
    if (std::exchange(failing, !reading.ok()) == reading.ok()) {
      LOG_IF(WARNING, failing) << "cannot follow " << absl::StrJoin(keys_, ", ") << ": "
                               << reading.status().message();
      LOG_IF(INFO, !failing) << "following " << absl::StrJoin(keys_, ", ") << " again";
    }
    if (failing) continue;
    Replace(std::move(reading->values));
    etcd_.Watch(keys_, reading->revision, RandomDelay(kRereadInterval, 2 * kRereadInterval), stop,
                [this](const std::vector<Etcd::Entry>& changes) { Apply(changes); });
  } while (Pause(stop, RandomDelay(kRetryPause, 2 * kRetryPause)));
}

void EtcdMirror::Replace(KeyValues values) {
  std::vector<Etcd::Entry> changes;
  for (const auto& [key, value] : values_) {
    if (!values.contains(key)) changes.push_back({.key = key});
  }
  for (const auto& [key, value] : values) {
    const auto known = values_.find(key);
    if (known == values_.end() || known->second != value) changes.push_back({key, value});
  }
  values_ = std::move(values);
  listener_(changes);
}

void EtcdMirror::Apply(const std::vector<Etcd::Entry>& changes) {
  for (const Etcd::Entry& change : changes) {
    if (change.value) {
      values_[change.key] = *change.value;
    } else {
      values_.erase(change.key);
    }
  }
  listener_(changes);
}

}  // namespace genpin
