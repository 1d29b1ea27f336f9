// What the simulated processes share: etcd, the store, and the network in between.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "rollout/record/cluster_state.h"
#include "simulation/checker.h"
#include "simulation/scheduler.h"
#include "simulation/takedown_rules.h"
#include "simulation/traits.h"
#include "testing/memory_store.h"

namespace genpin::simulation {

// Chances for each call. Each run draws its own, and many are zero, because a run with every kind of
// fault at once gets too little done to meet the rare cases.
struct Weather {
  double delay = 0;
  double loss = 0;
  double repeat = 0;  // a client's retry after a lost reply
  double stale_read = 0;
  double pause = 0;
  double crash = 0;
  double held_up = 0;  // a takedown command's request may arrive long after the command has ended
};

enum class Service : uint8_t { kEtcd, kStore };

class World {
 public:
  World(uint64_t seed, Bug planted, std::string* trace);
  ~World() { scheduler.Shutdown(); }

  // Any two clocks' rates differ by at most 10%, and often by just that.
  std::shared_ptr<Process> NewProcess(std::string name);

  // Runs `effect` at the service, unless the request is lost. After an error, it may have run or may
  // run yet, so it must own what it uses.
  template <typename Result>
  Result Call(Process& caller, Service service, Duration timeout, std::function<Result()> effect) {
    const auto result = std::make_shared<Result>(absl::UnavailableError("no reply"));
    if (!Send(caller, service, timeout, [result, effect] { *result = effect(); })) {
      return absl::UnavailableError("no reply");
    }
    return std::move(*result);
  }
  Duration Latency();

  // etcd's side. Only the record, the takedowns' queue and the statuses matter to safety.
  const std::optional<std::string>& record() const { return records_.back(); }
  const std::optional<std::string>& PerhapsStaleRecord();
  void WriteRecord(const std::string& value, const Process& writer);
  const KeyValues& queue() const { return queues_.back().keys; }
  // After WriteRecord, if one transaction does both.
  void WriteQueue(KeyValues keys, bool with_record);
  int64_t revision() const { return std::ssize(records_) + std::ssize(queues_); }
  void WriteStatus(const pb::NodeStatus& status);
  const LiveNodes& Statuses();
  // Goes back to an earlier record of the present timeline.
  void RestoreEtcd();
  void WipeEtcd();

  // The files of the newest floor, and of a staged generation that may yet serve, are in the store.
  void CheckStore();

  Flaw FlawOf(const std::string& manifest) const;
  pb::Traffic Peak() const;

  const Bug bug;
  Scheduler scheduler;
  Checker checker{scheduler};
  TakedownRules takedown_rules{scheduler, checker};
  MemoryStore store{[this] { return absl::UnixEpoch() + absl::FromChrono(scheduler.now() - Instant()); }};
  std::deque<MemoryStore> copies;  // of the store at earlier times, which some commands are given
  Weather weather;
  bool calm = false;                  // no more faults begin
  int retries = 0;                    // of a publish whose call was lost
  double flaw_chance = 0;             // of a publish
  std::map<std::string, Flaw> flaws;  // by manifest
  double canary_chance = 0;           // of a publish
  double rate = 0;                    // at each gateway
  pb::TrafficPeaks peaks;
  // By name, so that a restart cures neither.
  std::set<std::string> broken_disks;
  std::set<std::string> slow_links;
  // The gateways that are down because of a trial, and the generation that they tried.
  std::map<std::string, uint64_t> crashed_by;
  Instant etcd_away_until;
  Instant store_away_until;
  // Called when a generation first becomes the floor or a canary, with the record in which it was staged.
  std::function<void(const pb::Record& before, const Process& writer)> on_commit;
  // Called when the record's fence rises.
  std::function<void()> on_fence = [] {};

 private:
  // False for a generation that was staged through a copy of the store.
  bool StoreHasStaged(const pb::Record& record);
  // Returns whether a reply came.
  bool Send(Process& caller, Service service, Duration timeout, const std::function<void()>& effect);
  bool Reaches(const Process& caller, Service service) const;
  void PerhapsInterrupt(Process& process);

  std::vector<std::shared_ptr<Process>> processes_;  // kept, so that no address is used twice
  std::vector<std::optional<std::string>> records_{std::nullopt};
  struct Queue {
    size_t records = 0;  // how many there were when it was written
    bool with_record = true;
    KeyValues keys;
  };
  std::vector<Queue> queues_{1};
  LiveNodes statuses_;
  std::map<std::string, Instant> leases_;
};

// A process's own connections.
std::shared_ptr<Etcd> ConnectEtcd(World& world, Process& process);
// To `copy` in place of the cluster's store, if it is given.
std::shared_ptr<Store> ConnectStore(World& world, Process& process, MemoryStore* copy = nullptr);

}  // namespace genpin::simulation
