// What an export keeps beside its vectors.
#pragma once

#include <string_view>

#include "commands/input/items.h"
#include "commands/input/s3_copies.h"

namespace genpin {

// For S3Copies::Fetch.
inline std::vector<Path> NoCompanions(const Path&) { return {}; }

// Copies those that are in S3, with their seal and the file that names their run.
absl::StatusOr<ItemFiles> FetchItemFiles(ItemFiles files, const S3Copies& copies, const Progress& progress);

// FAILED_PRECONDITION if that file names another run.
absl::Status CheckStatedRun(const Path& vectors, std::string_view run);

}  // namespace genpin
