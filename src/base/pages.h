// Large blocks of memory, and files that are read into them.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

#include "absl/status/statusor.h"
#include "base/clock.h"
#include "base/file.h"

namespace genpin {

// Zeroed memory that starts on a page boundary. Where it is large, it lies in huge pages.
class Pages {
 public:
  Pages() = default;
  static absl::StatusOr<Pages> Allocate(size_t bytes);
  Pages(Pages&& other) noexcept;
  Pages& operator=(Pages&& other) noexcept;
  ~Pages();

  std::span<std::byte> bytes() const { return bytes_; }

 private:
  std::span<std::byte> mapping_;
  std::span<std::byte> bytes_;
};

// While it lives, Pages that this thread destroys go back to the kernel in small pieces, with a pause after
// each. A gigabyte at once can stall a virtual machine's network for a tenth of a second.
class GradualRelease {
 public:
  explicit GradualRelease(Duration pause);
  GradualRelease(const GradualRelease&) = delete;
  GradualRelease& operator=(const GradualRelease&) = delete;
  ~GradualRelease();

 private:
  const Duration before_;
};

// What this process's children hold for it, in bytes.
inline std::atomic<uint64_t>& ChildrenMemory() {
  static std::atomic<uint64_t> bytes = 0;
  return bytes;
}

// A private copy of a whole file, which nothing that happens to the disk can change. DATA_LOSS if the
// SHA-256 of the bytes that were copied is not `sha256`.
absl::StatusOr<Pages> ReadVerified(const Path& path, std::string_view sha256);

}  // namespace genpin
