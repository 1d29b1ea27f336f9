// The AWS SDK's client, set up for a store's URL.
#pragma once

#include <aws/s3/S3Client.h>

#include <memory>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"

namespace genpin {

struct S3Location {
  // `url` is s3://bucket/prefix?endpoint=URL&region=NAME, with everything after the bucket optional.
  static absl::StatusOr<S3Location> Parse(std::string_view url);

  std::string bucket;
  std::string prefix;    // empty, or ends in a slash
  std::string endpoint;  // empty means Amazon's
  std::string region;
};

// The client retries each request a few times, and gives up on one that stalls.
std::unique_ptr<Aws::S3::S3Client> MakeS3Client(const S3Location& location);

// NOT_FOUND only for a missing key. `action` is such as "read s3://bucket/key".
absl::Status S3Failure(std::string_view action, const Aws::S3::S3Error& error);

}  // namespace genpin
