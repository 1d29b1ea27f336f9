// What `genpin publish EXPORT_DIR` finds in an export by the files' names, and the index that it builds.
// See journal/publishing-an-export.md.
#pragma once

#include <CLI/CLI.hpp>

#include "commands/cli/index.h"
#include "commands/publish/publish.h"
#include "rollout/operator/operator.h"

namespace genpin {

struct ExportArguments {
  Path directory;        // empty if the index is built already
  IndexArguments index;  // what the flags say of it
  std::optional<uint32_t> shards;
};

// Returns the option of the directory.
CLI::Option* AddExportFlags(CLI::App& command, ExportArguments& arguments);

// Fills in what the flags leave open, in both. It reads only small files.
absl::Status FindExportFiles(ExportArguments& arguments, PublishOptions& options);

// After that. The shards and the attributes' types are by default the cluster's.
absl::Status BuildExportIndex(Operator& cluster, const ExportArguments& arguments, const Path& out);

}  // namespace genpin
