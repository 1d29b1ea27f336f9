// Whether some bytes are those with a given SHA-256, which is computed only the first time.
//
// A node reads a file as it arrives, as it loads, and every hour. Beside the first SHA-256 this process takes
// a GMAC under a secret key, which is ten times as fast, and later readings compare only that. No tag leaves
// the process, so other bytes pass with a chance of under 2^-90, whoever chose them.
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/sha256.h"

struct evp_cipher_ctx_st;

namespace genpin {

class ContentCheck {
 public:
  using Tag = std::array<unsigned char, 16>;

  // For bytes whose digest is yet to be learnt.
  ContentCheck();
  explicit ContentCheck(std::string_view expected_sha256);

  void Update(std::string_view bytes);
  // Call one of these two, once. The digest is empty if it is only known not to be the expected one.
  std::string Finish();
  bool Matches() { return Finish() == expected_; }

  // Whether it is spared the SHA-256.
  bool quick() const { return known_.has_value(); }

 private:
  std::string expected_;
  std::optional<Tag> known_;
  Sha256 hash_;
  std::unique_ptr<evp_cipher_ctx_st, void (*)(evp_cipher_ctx_st*)> gmac_;
  uint64_t bytes_ = 0;
};

}  // namespace genpin
