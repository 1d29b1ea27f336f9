// The frames between gateways and replicas. A frame is a header, a table of parts, and a payload, which is
// one SearchBatch's request or a ScanJob's reply.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "absl/status/statusor.h"
#include "rollout/manifest/generation.h"

namespace genpin {

inline constexpr uint32_t kFrameMagic = 0x4e495047;  // "GPIN"
inline constexpr uint32_t kFrameVersion = 2;
inline constexpr uint32_t kMaxParts = 1 << 16;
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

// A shard, or a fraction of its runs. Parts that meet end to end hold each run exactly once.
struct Part {
  static constexpr uint16_t kWhole = 1 << 15;

  bool operator==(const Part&) const = default;
  // The number of the run at `from` or `to`, in a shard of so many.
  size_t RunAt(uint16_t bound, size_t runs) const;

  uint32_t shard = 0;
  uint16_t from = 0;
  uint16_t to = kWhole;
};

enum class FrameKind : uint8_t {
  kInquiry = 1,  // which of these parts do you hold?
  kScan = 2,
  // Replies.
  kHolds = 3,    // to an inquiry, or to a scan of more than it holds: the parts that it does
  kAnswer = 4,   // names the parts that were scanned
  kDropped = 5,  // past its deadline, malformed, or there was no room for it
};

enum class Priority : uint8_t {
  kUrgent = 0,  // waits for no other frames to share its scan
  kOrdinary = 1,
  kCostly = 2,  // waits while any of those is due
  kAudit = 3,   // waits behind all, and takes one thread
};
inline constexpr size_t kPriorities = 4;

struct FrameHeader {
  uint32_t magic = kFrameMagic;
  uint32_t version = kFrameVersion;
  FrameKind kind = FrameKind::kInquiry;
  Priority priority = Priority::kUrgent;
  uint8_t draining = 0;      // replies: the replica is about to stop
  uint8_t busy_percent = 0;  // replies: of its cores, lately
  uint32_t body_bytes = 0;
  uint32_t id = 0;  // chosen by the gateway, and echoed; replies come in any order
  uint32_t parts = 0;
  // Scans: the version of the takedown list whose items may be left out. Replies: the highest floor that the
  // replica has heard of.
  uint64_t takedowns_or_floor = 0;
  // Scans: after this long nobody waits for the reply. Replies: how long the frame was in the replica.
  uint32_t time_us = 0;
  // The rest is for replies.
  uint16_t paced_us = 0;   // of that time, what was spent on purpose, to share the scan
  uint16_t period_us = 0;  // the most that an ordinary frame is now paced
  uint32_t cpu_us = 0;     // this frame's share of the scans
  uint16_t queued_us = 0;  // of its time, what a lighter load would have saved
  uint16_t speed = 0;      // thousands of queries times runs that a core scans a second; 0 if not yet known
  DataName name;
};

// The header goes on the wire as it lies in memory. Its size is the same in every version, so that a peer of
// another one is refused at once.
static_assert(std::endian::native == std::endian::little);
static_assert(std::has_unique_object_representations_v<FrameHeader> && sizeof(FrameHeader) == 160);
static_assert(std::has_unique_object_representations_v<Part>);

struct Frame {
  FrameHeader header;
  std::vector<Part> parts;  // of different shards, ascending
  std::string_view payload;
  std::shared_ptr<const void> storage;  // keeps the payload valid
};

// Whether a header from the network is one of ours, and within the limits.
absl::Status CheckHeader(const FrameHeader& header);

// The payload points into `body`.
absl::StatusOr<Frame> DecodeFrame(const FrameHeader& header, std::string_view body);

// The bytes that go before the payload: the header, with its sizes filled in, and the parts.
std::string EncodeHead(const Frame& frame);

}  // namespace genpin
