// SHA-256 digests, as lower-case hex.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "base/file.h"

struct evp_md_ctx_st;

namespace genpin {

class Sha256 {
 public:
  Sha256();
  void Update(std::string_view bytes);
  // Call once, after the last Update.
  std::string Finish();

 private:
  std::unique_ptr<evp_md_ctx_st, void (*)(evp_md_ctx_st*)> context_;
};

std::string Sha256Of(std::string_view bytes);

// Streams the file in constant memory.
absl::StatusOr<std::string> Sha256OfFile(const Path& path, Caching caching = Caching::kUsual);

}  // namespace genpin
