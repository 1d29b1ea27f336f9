// The record, and every change that may be made to it. No I/O.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "base/clock.h"
#include "genpin/internal/control.pb.h"
#include "rollout/manifest/generation.h"

namespace genpin {

// The version of the catalog's objects, and of a record that releases before 0.6 may still have to read.
inline constexpr uint32_t kControlFormat = 1;
// The version of a record that 0.6 may still have to read. Its fields are the same, but those releases refuse
// it, and so cannot append to the takedown log behind the leader's back.
inline constexpr uint32_t kRecordFormat = 2;
// That once no node runs 0.6, whose `items repair` and `publish` can lose additions.
inline constexpr uint32_t kRecordFormatOf07 = 3;
// That once no node runs 0.7, which knows nothing of what rollout/conversion/ makes of a store.
inline constexpr uint32_t kNewestRecordFormat = 4;
inline constexpr int kHistoryLength = 16;

struct CanaryShare {
  pb::Canary::Phase phase = pb::Canary::UNOPENED;
  double percent = 0;  // of routing keys; 0 unless it is open

  bool operator==(const CanaryShare&) const = default;
};

// What a gateway must have reached to hold a permit. No part ever falls.
struct Fence {
  GenerationKey floor;
  uint64_t takedowns = 0;
  GenerationKey canary;  // above the floor, or else none
  CanaryShare share;

  uint64_t newest() const { return std::max(floor.id, canary.id); }
  // Raises each part to `other`'s, if that is higher.
  void Raise(const Fence& other);
  bool Covers(const Fence& other) const {
    return floor.id >= other.floor.id && takedowns >= other.takedowns && KnowsCanaryOf(other);
  }
  // Whether this has `other`'s canary in the same phase or a later one, or has passed it.
  bool KnowsCanaryOf(const Fence& other) const;
  bool operator==(const Fence&) const = default;
};

// One entry of a log. The digest covers all that led to it, and is empty where it is not known.
struct LogPosition {
  uint64_t version = 0;
  std::string digest;

  // Whether the two are known to be different entries under one number.
  bool Contradicts(const LogPosition& other) const {
    return version == other.version && !digest.empty() && !other.digest.empty() && digest != other.digest;
  }
  bool operator==(const LogPosition&) const = default;
};

// One version of the takedown list.
using TakedownKey = LogPosition;

TakedownKey KeyOf(const pb::TakedownRef& takedowns);
pb::TakedownRef TakedownRefOf(const TakedownKey& takedowns);
// The version that gateways must have applied.
TakedownKey TakedownsInForce(const pb::Record& record);
// Also ends the offer of a next version.
void SetTakedownsInForce(pb::Record& record, const TakedownKey& takedowns);

GenerationKey KeyOf(const pb::GenerationRef& generation);
pb::GenerationRef RefOf(const GenerationKey& generation);
Fence FenceOf(const pb::Record& record);
// What the node has heard of, but for the percentage of the canary.
Fence FenceOf(const pb::NodeStatus& node);

Duration PermitLife(const pb::ClusterConfig& config);
Duration RequestLife(const pb::ClusterConfig& config);
// What a new cluster gets.
inline constexpr std::chrono::milliseconds kRequestLife{1000};
// How long after its marker no gateway can still answer from below a fence.
Duration AcknowledgementWait(const pb::ClusterConfig& config);

// Refuses a damaged value and an unknown format.
absl::StatusOr<pb::Record> ParseRecord(std::string_view value);
pb::Record NewRecord(const pb::ClusterConfig& config);
std::string NewClusterId(uint64_t random);
// The `cluster_id` that callers see. A cluster that was started on a copy of another's store has that one's
// config, but numbers its generations and positions by itself, and so needs an id of its own here.
const std::string& PublicId(const pb::Record& record);
// `config` is the store's.
absl::Status CheckSameCluster(const pb::Record& record, const pb::ClusterConfig& config);

// Refuses `what` while a release that cannot read `format` may be running.
absl::Status CheckUpgraded(const pb::Record& record, std::string_view what, uint32_t format = kRecordFormat);

bool IsAcknowledged(const pb::Record& record, const Fence& fence);

// Null once the generation has dropped out of the history.
const pb::HistoryEntry* FindInHistory(const pb::Record& record, uint64_t id);
bool HasServed(const pb::HistoryEntry& entry);
// Drops the oldest entries beyond kHistoryLength, but never that of a generation in use.
void TrimHistory(pb::Record& record);
// The claim that the generation was staged with. If the history has lost it, one that names only
// `generation`.
pb::Claim ClaimInHistory(const pb::Record& record, const pb::GenerationRef& generation);
// Whether they are one command's claim, and do not merely have one id.
bool IsSameClaim(const pb::Claim& a, const pb::Claim& b);
bool StagedIsRollback(const pb::Record& record);
// The highest id that the record knows to have been used.
uint64_t HighestId(const pb::Record& record);

// Supersedes a staged generation. ABORTED unless the id is above the floor and all that were staged.
absl::Status StageIn(pb::Record& record, const pb::Claim& claim, bool cost_accepted);
// These three need a staged generation. A canary is not withdrawn, and is staged again when the generation
// that took its place is.
void WithdrawStaged(pb::Record& record, pb::HistoryEntry::Outcome outcome);
void CommitStaged(pb::Record& record);
// In place of the commit. Its share opens with the acknowledgement of the new fence.
void MakeStagedTheCanary(pb::Record& record);
void Acknowledge(pb::Record& record, const Fence& fence);
// Brings a record that etcd has set back up to a fence that is known to have been committed.
void CatchUp(pb::Record& record, const Fence& committed);

}  // namespace genpin
