#include "commands/seal/export_files.h"

#include "absl/strings/ascii.h"
#include "absl/strings/str_format.h"
#include "base/status.h"
#include "commands/input/text_file.h"
#include "commands/seal/checked_items.h"

namespace genpin {
namespace {

// Exports name their run in a file beside the vectors.
Path RunFile(const Path& vectors) { return (vectors / "../training_run.txt").lexically_normal(); }

}  // namespace

absl::StatusOr<ItemFiles> FetchItemFiles(ItemFiles files, const S3Copies& copies, const Progress& progress) {
  const auto beside_vectors = [](const Path& vectors) {
    std::vector<Path> companions = SealFilesBeside(vectors);
    companions.push_back(RunFile(vectors));
    return companions;
  };
  ASSIGN_OR_RETURN(files.ids, copies.Fetch(files.ids, NoCompanions, progress));
  ASSIGN_OR_RETURN(files.vectors, copies.Fetch(files.vectors, beside_vectors, progress));
  return files;
}

absl::Status CheckStatedRun(const Path& vectors, std::string_view run) {
  const Path file = RunFile(vectors);
  if (std::error_code ignored; !std::filesystem::exists(file, ignored)) return absl::OkStatus();
  ASSIGN_OR_RETURN(const std::string text, ReadText(file));
  const std::string_view stated = absl::StripAsciiWhitespace(text);
  if (stated.empty() || stated == absl::StripAsciiWhitespace(run)) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrFormat(
      "%s says that the vectors are from training run \"%s\", not \"%s\"", file.string(), stated, run));
}

}  // namespace genpin
