#include "roles/gateway/api/parsed_message.h"

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "google/protobuf/io/zero_copy_stream_impl_lite.h"

namespace genpin {
namespace {

using google::protobuf::Arena;

constexpr size_t kMaxParsedBytes = size_t{32} << 20;
constexpr int kPieceBytes = 64 << 10;

// Gives the parser a piece at a time, and no more once the arena is full.
class BoundedInput final : public google::protobuf::io::ZeroCopyInputStream {
 public:
  BoundedInput(std::string_view wire, const Arena& arena)
      : input_(wire.data(), static_cast<int>(wire.size()), kPieceBytes), arena_(arena) {}

  bool Next(const void** data, int* size) override {
    return arena_.SpaceAllocated() <= kMaxParsedBytes && input_.Next(data, size);
  }
  void BackUp(int count) override { input_.BackUp(count); }
  bool Skip(int count) override { return input_.Skip(count); }
  int64_t ByteCount() const override { return input_.ByteCount(); }

 private:
  google::protobuf::io::ArrayInputStream input_;
  const Arena& arena_;
};

// One block usually holds the whole message.
google::protobuf::ArenaOptions BlocksFor(size_t wire_bytes) {
  google::protobuf::ArenaOptions options;
  options.start_block_size = std::min<size_t>(512 + (2 * wire_bytes), 1 << 20);
  options.max_block_size = options.start_block_size;
  return options;
}

}  // namespace

ParsedMessage::ParsedMessage(size_t wire_bytes) : arena_(BlocksFor(wire_bytes)) {}

absl::Status ParsedMessage::Parse(std::string_view wire, google::protobuf::MessageLite& message,
                                  net::Account& account) {
  BoundedInput input(wire, arena_);
  const bool parsed =
      wire.size() <= kPieceBytes ? message.ParseFromString(wire) : message.ParseFromZeroCopyStream(&input);
  const size_t bytes = arena_.SpaceAllocated();
  if (bytes > kMaxParsedBytes) {
    return absl::InvalidArgumentError("the message takes over 32 MiB when parsed; send several smaller ones");
  }
  if (!parsed)
    return absl::InvalidArgumentError(absl::StrCat("the message is not a ", message.GetTypeName()));
  // The text of strings lies outside the arena.
  charge_ = net::Charge(account, bytes + wire.size());
  return absl::OkStatus();
}

}  // namespace genpin
