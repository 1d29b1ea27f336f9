#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/clock.h"
#include "io/frames/frame.h"
#include "rollout/record/takedowns/takedown_log.h"
#include "search/plan/search_batch.h"

namespace genpin {

struct RoundResult {
  enum class End : uint8_t {
    kScanned,  // all but the missing shards, which have no replica that is alive and may answer
    kRetired,  // a shard is missing, and a replica has retired the generation
    kOverdue,  // live replicas did not answer in time, or had no room
    kBehind,   // the same, and one has not reached the least position of the item log that a query needs
  };

  // For SearchBatch::Merge. They point into this.
  std::vector<ScanReply> Replies() const {
    std::vector<ScanReply> replies;
    replies.reserve(answers.size());
    for (const Answered& answer : answers) replies.push_back({answer.shards, answer.hits, answer.sections});
    return replies;
  }

  struct Answered {
    std::vector<uint32_t> shards;
    std::string_view hits;
    std::shared_ptr<const void> storage;  // keeps them valid
    Sections sections;
  };

  End end = End::kScanned;
  uint64_t floor = 0;             // if retired
  std::vector<Answered> answers;  // hold each covered shard once, and nothing else
  std::vector<uint32_t> missing;  // ascending
  bool behind = false;            // some of those have live replicas, which are all behind the least position
  Duration queueing{};            // in the replicas
  Duration waited{};              // for the lane and the network
  uint64_t cpu_us = 0;
  bool lane_has_time = false;  // for merging it, which saves waking a worker
  Instant departed;
  // Of the answer that came last.
  std::string last_replica;
  Instant last_sent;
  Instant last_answered;
  Duration last_in_replica{};
};

// Requests that wait for their replicas as one must have deadlines that lie close together.
inline bool DeadlinesAgree(Instant theirs, Instant ours, Instant now) {
  return std::chrono::abs(theirs - ours) <= (ours - now) / 4;
}

// Held by each group of a batch until its first round is on its way, so that the others can wait for it.
struct BatchToken {
  size_t lane = 0;
  Duration gap{};  // between batches
};

// Such a frame travels alone and needs no pass. Its reply overtakes the scans, and says nothing of their
// time.
inline bool IsLookUp(const Sections& request) { return request.Find(SectionId::kLookUp).has_value(); }

// One SearchBatch's request to all shards of one generation.
struct Round {
  GenerationKey key;
  uint32_t shards = 1;
  uint64_t takedown_version = 0;
  uint32_t takedown_subsets = 0;
  uint32_t takedown_check = 0;
  std::shared_ptr<const Restored> restored;  // from that list; may be null
  Priority priority = Priority::kOrdinary;
  std::string request;
  size_t queries = 0;
  Sections sections;  // go to every shard; their entries number the queries as the request orders them
  std::vector<uint32_t> skipped;  // ascending; shards that are not to be asked
  Instant give_up;                // on shards whose replicas are all silent
  Instant deadline;
  // Runs once, on a network thread, by the deadline.
  std::function<void(RoundResult)> done;
  Instant planned = BootClock::now();       // All time from then on counts as waiting.
  std::shared_ptr<const BatchToken> batch;  // null if it travels alone
};

}  // namespace genpin
