// What gRPC adds to HTTP/2: the framing of messages, the text of two headers, and status codes.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "absl/container/inlined_vector.h"
#include "absl/status/statusor.h"
#include "base/clock.h"
#include "google/protobuf/message_lite.h"

namespace genpin::rpc {

// gRPC's usual limit on a received message.
inline constexpr size_t kMaxMessageBytes = size_t{4} << 20;

// A status's payload of this name travels as a trailer. Its value must be fit for a header.
inline constexpr std::string_view kReasonKey = "genpin-reason";

// Appends what goes before a message of `bytes`.
void AppendPrefix(size_t bytes, std::string& out);
void AppendMessage(const google::protobuf::MessageLite& message, std::string& out);

// Cuts a call's input into messages, and inflates those that are compressed.
class MessageReader {
 public:
  // The value of grpc-encoding, if the call has one.
  void SetEncoding(std::string_view name);
  void Append(std::string_view bytes, Instant arrived = {});
  // Whether the next message has arrived whole, and is compressed or of more than `bytes`.
  bool NextMayExceed(size_t bytes) const;
  // The length of the next message, once its prefix has arrived, and zero before.
  size_t NextBytes() const;
  // The next message, if it has arrived whole. Valid until the next call of either function.
  absl::StatusOr<std::optional<std::string_view>> Next();

  // When the last message was whole.
  Instant arrived() const { return arrivals_.front().time; }
  size_t buffered() const { return buffer_.size() - start_; }
  // What is buffered, so that the caller can choose its capacity. It must not change the content.
  std::string& Buffer() { return buffer_.erase(0, std::exchange(start_, 0)); }
  // Frees the last message.
  void Trim();
  // Frees all input.
  void Clear();
  size_t memory() const { return buffer_.capacity() + (arrivals_.capacity() * sizeof(Arrival)); }

 private:
  enum class Encoding : uint8_t { kIdentity, kZlib, kUnsupported };

  struct Arrival {
    uint64_t end;  // of the bytes, counted from the start of the call
    Instant time;
  };

  Encoding encoding_ = Encoding::kIdentity;
  std::string buffer_;
  size_t start_ = 0;
  std::string inflated_;
  absl::InlinedVector<Arrival, 1> arrivals_;
};

// grpc-timeout. Gives nothing for a malformed one, or one of more than a day.
std::optional<Duration> ParseTimeout(std::string_view text);

// grpc-message.
std::string PercentEncode(std::string_view text);
std::string PercentDecode(std::string_view text);

// What gRPC makes of a call that ended without grpc-status, as a proxy may end one.
absl::StatusCode CodeForHttpStatus(int status);
absl::StatusCode CodeForReset(uint32_t http2_error);

}  // namespace genpin::rpc
