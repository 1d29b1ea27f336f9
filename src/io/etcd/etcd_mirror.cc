#include "io/etcd/etcd_mirror.h"

#include <algorithm>
#include <utility>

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
// Or so long for each key, so that a fleet's readings do not grow with its square. Those who follow many keys
// find a quiet watch through Check.
constexpr Duration kRereadForKey = 500ms;
// A watch that lags by this much counts as quiet.
constexpr Duration kWatchPatience = 1s;

}  // namespace

EtcdMirror::EtcdMirror(Etcd& etcd, std::vector<std::string> keys, Listener listener)
    : etcd_(etcd),
      keys_(std::move(keys)),
      listener_(std::move(listener)),
      thread_([this](const std::stop_token& stop) { Follow(stop); }) {}

void EtcdMirror::Check(const Etcd::Result& reading, Instant began) {
  const absl::MutexLock lock(mutex_);
  const bool went_back = reading.revision < reached_.revision && reached_.at < began;
  if (went_back || (awaited_ && began - awaited_->at >= kWatchPatience)) {
    watch_.request_stop();
  } else if (reading.last_write <= reached_.revision && as_of_ != Instant::min()) {
    as_of_ = std::max(as_of_, began);
  } else if (!awaited_) {
    awaited_ = {reading.last_write, began};
  }
}

Instant EtcdMirror::as_of() const {
  const absl::MutexLock lock(mutex_);
  return as_of_;
}

void EtcdMirror::Follow(const std::stop_token& stop) {
  bool failing = false;
  do {
    const Instant began = BootClock::now();
    absl::StatusOr<Etcd::Result> reading = etcd_.Run({.reads = keys_}, kReadTimeout);
    if (std::exchange(failing, !reading.ok()) == reading.ok()) {
      LOG_IF(WARNING, failing) << "cannot follow " << absl::StrJoin(keys_, ", ") << ": "
                               << reading.status().message();
      LOG_IF(INFO, !failing) << "following " << absl::StrJoin(keys_, ", ") << " again";
    }
    if (failing) continue;
    const int64_t revision = reading->revision;
    Replace(*std::move(reading), began);
    std::stop_source watch;
    const std::stop_callback on_stop(stop, [&watch] { watch.request_stop(); });
    {
      const absl::MutexLock lock(mutex_);
      watch_ = watch;
    }
    const Duration interval = std::max(kRereadInterval, kRereadForKey * std::ssize(values_));
    etcd_.Watch(keys_, revision, RandomDelay(interval, 2 * interval), watch.get_token(),
                [this](std::vector<Etcd::Entry> changes) { Apply(std::move(changes)); });
  } while (Pause(stop, RandomDelay(kRetryPause, 2 * kRetryPause)));
}

void EtcdMirror::Replace(Etcd::Result reading, Instant began) {
  News news;
  for (const auto& [key, value] : values_) {
    if (!reading.values.contains(key)) news.changes.push_back({.key = key});
  }
  for (const auto& [key, value] : reading.values) {
    const auto known = values_.find(key);
    if (known == values_.end() || known->second != value) news.changes.push_back({key, value});
  }
  values_ = std::move(reading.values);
  {
    const absl::MutexLock lock(mutex_);
    news.went_back = reading.revision < reached_.revision;
  }
  listener_(news);
  const absl::MutexLock lock(mutex_);
  reached_ = {reading.revision, BootClock::now()};
  as_of_ = began;
  awaited_.reset();
}

void EtcdMirror::Apply(std::vector<Etcd::Entry> changes) {
  int64_t revision = 0;
  for (const Etcd::Entry& change : changes) {
    revision = std::max(revision, change.revision);
    if (change.value) {
      values_[change.key] = *change.value;
    } else {
      values_.erase(change.key);
    }
  }
  listener_({std::move(changes)});
  const absl::MutexLock lock(mutex_);
  if (revision > reached_.revision) reached_ = {revision, BootClock::now()};
  if (awaited_ && awaited_->revision <= revision) as_of_ = std::max(as_of_, std::exchange(awaited_, {})->at);
}

}  // namespace genpin
