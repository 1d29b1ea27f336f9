#pragma once

#include <functional>
#include <string>
#include <thread>
#include <vector>

#include "io/etcd/etcd.h"

namespace genpin {

// Follows some keys on a thread of its own. It reads them all, watches, and reads them all again
// now and then, because a watch can go quiet. What it reports is a hint: it may lag, and it goes
// back in time when etcd is wiped or restored. It logs when readings begin to fail, and why.
class EtcdMirror {
 public:
  // Called on the mirror's thread with what differs from the last call, which after the first
  // reading may be nothing. An entry without a value was deleted.
  using Listener = std::function<void(const std::vector<Etcd::Entry>& changes)>;

  // `etcd` must outlive the mirror. The destructor waits for a running call of `listener`.
  EtcdMirror(Etcd& etcd, std::vector<std::string> keys, Listener listener);

 private:
  void Follow(const std::stop_token& stop);
  void Replace(KeyValues values);
  void Apply(const std::vector<Etcd::Entry>& changes);

  Etcd& etcd_;
  const std::vector<std::string> keys_;
  const Listener listener_;
  KeyValues values_;
  std::jthread thread_;  // last, so that it stops first
};

}  // namespace genpin
