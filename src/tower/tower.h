// The user tower, run by ONNX Runtime.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "base/file.h"
#include "genpin/internal/manifest.pb.h"
#include "genpin/v1/candidates.pb.h"

namespace genpin {

// Checks a request against the API's limits, whatever the tower. Fails with INVALID_ARGUMENT.
absl::Status ValidateRequest(const v1::CandidatesRequest& request);

// Thread-safe. Runs on the calling thread alone.
class Tower {
 public:
  // External data lies beside `graph`, and must not change while the tower lives.
  static absl::StatusOr<std::unique_ptr<Tower>> Load(const Path& graph);
  ~Tower();

  size_t dim() const;

  // Fills `vectors` [requests, dim] for validated requests, and returns one status for each.
  // A request that makes the tower fail, or give a vector that is not finite, fails alone.
  std::vector<absl::Status> Embed(std::span<const v1::CandidatesRequest* const> requests,
                                  std::span<float> vectors) const;

  // Warms the weights, and checks that this machine reproduces the manifest's known answers.
  absl::Status Check(const pb::Manifest& manifest) const;
};

}  // namespace genpin
