// The replica's half of one generation's index.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "base/file.h"
#include "genpin/internal/index.pb.h"
#include "search/index/formats.h"
#include "search/index/scan_pass.h"

namespace genpin {

// Immutable and thread-safe.
class Shard {
 public:
  // Copies the codes into memory, and keeps the file open for its float32 rows.
  static absl::StatusOr<std::unique_ptr<Shard>> Open(const Path& path);
  explicit Shard(ShardFile file) : file_(std::move(file)) {}

  uint32_t number() const { return file_.number[0]; }
  const ShardFile& file() const { return file_; }

  // Answers requests made by SearchBatch::Plan, all in one pass over the lists that they need: the
  // more queries in a call, the cheaper each is. Overwrites `replies`, one for each request.
  // A malformed request gets an empty reply. No other does.
  ScanStats Scan(std::span<const std::string_view> requests, std::span<std::string> replies) const;

  // Whether this machine's kernels reproduce the answer recorded at publish.
  absl::Status Check(const pb::ShardAnswer& known) const;

  // This machine's best few items by the codes alone. `query` [dim] is rotated and has length 1, and
  // `offset` is its score with the catalog's mean direction.
  pb::ShardAnswer Answer(std::span<const float> query, float offset) const;

 private:
  ShardFile file_;
};

}  // namespace genpin
