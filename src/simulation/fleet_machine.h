// A replica as placement sees it: it follows its plan, loads within its memory, and reports.
#pragma once

#include <climits>
#include <cstdint>
#include <map>
#include <optional>
#include <random>
#include <string>
#include <utility>
#include <vector>

#include "roles/controller/placement/records.h"
#include "roles/node/loading/right_of_way.h"
#include "rollout/record/cluster_state.h"

namespace genpin::simulation {

// Of one generation, whatever its shard count, unless the story says otherwise.
inline constexpr uint64_t kCatalogBytes = 2400;
using CatalogSizes = std::map<std::string, uint64_t>;  // by manifest

enum class Trouble : uint8_t { kNone, kDead, kUnreachable, kFullDisk, kFlapping };

// Times are whole seconds.
class FleetMachine {
 public:
  using Key = std::pair<uint64_t, uint32_t>;  // a generation and a shard

  // `sizes` must outlive it. Unless it `gives_way` as a keeper does, only a plan frees its memory.
  FleetMachine(pb::Member member, uint64_t memory, const CatalogSizes& sizes, bool gives_way)
      : member_(std::move(member)), memory_(memory), sizes_(sizes), gives_way_(gives_way) {}

  // kNone cures it. Only kUnreachable leaves the process running.
  void Suffer(Trouble trouble, int now);
  // Ends kUnreachable, with no restart.
  void ComeIntoReach() { trouble_ = Trouble::kNone; }
  // It leaves etcd at once, and starts again at `until`.
  void StopInGoodOrder(int until);
  // Each copy is then ready after just so long, and not at random.
  void LoadIn(int seconds) { load_seconds_ = seconds; }
  void WipeDisk() { member_.clear_assignment(); }
  // One second. Returns the copies that gateways could use, and that it has dropped.
  std::vector<Key> Step(const Records& records, const Plans& plans, int now, std::mt19937_64& random);

  const pb::Member& member() const { return member_; }
  Trouble trouble() const { return trouble_; }
  bool running() const { return running_; }
  bool stopped_in_good_order() const { return stopped_ && !running_; }
  // Whether gateways have reached this process. They look at such a one only now and then.
  bool was_reached() const { return last_reachable_ >= started_; }
  bool reachable() const { return running_ && trouble_ != Trouble::kUnreachable; }
  int out_of_reach_for(int now) const { return now - last_reachable_; }
  pb::NodeStatus Status(const Records& records) const;
  bool LackedMemory(int since) const { return last_short_ >= since; }
  // Whether it has loaded the copy and not dropped it, and was in reach at `since` or later.
  bool Usable(uint64_t generation, uint32_t shard, int since) const;

 private:
  struct Copy {
    pb::GenerationRef generation;
    uint64_t bytes = 0;
    int wanted_since = 0;
    std::optional<int> ready_since;
    bool due = true;  // for an attempt
    bool sized = false;
    std::string problem;
    Rank rank;
  };

  void FollowPlan(const Records& records, const Plans& plans);
  // Moves the copies that are still wanted out of `before`, and adds those that are newly so.
  void FollowRecord(const pb::Record& record, int now, std::map<Key, Copy>& before);
  // Moves the copies that are unloaded to `gone`.
  void GiveWay(int now, std::map<Key, Copy>& gone);
  uint64_t UsedMemory() const;
  void LoadSome(int now, std::mt19937_64& random);

  pb::Member member_;
  const uint64_t memory_;
  const CatalogSizes& sizes_;
  const bool gives_way_;
  Trouble trouble_ = Trouble::kNone;
  bool running_ = false;
  bool stopped_ = false;
  int started_ = 0;
  int switch_at_ = 0;  // between running and not
  std::optional<int> load_seconds_;
  int last_reachable_ = 0;
  int last_short_ = INT_MIN;
  std::vector<uint64_t> cramped_for_;
  std::optional<RightOfWay> right_of_way_;
  std::vector<uint64_t> withheld_;
  std::map<Key, Copy> copies_;
  std::map<Key, int> last_usable_;
};

}  // namespace genpin::simulation
