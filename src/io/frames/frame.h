// The frames between gateways and replicas. A frame is a header, a table of section sizes (uint32
// each) and the sections. A section is one batch's request to a shard, or the reply to it.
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
inline constexpr uint32_t kMaxSections = 64;
inline constexpr uint32_t kMaxBodyBytes = 256 << 20;

// The data that a frame is about. A replica answers only an exact match and names its own in the
// reply, which the gateway compares again.
struct ShardName {
  ShardName() = default;
  ShardName(std::string_view cluster_id, const GenerationKey& key, uint32_t shard_number);

  bool operator==(const ShardName&) const = default;

  std::array<char, 40> cluster{};  // padded with zeros
  std::array<char, 64> manifest{};
  uint64_t generation = 0;
  uint64_t shard = 0;
};

enum class FrameKind : uint8_t {
  kScan = 1,   // with no sections, it only asks whether the replica holds the data
  kAudit = 2,  // a scan at low priority
  // Replies. Only kAnswer has sections, one for each of the request's.
  kAnswer = 3,
  kNotHeld = 4,
  kRetired = 5,  // not held, and below the floor
  kDropped = 6,  // past its deadline, or there was no room for it
};

struct FrameHeader {
  uint32_t magic = kFrameMagic;
  uint32_t version = kFrameVersion;
  FrameKind kind = FrameKind::kScan;
  // Requests: 1 if other busy gateways' frames are due at the same moment. Replies: if the replica has
  // many such gateways, this one's number among them, from 1.
  uint8_t beat = 0;
  uint8_t draining = 0;  // replies: the replica is about to stop
  uint8_t sections = 0;
  uint32_t body_bytes = 0;
  uint64_t id = 0;     // chosen by the gateway, and echoed; replies come in any order
  uint64_t floor = 0;  // replies: the highest that the replica has heard of
  // Requests: after this long nobody waits for the reply. Replies: the scan's CPU time on each of its cores.
  uint32_t time_us = 0;
  uint32_t cpu_us = 0;  // replies: this frame's share of the scan
  ShardName name;
};

// The header goes on the wire as it lies in memory.
static_assert(std::endian::native == std::endian::little);
static_assert(std::has_unique_object_representations_v<FrameHeader> && sizeof(FrameHeader) == 160);

struct Frame {
  FrameHeader header;
  std::vector<std::string_view> sections;
  std::shared_ptr<const void> storage;  // keeps the sections valid
};

// Whether a header from the network is one of ours, and within the limits.
absl::Status CheckHeader(const FrameHeader& header);

// Cuts a body into its sections, which point into it.
absl::StatusOr<std::vector<std::string_view>> SplitBody(std::string_view body, size_t sections);

// The bytes that go before the sections: the header, with its sizes filled in, and the table.
std::string EncodeHead(const Frame& frame);

}  // namespace genpin
