#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "base/clock.h"

namespace genpin {

// One try of a request at one gateway. The request is serialised once, by the thread that sends it
// and so has it in cache, and all its attempts share those bytes.
struct Attempt {
  // Appends a CandidatesRequest with this attempt's tag and timeout.
  void AppendRequest(std::string& out) const;
  // Appends the same as one of a RequestBatch's requests.
  void AppendToBatch(std::string& out) const;
  size_t RequestBytes() const;

  std::shared_ptr<const std::string> request;
  uint64_t tag = 0;  // unique within the client
  uint32_t timeout_ms = 0;
  Instant deadline;
};

}  // namespace genpin
