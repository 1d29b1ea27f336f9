#include "rollout/manifest/row_tags.h"

#include <openssl/evp.h>

#include <algorithm>
#include <array>
#include <memory>

#include "absl/log/check.h"
#include "absl/strings/str_format.h"
#include "base/mix.h"
#include "base/sha256.h"

namespace genpin {

// Not by the class Sha256, whose set-up costs as much as hashing a row.
std::vector<int64_t> RowTags(const pb::IndexSeal& seal, std::span<const int64_t> ids,
                             std::span<const float> vectors) {
  if (ids.empty()) return {};
  std::string key = seal.checkpoint();
  for (const std::string& step : seal.steps()) key = Sha256Of(key + step);

  const std::unique_ptr<EVP_MD_CTX, void (*)(EVP_MD_CTX*)> hash(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  CHECK(EVP_DigestInit_ex2(hash.get(), EVP_sha256(), nullptr));
  std::vector<int64_t> tags(ids.size());
  std::vector<float> row(vectors.size() / ids.size());
  for (size_t i = 0; i < ids.size(); ++i) {
    // Adding zero turns -0 into 0, as some engines do when they join or group rows.
    std::ranges::transform(vectors.subspan(i * row.size(), row.size()), row.begin(),
                           [](float value) { return value + 0.0F; });
    std::array<int64_t, 4> digest{};
    CHECK(EVP_DigestInit_ex2(hash.get(), nullptr, nullptr) &&
          EVP_DigestUpdate(hash.get(), key.data(), key.size()) &&
          EVP_DigestUpdate(hash.get(), &ids[i], sizeof(int64_t)) &&
          EVP_DigestUpdate(hash.get(), row.data(), row.size() * sizeof(float)) &&
          EVP_DigestFinal_ex(hash.get(), reinterpret_cast<unsigned char*>(digest.data()), nullptr));
    tags[i] = digest[0];
  }
  return tags;
}

bool SameCheckpoint(const pb::IndexSeal& a, const pb::IndexSeal& b) {
  return std::ranges::equal(a.steps(), b.steps()) &&
         (a.checkpoint() == b.checkpoint() || a.checkpoint() == b.former_checkpoint() ||
          a.former_checkpoint() == b.checkpoint());
}

size_t FirstWrongTag(const pb::IndexSeal& seal, std::span<const int64_t> ids, std::span<const float> vectors,
                     std::span<const int64_t> tags) {
  const std::vector<int64_t> due = RowTags(seal, ids, vectors);
  const size_t wrong = std::ranges::mismatch(due, tags).in1 - due.begin();
  if (wrong == tags.size() || seal.former_checkpoint().empty()) return wrong;
  pb::IndexSeal former = seal;
  former.set_checkpoint(seal.former_checkpoint());
  former.clear_former_checkpoint();
  return std::max(wrong, FirstWrongTag(former, ids, vectors, tags));
}

std::string IdsDigest(std::span<const int64_t> ids) {
  uint64_t sum = 0;
  for (const int64_t id : ids) sum += Mix(id);
  return absl::StrFormat("%016x", sum);
}

}  // namespace genpin
