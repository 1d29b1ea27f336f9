// The frames between gateways and replicas. A frame is a header of fixed size, and a body of sections
// (io/sections/sections.h, which says how a feature adds one). Gateways speak version 4. Replicas also speak
// version 3, so that they can be upgraded first, and answer each frame in its own version.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "io/sections/sections.h"
#include "rollout/manifest/generation.h"

namespace genpin {

inline constexpr uint32_t kFrameVersion = 4;
inline constexpr uint32_t kOldestFrameVersion = 3;
inline constexpr uint32_t kMaxFrameShards = 1 << 16;
inline constexpr uint32_t kMaxBodyBytes = 256 << 20;

// The generation that a frame is about. A replica answers only an exact match and names its own in the
// reply, which the gateway compares again.
struct DataName {
  DataName() = default;
  DataName(std::string_view cluster_id, const GenerationKey& key);

  bool operator==(const DataName&) const = default;

  std::array<char, 40> cluster{};  // padded with zeros
  std::array<char, 64> manifest{};
  uint64_t generation = 0;
};

enum class FrameKind : uint8_t {
  // Never sent. The frame has a required section that this build does not know, so only its header is given.
  kUnreadable = 0,
  kInquiry = 1,  // which of these shards do you hold?
  kScan = 2,
  // Replies.
  kHolds = 3,    // to an inquiry, or to a scan of more than it holds: the shards that it does
  kAnswer = 4,   // names the shards that were scanned
  kDropped = 5,  // past its deadline, malformed, unreadable, or there was no room for it
};

enum class Priority : uint8_t {
  kOrdinary = 0,
  kCostly = 1,  // waits while any of those is due
  kAudit = 2,   // waits behind all, and takes one thread
};
inline constexpr size_t kPriorities = 3;

struct FrameHeader {
  uint32_t version = kFrameVersion;
  FrameKind kind = FrameKind::kInquiry;
  Priority priority = Priority::kOrdinary;
  uint32_t id = 0;  // chosen by the gateway, and echoed; replies come in any order
  DataName name;

  bool operator==(const FrameHeader&) const = default;
};

// What a gateway says about a scan. This and the next go on the wire as they lie in memory.
struct ScanTerms {
  uint64_t takedown_version = 0;  // of the list whose items may be left out
  uint32_t takedown_check = 0;    // that list's Check()
  uint32_t takedown_subsets = 0;  // so many versions before it took down nothing that it does not
  uint64_t time_left_us = 0;      // after this long nobody waits for the reply

  bool operator==(const ScanTerms&) const = default;
};

// What a replica says with each reply.
struct ReplicaReport {
  uint64_t floor = 0;      // the highest that it has heard of
  uint32_t held_us = 0;    // how long the frame was in the replica
  uint32_t queued_us = 0;  // of that time, what a lighter load would have saved
  uint32_t cpu_us = 0;     // this frame's share of the scans
  uint32_t draining = 0;   // 1 if the replica is about to stop

  bool operator==(const ReplicaReport&) const = default;
};

// The cores on which a replica runs. Replicas of one host that name the same pool compete for them.
struct CorePool {
  uint64_t id = 0;
  double cores = 0;  // 0 if it is not known

  bool operator==(const CorePool&) const = default;
};

struct Frame {
  FrameHeader header;
  ScanTerms terms;               // of requests
  ReplicaReport report;          // of replies
  std::vector<uint32_t> shards;  // ascending
  // Of scans. Gateways before 0.8 do not, and replicas before 0.8 take no notice.
  bool takes_packed_hits = false;
  // Version 3 carries only kRestored, so no reply in it may depend on a section.
  Sections sections;
  std::string_view payload;             // a SearchBatch's request or a ScanJob's reply
  std::shared_ptr<const void> storage;  // keeps the payload valid
};

// Its size is the same in every version, so that a peer of another one is refused at once.
using HeaderBytes = std::array<char, 160>;

// The size of the body, if a header from the network is one of ours and within the limits.
absl::StatusOr<uint32_t> CheckHeader(const HeaderBytes& header);

// `header` must have passed that check. The frame points into `body`, which `storage` keeps valid.
absl::StatusOr<Frame> DecodeFrame(const HeaderBytes& header, std::string_view body,
                                  std::shared_ptr<const void> storage);

// All bytes of the frame that go before its payload.
std::string EncodeHead(const Frame& frame);

}  // namespace genpin
