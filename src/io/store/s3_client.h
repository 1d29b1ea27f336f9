// The AWS SDK's client, set up for a store's URL.
#pragma once

#include <aws/s3/S3Client.h>

#include <memory>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "io/store/deadline.h"

namespace genpin {

struct S3Location {
  // `url` is s3://bucket/prefix?endpoint=URL&region=NAME, with everything after the bucket optional.
  static absl::StatusOr<S3Location> Parse(std::string_view url);

  std::string bucket;
  std::string prefix;    // empty, or ends in a slash
  std::string endpoint;  // empty means Amazon's
  std::string region;
};

// The client makes each request once, and gives up on one that stalls.
std::unique_ptr<Aws::S3::S3Client> MakeS3Client(const S3Location& location);

// A failure that the SDK did not see. It is worth another try.
Aws::S3::S3Error OwnError(std::string_view message);

// Whether the server has turned the request away, and asks for patience.
bool IsThrottling(const Aws::S3::S3Error& error);

// One request's retries. Throttling has a count of its own.
class S3Retries {
 public:
  // Whether to try again after `error`. Pauses first.
  bool Await(const Aws::S3::S3Error& error);

 private:
  int throttled_ = 0;
  int others_ = 0;
};

// Calls `attempt` until its outcome is a success, or not worth another try.
template <typename Attempt>
auto Retry(Attempt attempt) {
  using Outcome = decltype(attempt());
  for (S3Retries retries;;) {
    const absl::Status allowed = StoreDeadline::Check();
    if (!allowed.ok()) return Outcome(OwnError(allowed.message()));
    Outcome outcome = attempt();
    if (outcome.IsSuccess() || !retries.Await(outcome.GetError())) return outcome;
  }
}

// NOT_FOUND only for a missing key. `action` is such as "read s3://bucket/key".
absl::Status S3Failure(std::string_view action, const Aws::S3::S3Error& error);

}  // namespace genpin
