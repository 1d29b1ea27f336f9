// The header `traceparent` of W3C Trace Context, by which a caller finds its request in a log.
#pragma once

#include <array>
#include <string_view>

namespace genpin::net {

// It holds nothing but the standard's hexadecimal ids, so it is safe to log.
class TraceParent {
 public:
  static constexpr std::string_view kHeader = "traceparent";

  TraceParent() = default;
  // A malformed one is none, as the standard demands.
  explicit TraceParent(std::string_view header) {
    constexpr std::string_view kForm = "xx-xxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxx-xxxxxxxxxxxxxxxx-xx";
    static_assert(kForm.size() == kLength);
    // Later versions may append fields.
    if (header.size() > kLength && header[kLength] == '-' && !header.starts_with("00"))
      header = header.substr(0, kLength);
    if (header.size() != kLength) return;
    for (size_t i = 0; i < kLength; ++i) {
      const char next = header[i];
      const bool is_digit = (next >= '0' && next <= '9') || (next >= 'a' && next <= 'f');
      if (kForm[i] == '-' ? next != '-' : !is_digit) return;
    }
    header.copy(text_.data(), kLength);
  }

  // Empty if there is none.
  std::string_view text() const { return {text_.data(), text_[0] == 0 ? 0 : kLength}; }

 private:
  static constexpr size_t kLength = 55;

  std::array<char, kLength> text_{};
};

}  // namespace genpin::net
