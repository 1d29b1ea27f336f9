// A replica as placement sees it: it follows its plan, loads within its memory, and reports.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <random>
#include <string>
#include <utility>
#include <vector>

#include "rollout/record/cluster_state.h"

namespace genpin::simulation {

// Of one generation, whatever its shard count.
inline constexpr uint64_t kCatalogBytes = 2400;

enum class Trouble : uint8_t { kNone, kDead, kUnreachable, kFullDisk, kFlapping };

// Times are whole seconds.
class FleetMachine {
 public:
  FleetMachine(pb::Member member, uint64_t memory) : member_(std::move(member)), memory_(memory) {}

  // kNone cures it. Only kUnreachable leaves the process running.
  void Suffer(Trouble trouble, int now);
  // Ends kUnreachable, with no restart.
  void ComeIntoReach() { trouble_ = Trouble::kNone; }
  // It leaves etcd at once, and starts again at `until`.
  void StopInGoodOrder(int until);
  // Each copy is then ready after just so long, and not at random.
  void LoadIn(int seconds) { load_seconds_ = seconds; }
  void WipeDisk() { member_.clear_assignment(); }
  // One second. Returns the shards of the floor that it had been serving, and dropped on the plan's word.
  std::vector<uint32_t> Step(const pb::Record& record, const Plans& plans, int now, std::mt19937_64& random);

  const pb::Member& member() const { return member_; }
  Trouble trouble() const { return trouble_; }
  bool running() const { return running_; }
  bool stopped_in_good_order() const { return stopped_ && !running_; }
  // Whether gateways have reached this process. They look at such a one only now and then.
  bool was_reached() const { return last_reachable_ >= started_; }
  bool reachable() const { return running_ && trouble_ != Trouble::kUnreachable; }
  int out_of_reach_for(int now) const { return now - last_reachable_; }
  pb::NodeStatus Status(const pb::Record& record) const;
  // Whether it has loaded the copy and not dropped it, and was in reach at `since` or later.
  bool Usable(uint64_t generation, uint32_t shard, int since) const;

 private:
  using Key = std::pair<uint64_t, uint32_t>;
  struct Copy {
    pb::GenerationRef generation;
    uint64_t bytes = 0;
    int wanted_since = 0;
    std::optional<int> ready_since;
    bool due = true;  // for an attempt
    bool sized = false;
    std::string problem;
  };

  void LoadSome(int now, std::mt19937_64& random);

  pb::Member member_;
  const uint64_t memory_;
  Trouble trouble_ = Trouble::kNone;
  bool running_ = false;
  bool stopped_ = false;
  int started_ = 0;
  int switch_at_ = 0;  // between running and not
  std::optional<int> load_seconds_;
  int last_reachable_ = 0;
  uint64_t cramped_for_ = 0;
  std::map<Key, Copy> copies_;
  std::map<Key, int> last_usable_;
};

}  // namespace genpin::simulation
