#include "io/frames/frame.h"

#include <cstring>

#include "base/json.h"
#include "base/status.h"

namespace genpin {

ShardName::ShardName(std::string_view cluster_id, const GenerationKey& key, uint32_t shard_number)
    : generation(key.id), shard(shard_number) {
  cluster_id.copy(cluster.data(), cluster.size());
  key.manifest.copy(manifest.data(), manifest.size());
}

absl::Status CheckHeader(const FrameHeader& header) {
  if (header.magic != kFrameMagic) {
    return absl::InvalidArgumentError(
        "not a genpin frame; check the address, and that both ends agree on TLS");
  }
  RETURN_IF_ERROR(CheckFormat("a search frame", header.version, kFrameVersion));
  if (header.kind < FrameKind::kScan || header.kind > FrameKind::kDropped) {
    return absl::InvalidArgumentError("a frame is of an unknown kind");
  }
  if (header.sections > kMaxSections || header.body_bytes > kMaxBodyBytes) {
    return absl::InvalidArgumentError(absl::StrCat("a frame of ", header.sections, " sections and ",
                                                   header.body_bytes, " bytes is too large"));
  }
  return absl::OkStatus();
}

absl::StatusOr<std::vector<std::string_view>> SplitBody(std::string_view body, size_t sections) {
  if (body.size() / sizeof(uint32_t) < sections) {
    return absl::InvalidArgumentError("a frame is shorter than its table");
  }
  std::string_view rest = body.substr(sections * sizeof(uint32_t));
  std::vector<std::string_view> parts(sections);
  for (size_t i = 0; i < sections; ++i) {
    uint32_t bytes = 0;
    std::memcpy(&bytes, body.data() + i * sizeof bytes, sizeof bytes);
    if (bytes > rest.size()) return absl::InvalidArgumentError("a section runs past the end of its frame");
    parts[i] = rest.substr(0, bytes);
    rest.remove_prefix(bytes);
  }
  if (!rest.empty()) return absl::InvalidArgumentError("a frame is longer than its sections");
  return parts;
}

std::string EncodeHead(const Frame& frame) {
  FrameHeader header = frame.header;
  header.sections = static_cast<uint8_t>(frame.sections.size());
  header.body_bytes = 0;
  std::string head(sizeof header + frame.sections.size() * sizeof(uint32_t), '\0');
  char* entry = head.data() + sizeof header;
  for (const std::string_view section : frame.sections) {
    const auto bytes = static_cast<uint32_t>(section.size());
    std::memcpy(entry, &bytes, sizeof bytes);
    entry += sizeof bytes;
    header.body_bytes += sizeof bytes + bytes;
  }
  std::memcpy(head.data(), &header, sizeof header);
  return head;
}

}  // namespace genpin
