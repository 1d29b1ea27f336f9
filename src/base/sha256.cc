#include "base/sha256.h"

#include <fcntl.h>
#include <openssl/evp.h>

#include "absl/log/check.h"
#include "absl/strings/escaping.h"
#include "base/content_check.h"
#include "base/pieces.h"
#include "base/status.h"

namespace genpin {

Sha256::Sha256() : context_(EVP_MD_CTX_new(), EVP_MD_CTX_free) {
  CHECK(EVP_DigestInit_ex(context_.get(), EVP_sha256(), nullptr));
}

void Sha256::Update(std::string_view bytes) {
  CHECK(EVP_DigestUpdate(context_.get(), bytes.data(), bytes.size()));
}

std::string Sha256::Finish() {
  std::string digest(32, '\0');
  CHECK(EVP_DigestFinal_ex(context_.get(), reinterpret_cast<unsigned char*>(digest.data()), nullptr));
  return absl::BytesToHexString(digest);
}

std::string Sha256Of(std::string_view bytes) {
  Sha256 hash;
  hash.Update(bytes);
  return hash.Finish();
}

absl::StatusOr<std::string> Sha256OfFile(const Path& path, Caching caching) {
  ASSIGN_OR_RETURN(const File file, File::Open(path, O_RDONLY, caching));
  ContentCheck hash;
  RETURN_IF_ERROR(ReadPieces(file, 0, 1 << 18, [&](std::string_view piece) {
    hash.Update(piece);
    return absl::OkStatus();
  }));
  return hash.Finish();
}

}  // namespace genpin
