#include "io/frames/frame.h"

#include <algorithm>

#include "absl/algorithm/container.h"
#include "absl/container/inlined_vector.h"
#include "base/json.h"
#include "base/status.h"
#include "io/frames/wire.h"

namespace genpin {
namespace {

using wire::BytesOf;

// With unknown ones. It bounds the search for one that comes twice.
constexpr size_t kMostSections = 64;

template <typename T>
absl::Status DecodeStruct(std::string_view bytes, T& value) {
  if (bytes.size() != sizeof value) return absl::InvalidArgumentError("a frame's section has the wrong size");
  std::ranges::copy(bytes, reinterpret_cast<char*>(&value));
  return absl::OkStatus();
}

absl::Status DecodeSections(std::string_view body, Frame& frame) {
  absl::InlinedVector<SectionId, 8> seen;
  std::vector<Section> features;
  while (!body.empty()) {
    ASSIGN_OR_RETURN(const Section section, TakeSection(body));
    if (absl::c_linear_search(seen, section.id) || seen.size() == kMostSections)
      return absl::InvalidArgumentError("a frame has a section twice, or too many");
    seen.push_back(section.id);
    if (section.id == SectionId::kShards) {
      RETURN_IF_ERROR(wire::DecodeShards(section.bytes, frame));
    } else if (section.id == SectionId::kTerms) {
      RETURN_IF_ERROR(DecodeStruct(section.bytes, frame.terms));
    } else if (section.id == SectionId::kReport) {
      RETURN_IF_ERROR(DecodeStruct(section.bytes, frame.report));
    } else if (section.id == SectionId::kPayload) {
      frame.payload = section.bytes;
    } else if (section.id == SectionId::kTakesPackedHits) {
      frame.takes_packed_hits = true;
    } else if (absl::c_linear_search(kFeatureSections, section.id)) {
      features.push_back(section);
    } else if (IsRequired(section.id)) {
      frame = {.header = frame.header};
      frame.header.kind = FrameKind::kUnreadable;
      return absl::OkStatus();
    }
  }
  if (!features.empty()) frame.sections = Sections(std::move(features), frame.storage);
  return absl::OkStatus();
}

void EncodeSections(const Frame& frame, std::string& head) {
  const auto append = [&](SectionId id, std::string_view bytes) {
    AppendSectionPrefix(head, id, bytes.size());
    head += bytes;
  };
  if (!frame.shards.empty()) append(SectionId::kShards, BytesOf(frame.shards.data(), frame.shards.size()));
  if (frame.terms != ScanTerms()) append(SectionId::kTerms, BytesOf(&frame.terms));
  if (frame.report != ReplicaReport()) append(SectionId::kReport, BytesOf(&frame.report));
  if (frame.takes_packed_hits) append(SectionId::kTakesPackedHits, "");
  for (const auto& [id, bytes] : frame.sections.all()) append(id, bytes);
  if (!frame.payload.empty()) AppendSectionPrefix(head, SectionId::kPayload, frame.payload.size());
}

}  // namespace

absl::Status wire::DecodeShards(std::string_view bytes, Frame& frame) {
  if (bytes.size() % sizeof(uint32_t) != 0 || bytes.size() > kMaxFrameShards * sizeof(uint32_t))
    return absl::InvalidArgumentError("a frame's list of shards has the wrong size");
  frame.shards.resize(bytes.size() / sizeof(uint32_t));
  std::ranges::copy(bytes, reinterpret_cast<char*>(frame.shards.data()));
  if (std::ranges::adjacent_find(frame.shards, std::greater_equal()) != frame.shards.end())
    return absl::InvalidArgumentError("a frame's shards are out of order");
  return absl::OkStatus();
}

DataName::DataName(std::string_view cluster_id, const GenerationKey& key) : generation(key.id) {
  cluster_id.copy(cluster.data(), cluster.size());
  key.manifest.copy(manifest.data(), manifest.size());
}

absl::StatusOr<uint32_t> CheckHeader(const HeaderBytes& header) {
  const auto fields = std::bit_cast<wire::Header>(header);
  if (fields.magic != wire::kMagic) {
    return absl::InvalidArgumentError(
        "not a genpin frame; check the address, and that both ends agree on TLS");
  }
  if (fields.version != kOldestFrameVersion)
    RETURN_IF_ERROR(CheckFormat("a search frame", fields.version, kFrameVersion));
  if (fields.kind < FrameKind::kInquiry || fields.kind > FrameKind::kDropped ||
      fields.priority > Priority::kAudit) {
    return absl::InvalidArgumentError("a frame is of an unknown kind");
  }
  if (fields.body_bytes > kMaxBodyBytes)
    return absl::InvalidArgumentError(absl::StrCat("a frame of ", fields.body_bytes, " bytes is too large"));
  return fields.body_bytes;
}

absl::StatusOr<Frame> DecodeFrame(const HeaderBytes& header, std::string_view body,
                                  std::shared_ptr<const void> storage) {
  const auto fields = std::bit_cast<wire::Header>(header);
  Frame frame{.header = {fields.version, fields.kind, fields.priority, fields.id, fields.name},
              .storage = std::move(storage)};
  RETURN_IF_ERROR(fields.version == kOldestFrameVersion ? wire::DecodeVersion3(fields, body, frame)
                                                        : DecodeSections(body, frame));
  return frame;
}

std::string EncodeHead(const Frame& frame) {
  const auto& [version, kind, priority, id, name] = frame.header;
  wire::Header header{.version = version, .kind = kind, .priority = priority, .id = id, .name = name};
  std::string head;
  size_t most_bytes = (2 * sizeof header) + (frame.shards.size() * sizeof(uint32_t));
  for (const Section& section : frame.sections.all()) most_bytes += sizeof(uint64_t) + section.bytes.size();
  head.reserve(most_bytes);
  head.resize(sizeof header);
  if (version == kOldestFrameVersion) {
    wire::EncodeVersion3(frame, header, head);
  } else {
    EncodeSections(frame, head);
  }
  header.body_bytes = head.size() - sizeof header + frame.payload.size();
  std::ranges::copy(BytesOf(&header), head.begin());
  return head;
}

}  // namespace genpin
