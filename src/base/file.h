// Local files. Every error names its path.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"

namespace genpin {

using Path = std::filesystem::path;

enum class Caching : uint8_t {
  kUsual,
  // For a file that is read or written in order: what has been passed leaves the page cache. So deleting the
  // file later frees no memory, which can stall a virtual machine (journal/keeping-memory.md).
  kNone,
};

// An open file. Reads and writes are positional, so threads may share it.
class File {
 public:
  // `flags` are those of open(2).
  static absl::StatusOr<File> Open(const Path& path, int flags, Caching caching = Caching::kUsual);
  File(File&& other) noexcept;
  File& operator=(File&& other) noexcept;
  ~File();

  absl::StatusOr<uint64_t> Size() const;
  // Reads exactly `bytes`, or fails with DATA_LOSS if the file ends first.
  absl::Status Read(uint64_t offset, void* out, size_t bytes) const;
  absl::Status Write(uint64_t offset, const void* data, size_t bytes) const;
  absl::Status Sync() const;

  int descriptor() const { return descriptor_; }
  const Path& path() const { return path_; }

 private:
  File(Path path, int descriptor, Caching caching)
      : path_(std::move(path)), descriptor_(descriptor), caching_(caching) {}
  void Uncache(uint64_t begin, uint64_t end) const;

  Path path_;
  int descriptor_;
  Caching caching_;
};

absl::StatusOr<std::string> ReadFile(const Path& path);
// These two also take a pipe or a socket, and wait for one that does not block. `name` is for errors.
absl::StatusOr<std::string> ReadToEnd(int descriptor, const Path& name);
// Returns 0, or an errno.
int WriteAll(int descriptor, std::string_view bytes);

// Makes the creations and renames in `directory` durable.
absl::Status SyncDirectory(const Path& directory);

// Replaces `path` durably: after a crash it holds the old or the new content, whole.
absl::Status WriteFileAtomically(const Path& path, std::string_view content);

}  // namespace genpin
