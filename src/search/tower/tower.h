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

inline constexpr int kMaxRequestIds = 10'000;  // in a history, and in an exclusion list
inline constexpr uint32_t kMaxRequestCount = 2'000;

// Checks a request against the API's limits, whatever the tower. Fails with INVALID_ARGUMENT.
absl::Status ValidateRequest(const v1::CandidatesRequest& request);

// Whether two runs of a tower agree, within what the API promises.
bool SameUserVector(std::span<const float> a, std::span<const float> b);

// Thread-safe. Runs on the calling thread alone.
class Tower {
 public:
  using Requests = std::span<const v1::CandidatesRequest* const>;

  // External data lies beside `graph`, and must not change while the tower lives. The tower takes
  // about as much memory as its files, and has no page left to fault in when this returns.
  static absl::StatusOr<std::unique_ptr<Tower>> Load(const Path& graph);
  ~Tower();

  size_t dim() const { return dim_; }
  // Empty if the graph's metadata names none.
  const std::string& training_run() const { return training_run_; }
  // Relative to the graph's directory: the graph first, then its external data.
  const std::vector<std::string>& files() const { return files_; }

  // Whether the request has the features that this tower needs. Embed checks this too.
  absl::Status Accepts(const v1::CandidatesRequest& request) const;
  // The same user's request, before the first view.
  v1::CandidatesRequest WithoutHistory(const v1::CandidatesRequest& request) const;

  // Fills `vectors` [requests, dim] for validated requests, and returns one status for each.
  // A request that makes the tower fail, or give a vector that is not finite, fails alone.
  std::vector<absl::Status> Embed(Requests requests, std::span<float> vectors) const;

  // The vector of one accepted request, with `padding` further empty slots if the tower takes them.
  absl::StatusOr<std::vector<float>> EmbedAlone(const v1::CandidatesRequest& request,
                                                size_t padding = 0) const;

  // Checks that this machine reproduces the manifest's known answers.
  absl::Status Check(const pb::Manifest& manifest) const;

 private:
  struct Model;
  class Job;

  Tower();
  absl::Status Open(const Path& graph);

  std::unique_ptr<Model> model_;
  size_t dim_ = 0;
  std::string training_run_;
  std::vector<std::string> files_;
};

}  // namespace genpin
