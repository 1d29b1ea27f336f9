// A fuzz target gives a parser arbitrary bytes. It may refuse them, but must not crash, hang, leak
// or take memory without bound.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/file.h"

namespace genpin::fuzz {

// Define one at namespace scope. `seeds` makes valid inputs for the fuzzer to start from.
struct Target {
  Target(const char* name, std::vector<std::string> (*seeds)(), void (*run)(std::string_view)) noexcept;
};

// Writes `bytes` under `name` in this process's scratch directory.
Path AsFile(std::string_view name, std::string_view bytes);
const Path& Scratch();

}  // namespace genpin::fuzz
