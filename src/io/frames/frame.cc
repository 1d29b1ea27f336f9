#include "io/frames/frame.h"

#include <algorithm>

#include "base/json.h"
#include "base/status.h"

namespace genpin {

DataName::DataName(std::string_view cluster_id, const GenerationKey& key) : generation(key.id) {
  cluster_id.copy(cluster.data(), cluster.size());
  key.manifest.copy(manifest.data(), manifest.size());
}

absl::Status CheckHeader(const FrameHeader& header) {
  if (header.magic != kFrameMagic) {
    return absl::InvalidArgumentError(
        "not a genpin frame; check the address, and that both ends agree on TLS");
  }
  RETURN_IF_ERROR(CheckFormat("a search frame", header.version, kFrameVersion));
  if (header.kind < FrameKind::kInquiry || header.kind > FrameKind::kDropped ||
      header.priority > Priority::kAudit) {
    return absl::InvalidArgumentError("a frame is of an unknown kind");
  }
  if (header.shards > kMaxFrameShards || header.body_bytes > kMaxBodyBytes) {
    return absl::InvalidArgumentError(
        absl::StrCat("a frame of ", header.shards, " shards and ", header.body_bytes, " bytes is too large"));
  }
  return absl::OkStatus();
}

absl::StatusOr<Frame> DecodeFrame(const FrameHeader& header, std::string_view body) {
  const size_t table = header.shards * sizeof(uint32_t);
  if (body.size() < table) return absl::InvalidArgumentError("a frame is shorter than its table");
  Frame frame{
      .header = header, .shards = std::vector<uint32_t>(header.shards), .payload = body.substr(table)};
  std::copy_n(body.data(), table, reinterpret_cast<char*>(frame.shards.data()));
  if (std::ranges::adjacent_find(frame.shards, std::greater_equal()) != frame.shards.end())
    return absl::InvalidArgumentError("a frame's shards are out of order");
  return frame;
}

std::string EncodeHead(const Frame& frame) {
  const size_t table = frame.shards.size() * sizeof(uint32_t);
  FrameHeader header = frame.header;
  header.shards = frame.shards.size();
  header.body_bytes = table + frame.payload.size();
  std::string head;
  head.reserve(sizeof header + table);
  head.append(reinterpret_cast<const char*>(&header), sizeof header);
  return head.append(reinterpret_cast<const char*>(frame.shards.data()), table);
}

}  // namespace genpin
