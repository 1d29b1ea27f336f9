// Local copies of inputs that are given as s3://bucket/key[?endpoint=URL], since their readers seek.
#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "base/file.h"
#include "base/progress.h"

namespace genpin {

inline bool IsS3Url(std::string_view input) { return input.starts_with("s3://"); }

// One thread at a time.
class S3Copies {
 public:
  // The files that belong beside this one, if they exist.
  using Companions = absl::FunctionRef<std::vector<Path>(const Path&)>;

  // The caller removes `directory`, which is made when it is first needed.
  explicit S3Copies(Path directory) : directory_(std::move(directory)) {}

  // Copies an object, or all those under a prefix, with its companions, and returns the copy's path. Refuses
  // objects that have changed since this or any earlier Fetch listed them. An `input` that is no URL is
  // returned as it is.
  absl::StatusOr<Path> Fetch(const Path& input, Companions companions, const Progress& progress) const;

  // Puts the URLs back in place of the copies' paths.
  std::string WithUrls(std::string_view message) const;

 private:
  Path directory_;
  mutable std::vector<std::function<absl::Status()>> unchanged_;  // a check for each input so far
};

}  // namespace genpin
