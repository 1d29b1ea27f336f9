// The open-loop load generator.
#pragma once

#include <atomic>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "base/file.h"
#include "genpin/internal/load.pb.h"
#include "genpin/v1/candidates.pb.h"
#include "io/tls/security.h"

namespace genpin {

struct LoadOptions {
  enum class Interface : uint8_t { kStream, kUnary, kHttp };

  Interface interface = Interface::kStream;
  std::vector<std::string> gateways;  // the addresses of that interface
  Security security;
  double rate = 0;
  double seconds = 0;
  double warmup_seconds = 0;
  double start_at = 0;  // the earliest Unix time for the end of the warm-up
  Path record;          // empty means none
  uint64_t users = 0;   // a request without a routing key gets one of so many
  bool vary = false;    // more than the weights: see Variation
  size_t sample = 10'000;
};

// Sends `requests`, of which there must be some, at random. Setting `stop` ends the run early.
absl::StatusOr<pb::LoadSummary> RunLoad(const LoadOptions& options,
                                        std::span<const v1::CandidatesRequest> requests,
                                        const std::atomic<bool>& stop);

// The summary in a few lines, for a person.
std::string Describe(const pb::LoadSummary& summary);

}  // namespace genpin
