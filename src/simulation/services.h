// An etcd that takes any keys, and a store, behind a network that delays, loses and repeats. The simulations
// of the item log and of several models run on them.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "io/etcd/etcd.h"
#include "simulation/scheduler.h"
#include "testing/memory_store.h"

namespace genpin::simulation {

enum class ServiceBug : uint8_t { kNone, kStoreOverwrites, kNoGate };

class Services {
 public:
  static constexpr Duration kLongestDelay = std::chrono::seconds(4);

  Services(uint64_t seed, ServiceBug planted, std::string* trace) : bug(planted), scheduler(seed, trace) {}

  std::unique_ptr<Etcd> ConnectEtcd(Process& process);
  std::unique_ptr<Store> ConnectStore(Process& process);
  // Returns whether a reply came. If not, `effect` may have run or may run yet.
  bool Send(Process& caller, const std::function<void()>& effect);
  Etcd::Result Execute(const Etcd::Transaction& transaction);
  // To any earlier revision, or to nothing.
  void RestoreEtcd();

  const ServiceBug bug;
  Scheduler scheduler;
  MemoryStore store{absl::UnixEpoch};
  double fault_chance = 0;  // of each kind, for each call

 private:
  void Apply(const std::vector<Etcd::Entry>& writes);

  KeyValues keys_;
  std::vector<std::vector<Etcd::Entry>> revisions_;  // the writes of each
};

}  // namespace genpin::simulation
