// The artifacts on a node's disk:
//
//   files/DIGEST          a whole file, which matched its digest when it arrived
//   files/DIGEST.part     a download to resume
//   generations/ID/NAME   hard links, so a file that no generation links to is garbage
//
// Whole files are synced, so that a cluster comes back from a power loss without fetching them again.
// Partial files and links are not: every load verifies its files and makes its links afresh.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "base/content_check.h"
#include "base/file.h"
#include "genpin/internal/index.pb.h"

namespace genpin {

// One file on its way in. Dropping it keeps what has arrived for the next attempt.
class Download {
 public:
  uint64_t offset() const { return offset_; }
  bool complete() const { return offset_ == expected_.bytes(); }
  // Whether another download of the same file has gone on, or has finished it, since this one last wrote.
  bool Overtaken() const;
  // DATA_LOSS if the file would grow longer than it should be.
  absl::Status Append(std::string_view bytes);
  // Moves the file into the cache, or discards it with DATA_LOSS if it does not match its digest.
  absl::Status Finish() &&;

 private:
  friend class DiskCache;
  Download(pb::FileRef expected, File part, Path destination)
      : expected_(std::move(expected)), part_(std::move(part)), destination_(std::move(destination)) {}

  pb::FileRef expected_;
  File part_;
  Path destination_;
  ContentCheck check_{expected_.sha256()};
  uint64_t offset_ = 0;
  bool overran_ = false;
};

// One thread changes the cache. Any thread may open files, and may Write and Drop a file of its own, which
// the next Clean removes.
class DiskCache {
 public:
  // Whether a generation that has served may stay for a rollback. `model` is as for MarkServed.
  using MayStay = absl::FunctionRef<bool(std::string_view model, uint64_t generation)>;
  static bool Any(std::string_view /*model*/, uint64_t /*generation*/) { return true; }
  static bool None(std::string_view /*model*/, uint64_t /*generation*/) { return false; }

  explicit DiskCache(const Path& directory)
      : files_(directory / "files"), generations_(directory / "generations") {}

  // Does not verify. `digest` may come from the network.
  absl::StatusOr<File> OpenFile(std::string_view digest) const;
  // The same for what has arrived of a download.
  absl::StatusOr<File> OpenPart(std::string_view digest) const;
  // Reads the whole file. NOT_FOUND if there is none. DATA_LOSS if it was damaged, and is now removed.
  // One that cannot be read stays.
  absl::Status Verify(const std::string& digest) const;
  // Changes when the file is written, cut short, replaced or removed, and costs no reading.
  std::string Stamp(const std::string& digest) const;
  // What arrives belongs to `generation`, and is cleaned up with it.
  absl::StatusOr<Download> Resume(uint64_t generation, const pb::FileRef& file) const;

  // For small files, such as manifests. Fails as Verify does.
  absl::StatusOr<std::string> ReadIntact(const std::string& digest) const;
  absl::Status Write(std::string_view content) const;
  // Removes such a file, if it is there.
  void Drop(const std::string& digest) const;

  // Gives a cached file its name in the generation's directory, and returns that path.
  absl::StatusOr<Path> Link(uint64_t generation, const Path& name, const std::string& digest) const;
  // Makes a cached file belong to the generation, without a name.
  absl::Status Hold(uint64_t generation, const std::string& digest) const;
  // Undoes that for a shard, whole or partial, so that the next Clean may remove it.
  void Release(uint64_t generation, const pb::FileRef& shard) const;
  // `model` is empty for `default`.
  void MarkServed(uint64_t generation, std::string_view model = "") const;

  // Removes the generations before `before`, except those `in_use` and each model's newest other one that
  // `may_stay`, so that a rollback reads nothing from the store. Then removes the files that no generation
  // holds.
  void Clean(uint64_t before, std::span<const uint64_t> in_use, MayStay may_stay = Any) const;

 private:
  Path DirectoryOf(uint64_t generation) const { return generations_ / std::to_string(generation); }

  Path files_;
  Path generations_;
};

}  // namespace genpin
