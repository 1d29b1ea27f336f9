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

// The distance from `a` to `b`, as a share of a's length.
double RelativeDistance(std::span<const float> a, std::span<const float> b);
// What the API promises.
inline constexpr double kVectorTolerance = 1e-3;
// Whether two runs of a tower agree within that.
bool SameUserVector(std::span<const float> a, std::span<const float> b);

class Signature;
class TowerSession;

// Thread-safe. The calling thread waits while a child process runs the graph. The weights lie once in private
// memory, about as much as their files, which are never read again.
class Tower {
 public:
  using Requests = std::span<const v1::CandidatesRequest* const>;

  // A published tower, whose external data lies beside `graph`. DATA_LOSS if a file is not the
  // manifest's, and FAILED_PRECONDITION if this machine does not reproduce the known answers.
  static absl::StatusOr<std::unique_ptr<Tower>> Load(const Path& graph, const pb::Manifest& manifest);
  // An export's tower, with the ports that FindPorts gives unaided.
  static absl::StatusOr<std::unique_ptr<Tower>> Load(const Path& graph);
  // Many towers may share a session.
  static absl::StatusOr<std::unique_ptr<Tower>> Create(std::shared_ptr<const TowerSession> session,
                                                       const pb::TowerPorts& ports);
  ~Tower();

  size_t dim() const { return dim_; }
  // For each user: more than one if the output is [batch, vectors, dim].
  size_t vectors() const { return vectors_; }
  const std::shared_ptr<const TowerSession>& session() const { return session_; }
  const pb::TowerPorts& ports() const { return ports_; }
  // 0 if the graph takes any length.
  size_t fixed_history() const;
  bool narrow_ids() const;  // int32
  bool CanBatch() const;
  // Of CPU for a request, if it is known.
  double usual_seconds() const { return usual_seconds_; }

  // Whether the request has the features that this tower needs. Embed checks this too.
  absl::Status Accepts(const v1::CandidatesRequest& request) const;
  // An accepted request with only its newest `views`.
  v1::CandidatesRequest Shorten(const v1::CandidatesRequest& request, size_t views) const;
  // An accepted request as it was so many `views` earlier.
  v1::CandidatesRequest WithoutNewest(const v1::CandidatesRequest& request, size_t views) const;
  // Those for which the graph has a default.
  std::vector<std::string> OptionalFeatures() const;

  // Fills `vectors` [requests, vectors(), dim] for validated requests, and returns one status for each.
  // Each has a run of its own, unless the ports allow batches. A request fails alone if the tower fails or
  // crashes on it, gives a vector that is not finite, or takes too much time or memory.
  // If given, `seconds` grow by the CPU that each request took. The runs sleep for `rest` times as long as
  // they compute, in slices of a few milliseconds.
  std::vector<absl::Status> Embed(Requests requests, std::span<float> vectors, std::span<double> seconds = {},
                                  double rest = 0) const;

  // The same for a caller that has no deadline. A machine that stalls charges a run for the time, so a
  // request fails only if it does so again on its own. Returns the first such failure.
  absl::Status EmbedAll(Requests requests, std::span<float> vectors) const;

  // The vectors of one request, with `padding` further empty slots unless its length is fixed.
  absl::StatusOr<std::vector<float>> EmbedAlone(const v1::CandidatesRequest& request,
                                                size_t padding = 0) const;
  // Whether it gives a manifest's known answer. It fails if the run could not tell.
  absl::StatusOr<bool> Gives(pb::TowerAnswer known, double tolerance = kVectorTolerance) const;

 private:
  struct Row {
    size_t request;
    size_t slots;
  };
  using Batch = std::span<const Row>;

  Tower();
  absl::Status FindRowShape();
  size_t NextBatchSize(Requests requests, Batch sorted) const;
  std::vector<absl::Status> Embed(Requests requests, size_t padding, double patience,
                                  std::span<float> vectors, std::span<double> seconds = {},
                                  double rest = 0) const;

  std::shared_ptr<const TowerSession> session_;
  pb::TowerPorts ports_;
  std::string serialised_ports_;
  std::unique_ptr<const Signature> signature_;
  std::vector<int64_t> row_shape_;
  double usual_seconds_ = 0;
  size_t dim_ = 0;
  size_t vectors_ = 0;
};

}  // namespace genpin
