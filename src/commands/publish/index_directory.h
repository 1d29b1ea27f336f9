// Where `index build` writes: the output holds the earlier index until the new one is whole.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "absl/status/statusor.h"
#include "base/file.h"
#include "search/format/local_index.h"

namespace genpin {

class IndexDirectory {
 public:
  // Refuses an `out` that holds anything but an index, or that another build is writing. Removes
  // what a killed build has left.
  static absl::StatusOr<IndexDirectory> Begin(const Path& out);
  IndexDirectory(IndexDirectory&&) = default;
  // Removes the workplace.
  ~IndexDirectory();

  // A hidden directory beside the output, for any temporary file.
  const Path& workplace() const { return lock_.path(); }
  // An empty directory for the new index.
  Path fresh() const { return workplace() / "fresh"; }

  // Adds item_shards.npy to the new index, and moves it into place.
  absl::Status Finish(std::span<const uint16_t> item_shards) const;

  // Removes a workplace that a build may still be writing to.
  static void Abandon(const Path& workplace);

 private:
  IndexDirectory(Path out, File lock) : out_(std::move(out)), lock_(std::move(lock)) {}

  Path out_;
  File lock_;
};

// The ids of the index in `directory` as its input had them, or ascending if item_shards.npy does not tell.
std::vector<int64_t> IdsInInputOrder(const Path& directory, const LocalIndex& index);

}  // namespace genpin
