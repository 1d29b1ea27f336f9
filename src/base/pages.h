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
// Those are never unmapped, since a virtual machine that frees a gigabyte may stop its network for a tenth of
// a second (journal/keeping-memory.md). They wait for the next Pages, and the kernel may take them if it
// must.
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
uint64_t PrivateMemory();

// What this process's children hold for it, in bytes.
inline std::atomic<uint64_t>& ChildrenMemory() {
  static std::atomic<uint64_t> bytes = 0;
  return bytes;
}

// A private copy of a whole file, which nothing that happens to the disk can change. DATA_LOSS if the
// SHA-256 of the bytes that were copied is not `sha256`.
absl::StatusOr<Pages> ReadVerified(const Path& path, std::string_view sha256);

}  // namespace genpin
