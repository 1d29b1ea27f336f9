// The work of `genpin index build`, which `genpin publish` does too if it is given an export.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "commands/cli/options.h"
#include "commands/input/attribute_file.h"
#include "commands/input/items.h"
#include "search/build/build.h"

namespace genpin {

struct IndexArguments {
  ItemFiles files;
  Path attributes;
  Flags<Schema> read_schema;
  AttributeFile::Options types;  // of the attributes
  BuildOptions build;
  std::optional<std::string> partition_by;
  std::optional<std::string> recent_by;  // empty for none
  std::vector<std::string> positions;
  std::optional<std::string> as_of;
  Path out;
  std::string store;            // empty if `publish` is to store the index
  uint64_t expected_items = 0;  // 0 if not stated
};

// It ignores `store`. After a signal, its temporary files stay beside `out`.
absl::Status BuildIndexDirectory(IndexArguments arguments);

}  // namespace genpin
