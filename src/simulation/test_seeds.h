// Runs a simulation with many seeds, or with the one in GENPIN_SEED, whose run it then prints.
#pragma once

#include <cstdint>
#include <cstdlib>
#include <iostream>
#include <optional>
#include <string>
#include <vector>

#include "absl/log/globals.h"
#include "absl/strings/numbers.h"
#include "base/threads.h"

namespace genpin::simulation {

inline std::optional<uint64_t> Setting(const char* name) {
  const char* text = std::getenv(name);
  uint64_t number = 0;
  return text != nullptr && absl::SimpleAtoi(text, &number) ? std::optional(number) : std::nullopt;
}

template <typename Result, typename Planted>
std::vector<Result> Play(Result (*simulate)(uint64_t, Planted, std::string*), uint64_t first, uint64_t count,
                         Planted bug) {
  absl::SetMinLogLevel(absl::LogSeverityAtLeast::kWarning);
  std::vector<Result> outcomes(count);
  if (const std::optional<uint64_t> seed = Setting("GENPIN_SEED")) {
    std::string trace;
    outcomes = {simulate(*seed, bug, &trace)};
    std::cout << trace;
  } else {
    ParallelFor(count, [&](size_t index) { outcomes[index] = simulate(first + index, bug, nullptr); });
  }
  return outcomes;
}

}  // namespace genpin::simulation
