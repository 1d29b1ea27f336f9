#pragma once

#include <CLI/CLI.hpp>
#include <memory>
#include <string>
#include <vector>

#include "commands/cli/options.h"
#include "commands/input/declared_types.h"

namespace genpin {

// `source` is the argument that brings the attributes. The reader gives AttributeFile::Options::declared.
inline Flags<Schema> AddSchemaFlag(CLI::App& command, const std::string& source = "--attributes") {
  const auto given = std::make_shared<std::vector<std::string>>();
  command
      .add_option("--schema", *given,
                  "The types of attributes, as age=int64,premiere=time, or a file with one on each line")
      ->needs(source);
  return [given] { return ReadDeclarations(*given); };
}

}  // namespace genpin
