#include <thread>

#include "absl/strings/str_format.h"
#include "base/status.h"
#include "commands/cli/command.h"
#include "commands/cli/options.h"
#include "commands/cli/progress_bar.h"
#include "commands/input/items.h"
#include "commands/publish/index_directory.h"
#include "search/format/description.h"

namespace genpin {
namespace {

struct Arguments {
  ItemFiles files;
  BuildOptions build;
  Path out;
};

absl::Status Build(const Arguments& arguments) {
  const StopSignal stop;
  ASSIGN_OR_RETURN(const IndexDirectory directory, IndexDirectory::Begin(arguments.out));
  std::thread([stop, workplace = directory.workplace()] {
    stop.Wait();
    IndexDirectory::Abandon(workplace);
    std::_Exit(1);
  }).detach();

  ProgressBar bar;
  bar.Show("Reading the catalog", 0);
  ASSIGN_OR_RETURN(const auto items, FileItems::Open(arguments.files, directory.workplace() / "vectors"));
  bar.Show("Reading the catalog", 1);
  bar.Print(absl::StrFormat("Read %d rows: %s.", items->ids().size(), items->origin()));
  if (const size_t wrapped = items->wrapped_ids(); wrapped > 0) {
    bar.Print(
        absl::StrFormat("Note: %d unsigned ids are 2^63 or more. Requests and responses carry them as the "
                        "negative ids with the same 64 bits, as astype(numpy.int64) gives.",
                        wrapped));
  }
  ASSIGN_OR_RETURN(const std::vector<uint16_t> shards,
                   BuildIndex(*items, arguments.build, directory.fresh(), bar.AsProgress()));
  ASSIGN_OR_RETURN(const pb::IndexDescription index, ReadIndexDescription(directory.fresh()));
  if (const uint64_t zeros = index.zero_rows().count(); zeros > 0)
    bar.Print(absl::StrFormat("Note: %d of the vectors are all zeros, and score 0 for every user.", zeros));
  RETURN_IF_ERROR(directory.Finish(shards));
  bar.Print(absl::StrFormat("Built %s: %d items of %d dimensions in %d shards.", arguments.out.string(),
                            shards.size(), items->dim(), arguments.build.shards));
  return absl::OkStatus();
}

const Command kIndex(20, [](CLI::App& app) {
  CLI::App& index = *app.add_subcommand("index", "Make an item index")->require_subcommand(1);
  CLI::App& build = *index.add_subcommand("build", "Build an index from item vectors and their ids");
  const auto arguments = std::make_shared<Arguments>();
  const auto filled = [](const std::string& value) { return value.empty() ? "must not be empty" : ""; };
  build.add_option("--vectors", arguments->files.vectors, "A .npy file, or a Parquet file or directory")
      ->required()
      ->check(CLI::ExistingPath);
  build
      .add_option("--ids", arguments->files.ids,
                  "The same for the ids, unless they are in the vectors' Parquet")
      ->check(CLI::ExistingPath);
  build.add_option("--vector-column", arguments->files.vector_column, "In Parquet, if several could be it");
  build.add_option("--id-column", arguments->files.id_column, "In Parquet, if several could be it");
  build
      .add_option("--training-run", arguments->build.training_run,
                  "The run that made the vectors and the tower")
      ->required()
      ->check(filled);
  build
      .add_option("--shards", arguments->build.shards, "Shards; another count than the cluster's reshards it")
      ->capture_default_str()
      ->check(CLI::Range(1, UINT16_MAX));
  build.add_option("--out", arguments->out, "The index's directory; an earlier index there is replaced")
      ->required()
      ->check(filled);
  OnRun(build, [arguments] { return Build(*arguments); });
});

}  // namespace
}  // namespace genpin
