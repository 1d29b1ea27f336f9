#include "commands/input/text_file.h"

#include <arrow/buffer.h>
#include <arrow/io/compressed.h>
#include <arrow/io/file.h>
#include <arrow/io/memory.h>
#include <arrow/util/compression.h>
#include <arrow/util/utf8.h>
#include <re2/re2.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <optional>

#include "absl/strings/match.h"
#include "absl/strings/str_replace.h"
#include "base/status.h"

namespace genpin {
namespace {

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

absl::StatusOr<std::shared_ptr<arrow::io::RandomAccessFile>> OpenBytes(const Path& path) {
  if (std::error_code ignored; path != kStandardInput && std::filesystem::is_regular_file(path, ignored)) {
    const auto file = arrow::io::ReadableFile::Open(path);
    if (!file.ok()) return absl::FailedPreconditionError(file.status().ToStringWithoutContextLines());
    return *file;
  }
  ASSIGN_OR_RETURN(std::string bytes,
                   path == kStandardInput ? ReadToEnd(STDIN_FILENO, NameOfText(path)) : ReadFile(path));
  return arrow::io::BufferReader::FromString(std::move(bytes));
}

// Where a file that begins with a number may have been joined to one that lacks its last newline, or 0.
size_t LineOfOpenJoint(std::string_view text) {
  static const LazyRE2 kBefore = {R"(([ \t"]|\xEF\xBB\xBF)*)", RE2::Latin1};
  static const LazyRE2 kNumber = {R"(^[ "]*[-+]?\d)", RE2::Latin1};
  for (size_t at = 0; (at = text.find(kByteOrderMark, at)) != std::string_view::npos; ++at) {
    if (!RE2::PartialMatch(text.substr(at + kByteOrderMark.size()), *kNumber)) continue;
    const size_t start = text.rfind('\n', at) + 1;
    if (!RE2::FullMatch(text.substr(start, at - start), *kBefore))
      return std::ranges::count(text.substr(0, at), '\n') + 1;
  }
  return 0;
}

absl::Status Tidy(const Path& path, size_t lines_before, std::string& text) {
  if (absl::StrContains(text, '\0')) {
    return absl::InvalidArgumentError(absl::StrCat(NameOfText(path),
                                                   " holds zero bytes, as a workbook, an archive or UTF-16 "
                                                   "without a byte-order mark does; save it as UTF-8 text"));
  }
  absl::StrReplaceAll({{"\r\n", "\n"}, {"\r", "\n"}}, &text);
  // Files that were joined have byte-order marks in the middle too.
  if (const size_t line = LineOfOpenJoint(text); line != 0) {
    return absl::InvalidArgumentError(absl::StrCat(
        NameOfText(path), " line ", lines_before + line,
        ": a byte-order mark stands before a number, as where files were joined; break the line there, or "
        "delete the mark"));
  }
  absl::StrReplaceAll({{kByteOrderMark, ""}}, &text);
  return absl::OkStatus();
}

// As PowerShell's > and a spreadsheet's "Unicode text" write it.
bool IsUtf16(std::string_view start) {
  return start.starts_with("\xFF\xFE") || start.starts_with("\xFE\xFF");
}

absl::StatusOr<std::string> FromUtf16(const Path& path, std::string_view bytes) {
  std::u16string units(bytes.size() / 2, 0);
  std::memcpy(units.data(), bytes.data(), 2 * units.size());
  if (units[0] != u'\uFEFF') {
    for (char16_t& unit : units) unit = std::rotl<uint16_t>(unit, 8);
  }
  arrow::Result<std::string> text = arrow::util::UTF16StringToUTF8(units);
  if (text.ok() && bytes.size() % 2 == 0) return *std::move(text);
  return absl::DataLossError(absl::StrCat(
      NameOfText(path), " begins as UTF-16, but is not that throughout; write or copy it again"));
}

}  // namespace

absl::Status ReadTextInPieces(const Path& path, VisitText visit) {
  ASSIGN_OR_RETURN(const auto bytes, OpenBytes(path));
  const auto start = bytes->ReadAt(0, 2);
  const bool gzipped = bytes->Seek(0).ok() && start.ok() && std::string_view(**start) == "\x1f\x8b";
  const auto codec = arrow::util::Codec::Create(arrow::Compression::GZIP).ValueOrDie();
  std::shared_ptr<arrow::io::InputStream> stream = bytes;
  if (gzipped) stream = arrow::io::CompressedInputStream::Make(codec.get(), bytes).ValueOrDie();
  size_t lines = 0;
  std::optional<bool> utf16;
  for (std::string rest;;) {
    const auto read = stream->Read(1 << 20);
    if (!read.ok()) {
      return absl::DataLossError(absl::StrCat(NameOfText(path), ": cannot read it", gzipped ? " as gzip" : "",
                                              ": ", read.status().message(), "; write or copy it again"));
    }
    const std::string_view more(**read);
    utf16 = utf16.value_or(IsUtf16(more));
    const size_t whole = *utf16 ? 0 : more.rfind('\n') + 1;
    rest += more.substr(0, whole);
    if (*utf16 && more.empty()) {
      ASSIGN_OR_RETURN(rest, FromUtf16(path, rest));
    }
    if (whole > 0 || more.empty()) {
      RETURN_IF_ERROR(Tidy(path, lines, rest));
      RETURN_IF_ERROR(visit(rest, lines));
      if (more.empty()) return absl::OkStatus();
      lines += std::ranges::count(rest, '\n');
      rest.clear();
    }
    rest += more.substr(whole);
  }
}

absl::StatusOr<std::string> ReadText(const Path& path) {
  std::string text;
  RETURN_IF_ERROR(ReadTextInPieces(path, [&](std::string_view piece, size_t /*lines_before*/) {
    text += piece;
    return absl::OkStatus();
  }));
  return text;
}

std::string NameOfText(const Path& path) { return path == kStandardInput ? "standard input" : path.string(); }

}  // namespace genpin
