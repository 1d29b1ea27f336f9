#include "io/frames/frame.h"

#include <algorithm>

#include "base/json.h"
#include "base/status.h"

namespace genpin {

DataName::DataName(std::string_view cluster_id, const GenerationKey& key) : generation(key.id) {
  cluster_id.copy(cluster.data(), cluster.size());
  key.manifest.copy(manifest.data(), manifest.size());
}

size_t Part::RunAt(uint16_t bound, size_t runs) const {
  // Each shard rounds differently, or one copy would get the odd run of every shard.
  constexpr uint32_t kGoldenStep = 20'251;
  return ((bound * runs) + (shard * kGoldenStep % kWhole)) / kWhole;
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
  if (header.parts > kMaxParts || header.body_bytes > kMaxBodyBytes) {
    return absl::InvalidArgumentError(
        absl::StrCat("a frame of ", header.parts, " parts and ", header.body_bytes, " bytes is too large"));
  }
  return absl::OkStatus();
}

absl::StatusOr<Frame> DecodeFrame(const FrameHeader& header, std::string_view body) {
  const size_t table = header.parts * sizeof(Part);
  if (body.size() < table) return absl::InvalidArgumentError("a frame is shorter than its table");
  Frame frame{.header = header, .parts = std::vector<Part>(header.parts), .payload = body.substr(table)};
  std::copy_n(body.data(), table, reinterpret_cast<char*>(frame.parts.data()));
  const auto is_fraction = [](const Part& part) { return part.from < part.to && part.to <= Part::kWhole; };
  if (!std::ranges::all_of(frame.parts, is_fraction) ||
      std::ranges::adjacent_find(frame.parts, std::greater_equal(), &Part::shard) != frame.parts.end()) {
    return absl::InvalidArgumentError("a frame's parts are empty or out of order");
  }
  return frame;
}

std::string EncodeHead(const Frame& frame) {
  const size_t table = frame.parts.size() * sizeof(Part);
  FrameHeader header = frame.header;
  header.parts = frame.parts.size();
  header.body_bytes = table + frame.payload.size();
  std::string head;
  head.reserve(sizeof header + table);
  head.append(reinterpret_cast<const char*>(&header), sizeof header);
  return head.append(reinterpret_cast<const char*>(frame.parts.data()), table);
}

}  // namespace genpin
