// The process that runs a tower for one thread of its grandparent. It is a fork of the host.
#pragma once

#include <cstdint>
#include <string_view>

#include "tower/process/pipe.h"
#include "tower/process/runtime.h"

namespace genpin {

// What a runner may take beside its Arena at most, such as for strings.
inline constexpr uint64_t kRunnerHeapBytes = 256 << 20;

// A figure of /proc/self/status, such as "VmRSS:".
uint64_t ProcessBytes(std::string_view field);

// From now on a crash of this thread tells the other end what ended the process. It leaves no core file,
// which would hold users' requests.
void ReportDeathTo(const Pipe& pipe);

// Answers calls until the pipe closes, and then ends the process. `pool` is as for an Arena.
[[noreturn]] void ServeRuns(const Runtime& runtime, int pool, Pipe& pipe);

}  // namespace genpin
