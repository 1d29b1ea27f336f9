// Small made-up generations, for tests and the simulation.
#pragma once

#include <cstdint>
#include <string>

#include "base/sha256.h"
#include "base/status.h"
#include "rollout/manifest/manifest.h"
#include "rollout/record/store/store_layout.h"

namespace genpin {

// Manifests with the same `tower`, or the same `index`, share those files.
inline pb::Manifest SampleManifest(uint64_t tower, uint64_t index, uint32_t shards) {
  const auto describe = [](pb::FileRef& file, const std::string& name) {
    file.set_name(name);
    file.set_sha256(Sha256Of(name));
  };
  pb::Manifest manifest;
  manifest.set_format(kManifestFormat);
  describe(*manifest.add_tower_files(), absl::StrCat("tower", tower));
  describe(*manifest.mutable_index()->mutable_routing(), absl::StrCat("routing", index));
  for (uint32_t shard = 0; shard < shards; ++shard) {
    describe(*manifest.mutable_index()->add_shards(), absl::StrCat("shard", index, ".", shard));
  }
  return manifest;
}

// Returns the digest. The catalog's store must not read the files, as a MemoryStore does not.
inline absl::StatusOr<std::string> PutSample(const StoreLayout& catalog, const pb::Manifest& manifest) {
  for (const pb::FileRef& file : AllFiles(manifest)) RETURN_IF_ERROR(catalog.PutFile(file, file.name()));
  return catalog.PutManifest(manifest);
}

}  // namespace genpin
