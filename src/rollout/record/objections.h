// Why a staged generation waits for an operator, and what `genpin accept` releases. No I/O.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/status.h"
#include "genpin/internal/control.pb.h"

namespace genpin {

// The record stores these names, and operators type them.
namespace objection {
inline constexpr std::string_view kSmall = "small";
inline constexpr std::string_view kQuality = "quality";
inline constexpr std::string_view kRolledBack = "rolled-back";
inline constexpr std::string_view kOlder = "older";
inline constexpr std::string_view kAttributes = "attributes";
inline constexpr std::string_view kRequiredFilter = "required-filter";
inline constexpr std::string_view kReplicaCost = "replica-cost";
inline constexpr std::string_view kGatewayCost = "gateway-cost";
inline constexpr std::string_view kMachineCost = "machine-cost";
inline constexpr std::string_view kMemory = "memory";
inline constexpr std::string_view kSlow = "slow";
inline constexpr std::string_view kRefusals = "refusals";
inline constexpr std::string_view kStoppedGateways = "stopped-gateways";
inline constexpr std::string_view kSilentGateways = "silent-gateways";
inline constexpr std::string_view kCopies = "copies";
inline constexpr std::string_view kOldNodes = "old-nodes";
inline constexpr std::string_view kFreshGap = "fresh-gap";
inline constexpr std::string_view kLostWrites = "lost-writes";
}  // namespace objection

// What the item log has against a generation. Each is empty, or completes "generation 7 ...".
struct ItemObjections {
  bool operator==(const ItemObjections&) const = default;

  std::string fresh_gap;    // it lacks what was written after its position
  std::string lost_writes;  // or up to it
};

bool IsAccepted(const pb::Record& record, std::string_view objection);

// Records that an operator is about to be shown these. Returns whether the record changed.
bool Object(pb::Record& record, const std::vector<std::string>& objections);
// The command that accepts the recorded objections and nothing else, in backticks.
std::string AcceptCommand(const pb::Record& record);

// Either part may be left out where the operator can have seen only one.
struct Acceptance {
  std::optional<uint64_t> generation;
  std::vector<std::string> objections;
};

// Needs a staged generation. Changes nothing if it fails.
absl::Status AcceptStaged(pb::Record& record, const Acceptance& acceptance);

}  // namespace genpin
