// The files of a manifest, on the publisher's disk.
#pragma once

#include <map>
#include <string>

#include "absl/status/statusor.h"
#include "base/file.h"
#include "base/progress.h"
#include "genpin/internal/manifest.pb.h"
#include "rollout/record/store/store_layout.h"

namespace genpin {

// Verifies the index's files. The tower's have the digests of what its trial read.
// Returns each file's path, by digest. Several threads call `verified` with the numbers of the shards, each
// while the page cache still has its file.
absl::StatusOr<std::map<std::string, Path>> ChecksumFiles(const Path& tower_directory,
                                                          const Path& index_directory,
                                                          const pb::Manifest& manifest,
                                                          const Progress& progress,
                                                          absl::FunctionRef<void(size_t)> verified);

// An error begins with `outcome`, and goes on with the file that could not be stored.
absl::Status UploadFiles(const StoreLayout& catalog, std::vector<pb::FileRef> files,
                         const std::map<std::string, Path>& sources, std::string_view outcome,
                         const Progress& progress);

}  // namespace genpin
