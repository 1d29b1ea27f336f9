#include "io/grpc/protocol.h"

#define ZLIB_CONST
#include <nghttp2/nghttp2.h>
#include <zlib.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <charconv>

#include "absl/cleanup/cleanup.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_format.h"
#include "base/status.h"

namespace genpin::rpc {
namespace {

constexpr size_t kPrefixBytes = 5;  // a compression flag, and a big-endian length
constexpr size_t kKeptBytes = 1024;

absl::Status TooLarge() {
  return absl::ResourceExhaustedError("a message is over 4 MiB; send several smaller ones");
}

absl::Status Inflate(std::string_view compressed, std::string& out) {
  z_stream stream{.next_in = reinterpret_cast<const Bytef*>(compressed.data()),
                  .avail_in = static_cast<uInt>(compressed.size())};
  constexpr int kGzipOrDeflate = MAX_WBITS + 32;
  if (inflateInit2(&stream, kGzipOrDeflate) != Z_OK) return absl::ResourceExhaustedError("out of memory");
  const absl::Cleanup end = [&stream] { inflateEnd(&stream); };
  int result = Z_OK;
  while (result == Z_OK && stream.total_out <= kMaxMessageBytes) {
    out.resize(std::min((2 * stream.total_out) + 4096, kMaxMessageBytes + 1));
    stream.next_out = reinterpret_cast<Bytef*>(out.data()) + stream.total_out;
    stream.avail_out = out.size() - stream.total_out;
    result = inflate(&stream, Z_NO_FLUSH);
  }
  if (stream.total_out > kMaxMessageBytes) return TooLarge();
  if (result != Z_STREAM_END) return absl::InternalError("a compressed message is damaged");
  out.resize(stream.total_out);
  return absl::OkStatus();
}

}  // namespace

void AppendPrefix(size_t bytes, std::string& out) {
  unsigned char prefix[kPrefixBytes] = {};
  boost::endian::store_big_u32(prefix + 1, bytes);
  out.append(reinterpret_cast<const char*>(prefix), kPrefixBytes);
}

void AppendMessage(const google::protobuf::MessageLite& message, std::string& out) {
  const size_t bytes = message.ByteSizeLong();
  out.reserve(out.size() + kPrefixBytes + bytes);
  AppendPrefix(bytes, out);
  out.resize(out.size() + bytes);
  message.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(out.data() + out.size() - bytes));
}

void MessageReader::SetEncoding(std::string_view name) {
  if (name == "identity") return;
  encoding_ = name == "gzip" || name == "deflate" ? Encoding::kZlib : Encoding::kUnsupported;
}

void MessageReader::Append(std::string_view bytes, Instant arrived) {
  // Moving the rest is then paid for by what was read.
  if (start_ >= buffered()) buffer_.erase(0, std::exchange(start_, 0));
  buffer_.append(bytes);
  if (arrivals_.empty()) {
    arrivals_.push_back({0, arrived});
  } else if (arrivals_.back().time != arrived) {
    arrivals_.push_back({arrivals_.back().end, arrived});
  }
  arrivals_.back().end += bytes.size();
}

size_t MessageReader::NextBytes() const {
  if (buffered() < kPrefixBytes) return 0;
  return boost::endian::load_big_u32(reinterpret_cast<const unsigned char*>(&buffer_[start_ + 1]));
}

bool MessageReader::NextMayExceed(size_t bytes) const {
  return buffered() >= kPrefixBytes + NextBytes() && (buffer_[start_] != 0 || NextBytes() > bytes);
}

void MessageReader::Clear() {
  start_ = buffer_.size();
  arrivals_.clear();
  Trim();
}

void MessageReader::Trim() {
  std::string().swap(inflated_);
  if (start_ > 0 && buffer_.capacity() > kKeptBytes + (4 * buffered())) {
    buffer_.erase(0, std::exchange(start_, 0)).shrink_to_fit();
  }
}

absl::StatusOr<std::optional<std::string_view>> MessageReader::Next() {
  Trim();
  if (buffered() < kPrefixBytes) return std::nullopt;
  const char* prefix = &buffer_[start_];
  const size_t bytes = NextBytes();
  if (bytes > kMaxMessageBytes) return TooLarge();
  if (buffered() < kPrefixBytes + bytes) return std::nullopt;

  const std::string_view message = std::string_view(buffer_).substr(start_ + kPrefixBytes, bytes);
  start_ += kPrefixBytes + bytes;
  arrivals_.erase(arrivals_.begin(),
                  std::ranges::lower_bound(arrivals_, arrivals_.back().end - buffered(), {}, &Arrival::end));
  if (prefix[0] == 0) return message;
  if (prefix[0] != 1 || encoding_ == Encoding::kIdentity) {
    return absl::InternalError("a message's compressed flag is invalid, or is set without grpc-encoding");
  }
  if (encoding_ == Encoding::kUnsupported) {
    return absl::UnimplementedError("this grpc-encoding is not supported; use gzip, deflate or none");
  }
  RETURN_IF_ERROR(Inflate(message, inflated_));
  return std::string_view(inflated_);
}

std::optional<Duration> ParseTimeout(std::string_view text) {
  constexpr std::string_view kUnits = "numSMH";
  constexpr double kNanoseconds[] = {1, 1e3, 1e6, 1e9, 60e9, 3600e9};
  const size_t unit = text.empty() ? std::string_view::npos : kUnits.find(text.back());
  uint32_t count = 0;
  if (unit == std::string_view::npos || !absl::SimpleAtoi(text.substr(0, text.size() - 1), &count)) {
    return std::nullopt;
  }
  const std::chrono::duration<double, std::nano> timeout(count * kNanoseconds[unit]);
  if (timeout > std::chrono::days(1)) return std::nullopt;
  return std::chrono::duration_cast<Duration>(timeout);
}

std::string PercentEncode(std::string_view text) {
  std::string encoded;
  for (size_t i = 0; i < text.size(); ++i) {
    const char c = text[i];
    // HTTP/2 forbids a space at either end of a value.
    const bool inner_space = c == ' ' && i > 0 && i + 1 < text.size();
    if (inner_space || (c > ' ' && c <= '~' && c != '%')) {
      encoded += c;
    } else {
      absl::StrAppendFormat(&encoded, "%%%02X", static_cast<unsigned char>(c));
    }
  }
  return encoded;
}

std::string PercentDecode(std::string_view text) {
  std::string decoded;
  while (!text.empty()) {
    uint8_t byte = 0;
    const bool escaped = text.size() >= 3 && text[0] == '%' &&
                         std::from_chars(&text[1], &text[2] + 1, byte, 16).ptr == &text[2] + 1;
    decoded += escaped ? static_cast<char>(byte) : text[0];
    text.remove_prefix(escaped ? 3 : 1);
  }
  return decoded;
}

absl::StatusCode CodeForHttpStatus(int status) {
  switch (status) {
    case 400:
      return absl::StatusCode::kInternal;
    case 401:
      return absl::StatusCode::kUnauthenticated;
    case 403:
      return absl::StatusCode::kPermissionDenied;
    case 404:
      return absl::StatusCode::kUnimplemented;
    case 429:
    case 502:
    case 503:
    case 504:
      return absl::StatusCode::kUnavailable;
    default:
      return absl::StatusCode::kUnknown;
  }
}

absl::StatusCode CodeForReset(uint32_t http2_error) {
  switch (http2_error) {
    case NGHTTP2_REFUSED_STREAM:
      return absl::StatusCode::kUnavailable;
    case NGHTTP2_CANCEL:
      return absl::StatusCode::kCancelled;
    case NGHTTP2_ENHANCE_YOUR_CALM:
      return absl::StatusCode::kResourceExhausted;
    case NGHTTP2_INADEQUATE_SECURITY:
      return absl::StatusCode::kPermissionDenied;
    default:
      return absl::StatusCode::kInternal;
  }
}

}  // namespace genpin::rpc
