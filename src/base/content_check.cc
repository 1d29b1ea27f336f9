#include "base/content_check.h"

#include <openssl/evp.h>
#include <openssl/rand.h>

#include "absl/base/no_destructor.h"
#include "absl/container/flat_hash_map.h"
#include "absl/log/check.h"
#include "absl/synchronization/mutex.h"

namespace genpin {
namespace {

// Smaller files take no time to hash.
constexpr uint64_t kLeastRemembered = 1 << 20;
constexpr size_t kMostRemembered = 2048;
constexpr size_t kLongestUpdate = 1 << 30;

// Of contents, by their SHA-256. An entry stays true whatever becomes of a file.
class KnownTags {
 public:
  static KnownTags& Get() {
    static absl::NoDestructor<KnownTags> tags;
    return *tags;
  }

  KnownTags() { CHECK_EQ(RAND_bytes(key_.data(), static_cast<int>(key_.size())), 1); }
  const unsigned char* key() const { return key_.data(); }

  std::optional<ContentCheck::Tag> Find(std::string_view sha256) {
    const absl::MutexLock lock(mutex_);
    const auto found = tags_.find(sha256);
    return found == tags_.end() ? std::nullopt : std::optional(found->second);
  }
  void Add(const std::string& sha256, const ContentCheck::Tag& tag) {
    const absl::MutexLock lock(mutex_);
    if (tags_.size() == kMostRemembered) tags_.clear();
    tags_[sha256] = tag;
  }

 private:
  std::array<unsigned char, 16> key_{};
  absl::Mutex mutex_;
  absl::flat_hash_map<std::string, ContentCheck::Tag> tags_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace

ContentCheck::ContentCheck() : ContentCheck("") {}

ContentCheck::ContentCheck(std::string_view expected_sha256)
    : expected_(expected_sha256),
      known_(KnownTags::Get().Find(expected_sha256)),
      gmac_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
  constexpr std::array<unsigned char, 12> kNonce{};
  CHECK(EVP_EncryptInit_ex(gmac_.get(), EVP_aes_128_gcm(), nullptr, KnownTags::Get().key(), kNonce.data()));
}

void ContentCheck::Update(std::string_view bytes) {
  bytes_ += bytes.size();
  if (!known_) hash_.Update(bytes);
  for (size_t at = 0; at < bytes.size(); at += kLongestUpdate) {
    const std::string_view piece = bytes.substr(at, kLongestUpdate);
    int taken = 0;
    // With no output, GCM only authenticates.
    CHECK(EVP_EncryptUpdate(gmac_.get(), nullptr, &taken,
                            reinterpret_cast<const unsigned char*>(piece.data()),
                            static_cast<int>(piece.size())));
  }
}

std::string ContentCheck::Finish() {
  Tag tag{};
  int written = 0;
  CHECK(EVP_EncryptFinal_ex(gmac_.get(), tag.data(), &written));
  CHECK(EVP_CIPHER_CTX_ctrl(gmac_.get(), EVP_CTRL_GCM_GET_TAG, static_cast<int>(tag.size()), tag.data()));
  if (known_) return tag == *known_ ? expected_ : "";
  std::string digest = hash_.Finish();
  if (bytes_ >= kLeastRemembered) KnownTags::Get().Add(digest, tag);
  return digest;
}

}  // namespace genpin
