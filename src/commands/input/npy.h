// NumPy's .npy files of numbers, in any byte order and either memory order.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "base/file.h"

namespace genpin {

struct NpyHeader {
  char kind = 'f';  // 'f' float, 'i' signed, 'u' unsigned
  size_t value_bytes = 4;
  bool big_endian = false;
  bool fortran_order = false;
  size_t rows = 0;
  size_t columns = 1;
  size_t data_offset = 0;
};

// `start` is the beginning of a file that holds an array of one or two axes.
absl::StatusOr<NpyHeader> ParseNpyHeader(std::string_view start);

// Thread-safe.
class NpyFile {
 public:
  // Also checks the file's size against its header.
  static absl::StatusOr<NpyFile> Open(const Path& path);
  // For values that lie in `file` as `header` says.
  NpyFile(File file, const NpyHeader& header) : file_(std::move(file)), header_(header) {}

  const File& file() const { return file_; }
  const NpyHeader& header() const { return header_; }

  // Both fill `out` [count, columns] with the rows from `first` on. The kind must suit the type.
  // Unsigned 64-bit values keep their bits.
  absl::Status Read(size_t first, size_t count, float* out) const;
  absl::Status Read(size_t first, size_t count, int64_t* out) const;

 private:
  template <typename Stored, typename T>
  absl::Status ReadAs(size_t first, size_t count, T* out) const;

  File file_;
  NpyHeader header_;
};

// The content of a one-dimensional file.
std::string ToNpy(std::span<const uint16_t> values);

}  // namespace genpin
