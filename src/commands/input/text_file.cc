#include "commands/input/text_file.h"

#include <arrow/buffer.h>
#include <arrow/io/compressed.h>
#include <arrow/io/memory.h>
#include <arrow/util/compression.h>
#include <re2/re2.h>
#include <unistd.h>

#include <algorithm>

#include "absl/strings/match.h"
#include "absl/strings/str_replace.h"
#include "base/status.h"

namespace genpin {
namespace {

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

arrow::Result<std::string> Gunzip(std::string bytes) {
  ARROW_ASSIGN_OR_RAISE(const auto codec, arrow::util::Codec::Create(arrow::Compression::GZIP));
  ARROW_ASSIGN_OR_RAISE(const auto stream,
                        arrow::io::CompressedInputStream::Make(
                            codec.get(), arrow::io::BufferReader::FromString(std::move(bytes))));
  for (std::string text;;) {
    ARROW_ASSIGN_OR_RAISE(const auto piece, stream->Read(1 << 20));
    if (piece->size() == 0) return text;
    text += std::string_view(*piece);
  }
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

}  // namespace

absl::StatusOr<std::string> ReadText(const Path& path) {
  ASSIGN_OR_RETURN(std::string text,
                   path == kStandardInput ? ReadToEnd(STDIN_FILENO, NameOfText(path)) : ReadFile(path));
  if (text.starts_with("\x1f\x8b")) {
    arrow::Result<std::string> plain = Gunzip(std::move(text));
    if (!plain.ok()) {
      return absl::DataLossError(absl::StrCat(NameOfText(path), ": cannot read it as gzip: ",
                                              plain.status().message(), "; write or copy it again"));
    }
    text = *std::move(plain);
  }
  if (absl::StrContains(text, '\0')) {
    return absl::InvalidArgumentError(
        absl::StrCat(NameOfText(path),
                     " holds zero bytes, as UTF-16, a workbook or an archive does; save it as UTF-8 text"));
  }
  absl::StrReplaceAll({{"\r\n", "\n"}, {"\r", "\n"}}, &text);
  // Files that were joined have byte-order marks in the middle too.
  if (const size_t line = LineOfOpenJoint(text); line != 0) {
    return absl::InvalidArgumentError(absl::StrCat(
        NameOfText(path), " line ", line,
        ": a byte-order mark stands before a number, as where files were joined; break the line there, or "
        "delete the mark"));
  }
  absl::StrReplaceAll({{kByteOrderMark, ""}}, &text);
  return text;
}

std::string NameOfText(const Path& path) { return path == kStandardInput ? "standard input" : path.string(); }

}  // namespace genpin
