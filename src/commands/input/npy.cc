#include "commands/input/npy.h"

#include <fcntl.h>
#include <re2/re2.h>

#include <algorithm>
#include <bit>

#include "absl/numeric/int128.h"
#include "absl/strings/escaping.h"
#include "absl/strings/str_format.h"
#include "base/status.h"
#include "commands/input/float16.h"
#include "search/math/floats.h"

namespace genpin {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr std::string_view kMagic = "\x93NUMPY";
constexpr size_t kMaxHeaderBytes = 1 << 16;

// The header's text is a Python dictionary, after the magic, the version and its own length.
absl::StatusOr<std::string_view> Dictionary(std::string_view start) {
  if (!start.starts_with(kMagic) || start.size() < 12) {
    return absl::InvalidArgumentError("it is neither a .npy nor a Parquet file; write it with numpy.save");
  }
  const auto byte = [&](size_t i) -> size_t { return static_cast<uint8_t>(start[i]); };
  const size_t version = byte(6);
  const size_t begin = version == 1 ? 10 : 12;
  const size_t length = byte(8) | byte(9) << 8 | (version == 1 ? 0 : byte(10) << 16 | byte(11) << 24);
  if (version < 1 || version > 3 || length > start.size() - begin) {
    return absl::InvalidArgumentError("its header is damaged or of an unknown version; save it again");
  }
  return start.substr(begin, length);
}

absl::Status ParseType(std::string_view dictionary, NpyHeader& header) {
  static const LazyRE2 kDescr = {R"(['"]descr['"]:\s*['"]([^'"]{1,20})['"])"};
  static const LazyRE2 kNumber = {R"(([<>|=])(f[248]|[iu][1248]))"};
  std::string descr = "records";
  std::string type;
  char order = 0;
  if (!RE2::PartialMatch(dictionary, *kDescr, &descr) || !RE2::FullMatch(descr, *kNumber, &order, &type)) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "its dtype is %s; save ids with astype(numpy.int64) and vectors as one array of numpy.float32",
        absl::CHexEscape(descr)));
  }
  header.big_endian = order == '>';
  header.kind = type[0];
  header.value_bytes = type[1] - '0';
  return absl::OkStatus();
}

absl::Status ParseLayout(std::string_view dictionary, NpyHeader& header) {
  static const LazyRE2 kOrder = {R"(['"]fortran_order['"]:\s*(True|False))"};
  static const LazyRE2 kOneAxis = {R"(['"]shape['"]:\s*\(\s*(\d+)\s*,\s*\))"};
  static const LazyRE2 kTwoAxes = {R"(['"]shape['"]:\s*\(\s*(\d+)\s*,\s*(\d+)[\s,]*\))"};
  std::string order;
  if (!RE2::PartialMatch(dictionary, *kOrder, &order) ||
      !(RE2::PartialMatch(dictionary, *kOneAxis, &header.rows) ||
        RE2::PartialMatch(dictionary, *kTwoAxes, &header.rows, &header.columns))) {
    return absl::InvalidArgumentError("its shape is neither [items] nor [items, dim]; reshape it");
  }
  header.fortran_order = order == "True";
  return absl::OkStatus();
}

template <typename Stored>
void SwapBytes(std::span<Stored> values) {
  for (Stored& value : values) std::ranges::reverse(std::as_writable_bytes(std::span(&value, 1)));
}

// In pieces that stay in the cache.
absl::Status ReadHalves(const File& file, uint64_t offset, std::span<float> out) {
  constexpr size_t kPiece = 1 << 16;
  std::vector<std::byte> bytes;
  for (size_t done = 0; done < out.size(); done += kPiece) {
    bytes.resize(2 * std::min(kPiece, out.size() - done));
    RETURN_IF_ERROR(file.Read(offset + (2 * done), bytes.data(), bytes.size()));
    Floats(bytes, Precision::kFloat16).CopyTo(&out[done]);
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<NpyHeader> ParseNpyHeader(std::string_view start) {
  ASSIGN_OR_RETURN(const std::string_view dictionary, Dictionary(start));
  NpyHeader header{.data_offset = (dictionary.data() - start.data()) + dictionary.size()};
  RETURN_IF_ERROR(ParseType(dictionary, header));
  RETURN_IF_ERROR(ParseLayout(dictionary, header));
  if (header.rows == 0 || header.columns == 0)
    return absl::InvalidArgumentError("it is empty; export at least one item");
  return header;
}

absl::StatusOr<NpyFile> NpyFile::Open(const Path& path) {
  ASSIGN_OR_RETURN(File file, File::Open(path, O_RDONLY));
  ASSIGN_OR_RETURN(const uint64_t size, file.Size());
  std::string start(std::min<uint64_t>(size, kMaxHeaderBytes), '\0');
  RETURN_IF_ERROR(file.Read(0, start.data(), start.size()));
  const absl::StatusOr<NpyHeader> header = ParseNpyHeader(start);
  RETURN_IF_ERROR(Annotate(header.status(), path.string()));

  const uint64_t values = (size - header->data_offset) / header->value_bytes;
  const absl::uint128 promised = absl::uint128(header->rows) * header->columns;
  if (values < promised) {
    return absl::DataLossError(absl::StrFormat("%s is truncated: it ends at row %d of %d; copy it again",
                                               path.string(), values / header->columns, header->rows));
  }
  // Several calls of numpy.save on one open file give this, and we would drop all but the first.
  if (values > promised) {
    return absl::InvalidArgumentError(
        absl::StrFormat("%s goes on after the %d rows that its header names; save it as one array",
                        path.string(), header->rows));
  }
  return NpyFile(std::move(file), *header);
}

template <typename Stored, typename T>
absl::Status NpyFile::ReadAs(size_t first, size_t count, T* out) const {
  // In Fortran order each column is one run of the file. Otherwise all the rows are one run.
  const size_t runs = header_.fortran_order ? header_.columns : 1;
  const size_t row_values = header_.columns / runs;
  const auto offset = [&](size_t run) {
    return header_.data_offset + ((run * header_.rows + first * row_values) * sizeof(Stored));
  };
  if (std::is_same_v<Stored, T> && runs == 1 && !header_.big_endian) {
    return file_.Read(offset(0), out, count * row_values * sizeof(T));
  }
  std::vector<Stored> values(count * row_values);
  for (size_t run = 0; run < runs; ++run) {
    RETURN_IF_ERROR(file_.Read(offset(run), values.data(), values.size() * sizeof(Stored)));
    if (header_.big_endian) SwapBytes<Stored>(values);
    // NOLINTNEXTLINE(bugprone-signed-char-misuse): int8 values are numbers.
    for (size_t i = 0; i < values.size(); ++i) out[(i * runs) + run] = static_cast<T>(values[i]);
  }
  return absl::OkStatus();
}

absl::Status NpyFile::Read(size_t first, size_t count, float* out) const {
  if (header_.value_bytes == 2 && !header_.fortran_order && !header_.big_endian)
    return ReadHalves(file_, header_.data_offset + (2 * first * header_.columns),
                      {out, count * header_.columns});
  if (header_.value_bytes == 2) return ReadAs<Float16>(first, count, out);
  return header_.value_bytes == 4 ? ReadAs<float>(first, count, out) : ReadAs<double>(first, count, out);
}

absl::Status NpyFile::Read(size_t first, size_t count, int64_t* out) const {
  const bool is_signed = header_.kind == 'i';
  switch (header_.value_bytes) {
    case 1:
      return is_signed ? ReadAs<int8_t>(first, count, out) : ReadAs<uint8_t>(first, count, out);
    case 2:
      return is_signed ? ReadAs<int16_t>(first, count, out) : ReadAs<uint16_t>(first, count, out);
    case 4:
      return is_signed ? ReadAs<int32_t>(first, count, out) : ReadAs<uint32_t>(first, count, out);
    default:
      return ReadAs<int64_t>(first, count, out);
  }
}

std::string ToNpy(std::span<const uint16_t> values) {
  constexpr char kLength = 118;  // so that the data starts at byte 128, aligned as NumPy likes
  const std::string dictionary =
      absl::StrFormat("{'descr': '<u2', 'fortran_order': False, 'shape': (%d,), }", values.size());
  return absl::StrFormat("%s%c%c%c%c%-*s\n%s", kMagic, 1, 0, kLength, 0, kLength - 1, dictionary,
                         std::string_view(reinterpret_cast<const char*>(values.data()), values.size_bytes()));
}

}  // namespace genpin
