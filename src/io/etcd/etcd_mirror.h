#pragma once

#include <functional>
#include <optional>
#include <stop_token>
#include <string>
#include <thread>
#include <vector>

#include "absl/synchronization/mutex.h"
#include "io/etcd/etcd.h"

namespace genpin {

// Follows some keys on a thread of its own. It reads them all, watches, and reads them all again
// now and then, because a watch can go quiet. What it reports may lag, and it goes back in time
// when etcd is wiped or restored. If it follows a single prefix, what it has reported is all of one
// revision. It logs when readings begin to fail, and why.
class EtcdMirror {
 public:
  struct News {
    std::vector<Etcd::Entry> changes;  // one without a value is a deletion
    bool went_back = false;            // etcd is at a lower revision than before
  };
  // Called on the mirror's thread with what differs from the last call, which after a reading may be nothing.
  using Listener = std::function<void(const News&)>;

  // `etcd` must outlive the mirror. The destructor waits for a running call of `listener`.
  EtcdMirror(Etcd& etcd, std::vector<std::string> keys, Listener listener);

  // Takes a reading of some of the followed keys, which was asked for at `began`. If the watch has not caught
  // up with it by a later call, the mirror reads afresh. So to find a quiet watch, write a key and read it.
  void Check(const Etcd::Result& reading, Instant began);
  // When the last reading began that the listener has been brought level with.
  Instant as_of() const;

 private:
  struct Mark {
    int64_t revision = 0;
    Instant at = Instant::min();
  };

  void Follow(const std::stop_token& stop);
  void Replace(Etcd::Result reading, Instant began);
  void Apply(std::vector<Etcd::Entry> changes);

  Etcd& etcd_;
  const std::vector<std::string> keys_;
  const Listener listener_;
  KeyValues values_;

  mutable absl::Mutex mutex_;
  Mark reached_ ABSL_GUARDED_BY(mutex_);
  std::optional<Mark> awaited_ ABSL_GUARDED_BY(mutex_);
  Instant as_of_ ABSL_GUARDED_BY(mutex_) = Instant::min();
  std::stop_source watch_ ABSL_GUARDED_BY(mutex_);

  std::jthread thread_;  // last, so that it stops first
};

}  // namespace genpin
