#include "commands/input/text_file.h"

#include <arrow/buffer.h>
#include <arrow/io/compressed.h>
#include <arrow/io/memory.h>
#include <arrow/util/compression.h>
#include <unistd.h>

#include "absl/strings/match.h"
#include "absl/strings/str_replace.h"
#include "base/status.h"

namespace genpin {
namespace {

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
  // Files that were joined have byte-order marks in the middle too.
  absl::StrReplaceAll({{"\xEF\xBB\xBF", ""}, {"\r\n", "\n"}, {"\r", "\n"}}, &text);
  return text;
}

std::string NameOfText(const Path& path) { return path == kStandardInput ? "standard input" : path.string(); }

}  // namespace genpin
