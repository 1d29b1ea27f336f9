// Each of a controller's duties is a class with a `Step`, which neither waits nor starts a thread. The shell,
// controller.cc, decides when to call it, and bounds its calls to the store. `Step` and `BeginTerm` are for
// one thread, and a duty's other methods for any.
#pragma once

#include <chrono>
#include <functional>
#include <utility>
#include <vector>

#include "absl/status/status.h"
#include "base/environment.h"
#include "io/etcd/etcd.h"
#include "io/store/store.h"
#include "roles/controller/fitness.h"

namespace genpin {

// What the duties have in common. It must outlive them.
struct DutyContext {
  static constexpr std::chrono::seconds kEtcdTimeout{3};
  static constexpr std::chrono::seconds kStoreTimeout{5};  // for each model
  static constexpr std::chrono::seconds kMendingInterval{5};
  static constexpr int kSecondsBetweenWarnings = 10;

  Instant Now() const { return environment.Now(); }
  absl::Status WriteAsLeader(std::vector<Etcd::Entry> writes) const {
    return etcd.Run({.expect = {guard()}, .writes = std::move(writes)}, kEtcdTimeout).status();
  }

  Etcd& etcd;
  Store& store;
  Environment& environment;
  Fitness& fitness;
  std::function<Etcd::Entry()> guard;  // as Leadership::Guard
};

}  // namespace genpin
