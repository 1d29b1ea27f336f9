// Which copy of a shard scans what. It depends only on what replicas hold and report, so gateways agree
// without talking, and all queries for a run meet in one scan. If they disagree, that costs only CPU.
//
// Each replica gets a weight, such that sharing each shard among its copies by weight loads them all in
// proportion to their speed. A shard is then cut into parts by those shares. Where that would make frames
// dearer than their scans, shards stay whole: with one copy while it has room, and otherwise with each in
// turn.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "io/frames/frame.h"

namespace genpin {

// Best first. A copy gets work only if its shard has no better one.
enum class Standing : uint8_t {
  kGood,
  kLate,    // much slower to reply than the others, or about to stop
  kSilent,  // it owes a reply, and has not even answered an inquiry
};

class Division {
 public:
  struct Replica {
    std::vector<uint32_t> shards;
    Standing standing = Standing::kGood;
    double cores = 1;
    double speed = 0;  // of a core, or 0 if unknown
    double busy = 0;   // the share of its cores
  };
  static constexpr size_t kNobody = SIZE_MAX;
  struct Share {
    size_t replica;  // or kNobody, for the parts that have no copy left
    std::vector<Part> parts;
  };

  // `replicas` are in the same order on every gateway.
  Division(std::vector<Replica> replicas, uint32_t shards, uint64_t items);

  // Shares out `parts` among the replicas that are not `tried`. Only a first attempt cuts them. `turn` counts
  // the caller's rounds.
  std::vector<Share> Divide(std::span<const Part> parts, std::span<const size_t> tried, bool first,
                            uint64_t turn) const;

  std::span<const size_t> copies(uint32_t shard) const { return copies_[shard]; }

 private:
  enum class Way : uint8_t { kByRuns, kByTurns, kFixed };

  template <typename Out>
  void BestCopies(uint32_t shard, std::span<const size_t> tried, Out& best) const;
  std::vector<double> Speeds() const;
  void FitWeights();

  std::vector<Replica> replicas_;
  std::vector<std::vector<size_t>> copies_;  // by shard
  std::vector<double> weights_;
  Way way_ = Way::kFixed;
};

}  // namespace genpin
