// The frames between gateways and replicas. A frame is a header, a list of shards, and a payload, which is
// one SearchBatch's request or a ScanJob's reply.
//
// An inquiry may have item ids as its payload, and then names a takedown list as a scan does. Its earlier
// versions are subsets of that list but for these ids. Replicas before 0.5 take no notice.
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
inline constexpr uint32_t kFrameVersion = 3;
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
  kInquiry = 1,  // which of these shards do you hold?
  kScan = 2,
  // Replies.
  kHolds = 3,    // to an inquiry, or to a scan of more than it holds: the shards that it does
  kAnswer = 4,   // names the shards that were scanned
  kDropped = 5,  // past its deadline, malformed, or there was no room for it
};

enum class Priority : uint8_t {
  kOrdinary = 0,
  kCostly = 1,  // waits while any of those is due
  kAudit = 2,   // waits behind all, and takes one thread
};
inline constexpr size_t kPriorities = 3;

struct FrameHeader {
  uint32_t magic = kFrameMagic;
  uint32_t version = kFrameVersion;
  FrameKind kind = FrameKind::kInquiry;
  Priority priority = Priority::kOrdinary;
  uint8_t draining = 0;      // replies: the replica is about to stop
  uint8_t busy_percent = 0;  // replies: of its cores, lately; gateways up to 0.3 choose by it
  uint32_t body_bytes = 0;
  uint32_t id = 0;  // chosen by the gateway, and echoed; replies come in any order
  uint32_t shards = 0;
  // Scans: the version of the takedown list whose items may be left out. Replies: the highest floor that the
  // replica has heard of.
  uint64_t takedowns_or_floor = 0;
  // Scans: after this long nobody waits for the reply. Replies: how long the frame was in the replica.
  uint32_t time_us = 0;
  // Scans: the takedown list's Check(), or 0 before 0.5. Replies: this frame's share of the scans.
  uint32_t check_or_cpu_us = 0;
  uint32_t queued_us = 0;  // replies: of its time, what a lighter load would have saved
  // Scans: so many versions before the one above took down nothing that it does not.
  uint32_t takedown_subsets = 0;
  DataName name;
};

// The header goes on the wire as it lies in memory. Its size is the same in every version, so that a peer of
// another one is refused at once.
static_assert(std::endian::native == std::endian::little);
static_assert(std::has_unique_object_representations_v<FrameHeader> && sizeof(FrameHeader) == 160);

struct Frame {
  FrameHeader header;
  std::vector<uint32_t> shards;  // ascending
  std::string_view payload;
  std::shared_ptr<const void> storage;  // keeps the payload valid
};

// Whether a header from the network is one of ours, and within the limits.
absl::Status CheckHeader(const FrameHeader& header);

// The payload points into `body`.
absl::StatusOr<Frame> DecodeFrame(const FrameHeader& header, std::string_view body);

// The bytes that go before the payload: the header, with its sizes filled in, and the shards.
std::string EncodeHead(const Frame& frame);

}  // namespace genpin
