// Each command of the program lives in a file of its own, and registers itself here.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <vector>

#include "absl/status/status.h"

namespace genpin {

// Define one at namespace scope. `add` adds a subcommand to the program. `order` places it in --help.
struct Command {
  Command(int order, void (*add)(CLI::App&)) noexcept;
};

// Runs `action` if `command` is chosen. An error is printed, and the program exits with 1.
void OnRun(CLI::App& command, std::function<absl::Status()> action);

}  // namespace genpin
