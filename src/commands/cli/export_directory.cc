#include "commands/cli/export_directory.h"

#include "absl/strings/ascii.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_split.h"
#include "base/status.h"
#include "commands/cli/schema_flag.h"
#include "commands/input/text_file.h"
#include "rollout/items/stored_schema.h"

namespace genpin {
namespace {

// A broken link counts, so that reading it fails, and it is not passed over.
bool Exists(const Path& path) {
  std::error_code ignored;
  return std::filesystem::exists(std::filesystem::symlink_status(path, ignored));
}

absl::Status Lacks(const Path& directory, std::string_view what, std::string_view remedy) {
  return absl::NotFoundError(absl::StrFormat("%s has no %s; %s", directory.string(), what, remedy));
}

absl::StatusOr<std::string> ReadLine(const Path& file) {
  ASSIGN_OR_RETURN(const std::string text, ReadText(file));
  const std::string_view line = absl::StripAsciiWhitespace(text);
  if (line.empty()) return absl::InvalidArgumentError(absl::StrCat(file.string(), " is empty"));
  return std::string(line);
}

absl::StatusOr<ItemFiles> FindItems(const Path& directory) {
  const Path array = directory / "item_vectors.npy";
  const Path table = directory / "items";
  if (Exists(array) && Exists(table)) {
    return absl::InvalidArgumentError(
        absl::StrCat(directory.string(),
                     " has both item_vectors.npy and items/; remove one, or use `genpin index build`"));
  }
  ItemFiles files;
  files.vectors = Exists(array) ? array : table;
  if (!Exists(files.vectors))
    return Lacks(directory, "item_vectors.npy or items/", "export the items, or use `genpin index build`");
  if (files.vectors == table) return files;
  files.ids = directory / "item_ids.npy";
  if (!Exists(files.ids)) return Lacks(directory, "item_ids.npy", "export the items again");
  return files;
}

absl::Status FindAge(const Path& directory, IndexArguments& index) {
  if (index.as_of) return absl::OkStatus();
  if (const Path file = directory / "as_of.txt"; Exists(file)) {
    ASSIGN_OR_RETURN(index.as_of, ReadLine(file));
  } else if (const Path other = directory / "position.txt"; Exists(other)) {
    ASSIGN_OR_RETURN(const std::string text, ReadText(other));
    index.positions = absl::StrSplit(text, absl::ByAsciiWhitespace(), absl::SkipEmpty());
  }
  return absl::OkStatus();
}

}  // namespace

CLI::Option* AddExportFlags(CLI::App& command, ExportArguments& arguments) {
  CLI::Option* const directory =
      command
          .add_option("export", arguments.directory,
                      "A directory with the tower, the items and the histories; its index is built too")
          ->type_name("EXPORT_DIR");
  command
      .add_option("--attributes", arguments.index.attributes,
                  "As in `index build`; by default the export's attributes.parquet, if it has one")
      ->needs(directory);
  arguments.index.read_schema = AddSchemaFlag(command, "export");
  command
      .add_option_function<std::string>(
          "--as-of", [&arguments](const std::string& text) { arguments.index.as_of = text; },
          "As in `index build`; by default what the export's as_of.txt says, if it has one")
      ->type_name("TIME")
      ->needs(directory);
  command.add_option("--shards", arguments.shards, "Reshard the cluster to so many")
      ->check(CLI::Range(1, UINT16_MAX))
      ->needs(directory);
  return directory;
}

absl::Status FindExportFiles(ExportArguments& arguments, PublishOptions& options) {
  // A link such as `latest` may move on while this runs.
  std::error_code error;
  const Path directory = std::filesystem::canonical(arguments.directory, error);
  if (error || !std::filesystem::is_directory(directory, error)) {
    return absl::NotFoundError(
        absl::StrCat(arguments.directory.string(), " is not a directory on this machine"));
  }
  IndexArguments& index = arguments.index;
  if (options.tower.empty()) options.tower = directory / "tower.onnx";
  if (options.histories.empty()) options.histories = directory / "histories.jsonl";
  if (const Path file = directory / "holdout.jsonl"; options.holdout.empty() && Exists(file))
    options.holdout = file;
  if (const Path file = directory / "attributes.parquet"; index.attributes.empty() && Exists(file))
    index.attributes = file;
  if (index.attributes.empty()) {
    ASSIGN_OR_RETURN(const Schema declared, index.read_schema());
    if (!declared.empty()) return Lacks(directory, "attributes.parquet", "give --attributes, or no --schema");
  }
  ASSIGN_OR_RETURN(index.files, FindItems(directory));

  const Path run_file = directory / "training_run.txt";
  if (!Exists(run_file))
    return Lacks(directory, "training_run.txt", "write the name of the run that made the items to it");
  ASSIGN_OR_RETURN(index.build.training_run, ReadLine(run_file));
  return FindAge(directory, index);
}

absl::Status BuildExportIndex(Operator& cluster, const ExportArguments& arguments, const Path& out) {
  IndexArguments index = arguments.index;
  index.out = out;
  ASSIGN_OR_RETURN(const pb::ClusterStatus status, cluster.ReadStatus());
  index.build.shards = arguments.shards.value_or(status.shards());
  ASSIGN_OR_RETURN(index.types.known, ReadClusterSchema(cluster.catalog().store()));
  return Annotate(BuildIndexDirectory(std::move(index)), "cannot build the index");
}

}  // namespace genpin
