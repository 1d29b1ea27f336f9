#include "base/status.h"
#include "io/frames/wire.h"

namespace genpin::wire {
namespace {

#pragma pack(push, 4)
struct RequestFields {
  uint32_t shards;
  uint64_t takedown_version;
  uint32_t time_left_us;
  uint32_t takedown_check;
  uint32_t unused;
  uint32_t takedown_subsets;
};

struct ReplyFields {
  uint32_t shards;
  uint64_t floor;
  uint32_t held_us;
  uint32_t cpu_us;
  uint32_t queued_us;
  uint32_t unused;
};
#pragma pack(pop)

using FieldBytes = decltype(Header::version3_fields);

bool IsReply(FrameKind kind) { return kind >= FrameKind::kHolds; }

}  // namespace

absl::Status DecodeVersion3(const Header& header, std::string_view body, Frame& frame) {
  const auto request = std::bit_cast<RequestFields>(header.version3_fields);
  if (IsReply(header.kind)) {
    const auto reply = std::bit_cast<ReplyFields>(header.version3_fields);
    frame.report = {reply.floor, reply.held_us, reply.queued_us, reply.cpu_us, header.version3_flags[0]};
  } else {
    frame.terms = {request.takedown_version, request.takedown_check, request.takedown_subsets,
                   request.time_left_us};
  }
  const size_t table = request.shards * sizeof(uint32_t);
  if (body.size() < table) return absl::InvalidArgumentError("a frame is shorter than its table");
  RETURN_IF_ERROR(DecodeShards(body.substr(0, table), frame));
  body.remove_prefix(table);
  if (header.kind == FrameKind::kInquiry && !body.empty()) {
    frame.sections = Sections({{SectionId::kRestored, body}}, frame.storage);
  } else {
    frame.payload = body;
  }
  return absl::OkStatus();
}

void EncodeVersion3(const Frame& frame, Header& header, std::string& head) {
  const auto shards = static_cast<uint32_t>(frame.shards.size());
  const auto& [version, check, subsets, time_left_us] = frame.terms;
  const auto& [floor, held_us, queued_us, cpu_us, draining] = frame.report;
  header.version3_flags[0] = draining;
  header.version3_fields =
      IsReply(header.kind)
          ? std::bit_cast<FieldBytes>(ReplyFields{shards, floor, held_us, cpu_us, queued_us, 0})
          : std::bit_cast<FieldBytes>(
                RequestFields{shards, version, static_cast<uint32_t>(time_left_us), check, 0, subsets});
  head += BytesOf(frame.shards.data(), shards);
  head += frame.sections.Find(SectionId::kRestored).value_or("");
}

}  // namespace genpin::wire
