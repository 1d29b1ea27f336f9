#include "simulation/fleet_memory.h"

#include <algorithm>
#include <array>

#include "absl/algorithm/container.h"
#include "absl/strings/str_format.h"
#include "rollout/record/canary.h"
#include "rollout/record/fleet/assignment.h"
#include "simulation/fleet_world.h"

namespace genpin::simulation {
namespace {

// In seconds.
constexpr int kStorm = 300;
constexpr int kTimeToPlace = 90;
constexpr int kTimeToHeal = 900;

constexpr std::array<uint32_t, 4> kShardCounts = {4, 6, 12, 24};

class TightFleet final : FleetWorld {
 public:
  using FleetWorld::FleetWorld;

  FleetOutcome Play() {
    Found();
    const uint32_t gap = 5 + Below(40);
    for (const int calm = second_ + kStorm; second_ < calm && outcome_.violation.empty(); Step()) {
      if (Below(gap) == 0) Below(2) == 0 ? DisturbMachines() : DisturbModel(Below(models_.size()));
    }
    Note("no more faults");
    record.clear_drained();
    Await(kTimeToPlace, [&] { return HasRoomForOneCopy() ? Unserved() : ""; });
    for (Model& model : models_) {
      model.record.clear_staged_terms();
      if (model.record.has_canary()) SteerCanary(model.record);
    }
    Stage(Below(models_.size()), /*rollback=*/Below(2) == 0);
    Await(kTimeToHeal, [&] {
      for (Model& model : models_) {
        if (Working() < sets_ * replicas() && !model.record.objections().empty())
          model.record.set_fewer_copies_accepted(true);
      }
      return Working() >= sets_ && FitsAsItIsCut() ? Unended() : "";
    });
    outcome_.could_heal = Working() >= sets_;
    while (Working() < sets_ * replicas()) Join(Below(3), memory_);
    Await(kTimeToHeal, [&] { return Unended() + Unmoved(); });
    return outcome_;
  }

 private:
  // What a model's generations are like.
  struct Shape {
    uint64_t bytes = 0;
    std::array<uint32_t, 2> shard_counts{};
  };

  void Found() {
    machines_give_way_ = true;
    for (uint32_t count = Below(4); count > 0; --count) AddModel(absl::StrCat("model", models_.size()));
    const auto any_count = [&] { return Below(2) == 0 ? record.config().shards() : kShardCounts[Below(4)]; };
    sets_ = 2 + Below(3);
    std::vector<uint64_t> shares;
    while (shapes_.size() < models_.size()) {
      shapes_.push_back({kCatalogBytes / (1 + Below(2)), {any_count(), any_count()}});
      uint64_t& share = shares.emplace_back();
      for (const uint32_t count : shapes_.back().shard_counts)
        share = std::max(share, shapes_.back().bytes / count * ((count + sets_ - 1) / sets_));
    }
    memory_ = ((WithARollout(shares) * 10 / 9) + 1) * (100 + (Below(2) * Below(30))) / 100;
    Note(absl::StrFormat("%d copies, and %d bytes of memory for %d sets", replicas(), memory_, sets_));
    width_ = 1 + Below(6);
    for (uint32_t count = (sets_ * replicas()) + Below(2); count > 0; --count) Join(count % 3, memory_);
    NewLeader();
    for (size_t index = 0; index < models_.size(); ++index) {
      Stage(index, /*rollback=*/false);
      Await(kTimeToHeal, [&] { return Unended(); });
    }
  }

  static uint64_t WithARollout(const std::vector<uint64_t>& shares) {
    return absl::c_accumulate(shares, std::ranges::max(shares));
  }

  void Stage(size_t index, bool rollback) {
    pb::Record& in = models_[index].record;
    Publish(in, shapes_[index].shard_counts[Below(2)], rollback ? in.predecessor().id() : 0,
            shapes_[index].bytes);
  }

  void DisturbModel(size_t index) {
    const uint32_t what = Below(4);
    Stage(index, /*rollback=*/what == 0);
    if (what >= 2) SteerCanary(models_[index].record);
  }

  void DisturbMachines() {
    FleetMachine& any = machines_[Below(machines_.size())];
    const auto afflict = [&](Trouble trouble, auto which) {
      for (FleetMachine& machine : machines_) {
        if (machine.trouble() != trouble && which(machine.member())) Afflict(machine, trouble);
      }
    };
    switch (Below(10)) {
      case 0:
        return Afflict(any, Trouble::kDead);
      case 1:
        return afflict(Trouble::kDead,
                       [&](const pb::Member& one) { return one.zone() == any.member().zone(); });
      case 2:
        return afflict(Trouble::kDead, [&, shard = Below(ShardCount(record))](const pb::Member& one) {
          return absl::c_linear_search(LayoutOf(one.assignment(), ShardCount(record)).shards(), shard);
        });
      case 3:
        return Afflict(any, Trouble::kNone);
      case 4:
        return afflict(Trouble::kNone, [](const pb::Member&) { return true; });
      case 5:
        Afflict(any, Trouble::kDead);
        Join(Below(3), memory_);
        return;
      case 6:
      case 7:
        for (uint32_t count = 1 + Below(3); count > 0; --count) Join(Below(3), memory_);
        return;
      case 8:
        Note(any.member().name() + " is drained");
        return record.add_drained(any.member().name());
      default:
        width_ = 1 + Below(6);
        return NewLeader();
    }
  }

  // Until `what_is_wrong` is empty.
  void Await(int seconds, auto what_is_wrong) {
    for (const int end = second_ + seconds; outcome_.violation.empty(); Step()) {
      const std::string wrong = what_is_wrong();
      if (wrong.empty()) return;
      if (second_ == end) Fail(wrong);
    }
  }

  uint64_t Room() const { return memory_ - (memory_ / 10); }

  static std::vector<pb::GenerationRef> Serving(const pb::Record& in) {
    if (!in.has_canary() || in.canary().course() == pb::Canary::RETREAT) return {in.floor()};
    return {in.floor(), in.canary().generation()};
  }

  // In even shares.
  bool HasRoomForOneCopy() const {
    if (Working() == 0) return false;
    uint64_t bytes = 0;
    for (size_t index = 0; index < models_.size(); ++index) {
      for (const pb::GenerationRef& generation : Serving(models_[index].record))
        bytes +=
            shapes_[index].bytes / generation.shards() * ((generation.shards() + Working() - 1) / Working());
    }
    return bytes <= Room();
  }

  // The sets do not become more at the cost of copies.
  bool FitsAsItIsCut() const {
    if (Working() >= sets_ * replicas()) return true;
    return absl::c_all_of(machines_, [&](const FleetMachine& machine) {
      return !Works(machine) || absl::c_all_of(machine.member().assignment().layouts(),
                                               [&](const auto& layout) { return layout.sets() >= sets_; });
    });
  }

  std::string Unserved() const {
    for (const Model& model : models_) {
      for (const pb::GenerationRef& generation : Serving(model.record)) {
        if (Fewest(generation, second_) == 0)
          return absl::StrCat("a shard of generation ", generation.id(), " got no copy");
      }
    }
    return "";
  }

  std::string Unended() const {
    for (const Model& model : models_) {
      if (model.record.has_staged() || model.record.acknowledged() < model.record.floor().id())
        return "a rollout never ended, and waits for " + model.waiting_for;
    }
    return "";
  }

  std::string Unmoved() const {
    for (const Model& model : models_) {
      if (Fewest(model.record.floor(), second_) < replicas()) return "a shard never regained its copies";
      for (const FleetMachine& machine : machines_) {
        if (Works(machine) &&
            !LayoutOf(machine.member().assignment(), ShardCount(model.record)).leaving().empty())
          return "a move never ended on " + machine.member().name();
      }
    }
    return "";
  }

  std::vector<Shape> shapes_;  // of the model with the same index
  size_t sets_ = 0;            // the fewest with which all is sure to fit
  uint64_t memory_ = 0;        // of each machine
};

}  // namespace

FleetOutcome SimulateTightFleet(uint64_t seed, FleetBug bug, std::string* trace) {
  return TightFleet(kShardCounts[seed % 4], 1 + (seed / 4 % 3), seed, bug, trace).Play();
}

}  // namespace genpin::simulation
