// How frames lie on the wire. Only this module includes it.
#pragma once

#include <array>
#include <bit>
#include <string>
#include <string_view>
#include <type_traits>

#include "io/frames/frame.h"

namespace genpin::wire {

inline constexpr uint32_t kMagic = 0x4e495047;  // "GPIN"

struct Header {
  uint32_t magic = kMagic;
  uint32_t version = kFrameVersion;
  FrameKind kind = FrameKind::kInquiry;
  Priority priority = Priority::kOrdinary;
  std::array<uint8_t, 2> version3_flags{};  // both of these are zero in version 4
  uint32_t body_bytes = 0;
  uint32_t id = 0;
  std::array<char, 28> version3_fields{};
  DataName name;
};

static_assert(std::endian::native == std::endian::little);
static_assert(sizeof(Header) == sizeof(HeaderBytes));

template <typename T>
  requires std::has_unique_object_representations_v<T>
std::string_view BytesOf(const T* values, size_t count = 1) {
  return {reinterpret_cast<const char*>(values), count * sizeof(T)};
}

absl::Status DecodeShards(std::string_view bytes, Frame& frame);

// Version 3 has no sections: its header holds the terms or the report, and its body the shards and the
// payload.
absl::Status DecodeVersion3(const Header& header, std::string_view body, Frame& frame);
// Fills in the header, and appends what follows it.
void EncodeVersion3(const Frame& frame, Header& header, std::string& head);

}  // namespace genpin::wire
