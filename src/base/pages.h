// Large blocks of memory, and files that are read into them.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

#include "absl/status/statusor.h"
#include "base/file.h"

namespace genpin {

// Zeroed memory that starts on a page boundary. Where it is large, it lies in huge pages.
//
// Those are freed only as the next Pages takes as many, since a virtual machine that frees a gigabyte and
// leaves it unused may stop its network for a tenth of a second (journal/keeping-memory.md). Until then the
// kernel may take them if it must.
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

// This process's memory that the kernel cannot take back, as it can cached files and waiting pages.
absl::StatusOr<uint64_t> PrivateMemory();
// Changes whenever that does, and walks no pages. It is too low once the kernel has taken waiting ones.
int64_t RoughPrivateMemory();

// What one child holds for this process, in bytes, for as long as this lives. Thread-safe.
class ChildMemory {
 public:
  static uint64_t OfAll() { return all; }

  ~ChildMemory() { Set(0); }
  void Set(uint64_t bytes) {
    if (bytes_ != bytes) all += bytes - bytes_.exchange(bytes);
  }

 private:
  static inline std::atomic<uint64_t> all = 0;
  std::atomic<uint64_t> bytes_ = 0;
};

// A private copy of a whole file, which nothing that happens to the disk can change. DATA_LOSS if the
// SHA-256 of the bytes that were copied is not `sha256`.
absl::StatusOr<Pages> ReadVerified(const Path& path, std::string_view sha256);

}  // namespace genpin
