#include "rollout/manifest/manifest.h"

#include <algorithm>

#include "absl/algorithm/container.h"
#include "base/file.h"
#include "base/json.h"
#include "base/sha256.h"
#include "base/status.h"
#include "rollout/manifest/generation.h"

namespace genpin {
namespace {

bool StaysInside(const Path& name) {
  const Path normal = name.lexically_normal();
  return normal.is_relative() && normal.has_filename() && normal != "." &&
         !absl::c_linear_search(normal, Path(".."));
}

}  // namespace

absl::StatusOr<pb::Manifest> ParseManifest(std::string_view json, std::string_view digest) {
  const std::string what = absl::StrCat("manifest ", digest);
  if (Sha256Of(json) != digest) {
    return absl::DataLossError(absl::StrCat(what, " does not match its checksum; publish again"));
  }
  pb::Manifest manifest;
  RETURN_IF_ERROR(Annotate(FromJson(json, manifest), what));
  RETURN_IF_ERROR(CheckFormat(what, manifest.format(), kManifestFormat));
  if (manifest.tower_files().empty() || manifest.index().shards().empty()) {
    return absl::DataLossError(absl::StrCat(what, " lacks a tower or an index; publish again"));
  }
  for (const pb::FileRef& file : AllFiles(manifest)) {
    if (IsDigest(file.sha256()) && StaysInside(file.name())) continue;
    return absl::DataLossError(
        absl::StrCat(what, " has a bad name or digest for \"", file.name(), "\"; publish again"));
  }
  return manifest;
}

std::vector<pb::FileRef> GatewayFiles(const pb::Manifest& manifest) {
  std::vector<pb::FileRef> files(manifest.tower_files().begin(), manifest.tower_files().end());
  files.push_back(manifest.index().routing());
  return files;
}

uint64_t TowerLoadBytes(const pb::Manifest& manifest) {
  if (manifest.tower_load_bytes() > 0) return manifest.tower_load_bytes();
  // Without a measurement: a look-up table in external data is held once. Any other weight may be held
  // as read, as ONNX Runtime's copy and as its packed form. Every run reads all of those, so a tower that
  // answers in time has few.
  constexpr uint64_t kCopies = 3;
  constexpr uint64_t kMostComputedWith = 256 << 20;
  uint64_t graph = 0;
  uint64_t external = 0;
  for (int i = 0; const pb::FileRef& file : manifest.tower_files())
    (i++ == 0 ? graph : external) += file.bytes();
  return (kCopies * graph) + external + ((kCopies - 1) * std::min(external, kMostComputedWith));
}

std::vector<pb::FileRef> AllFiles(const pb::Manifest& manifest) {
  std::vector<pb::FileRef> files = GatewayFiles(manifest);
  files.insert(files.end(), manifest.index().shards().begin(), manifest.index().shards().end());
  return files;
}

}  // namespace genpin
