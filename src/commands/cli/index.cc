#include "commands/cli/index.h"

#include <map>
#include <optional>
#include <thread>

#include "absl/strings/str_format.h"
#include "base/status.h"
#include "commands/cli/command.h"
#include "commands/cli/options.h"
#include "commands/cli/progress_bar.h"
#include "commands/cli/schema_flag.h"
#include "commands/input/attribute_file.h"
#include "commands/input/s3_copies.h"
#include "commands/publish/as_of.h"
#include "commands/publish/index_directory.h"
#include "commands/publish/index_position.h"
#include "commands/publish/stored_index.h"
#include "commands/seal/checked_items.h"
#include "commands/seal/export_files.h"
#include "rollout/items/stored_schema.h"
#include "search/filter/declaration.h"
#include "search/format/description.h"
#include "search/format/limits.h"

namespace genpin {
namespace {

absl::StatusOr<Attributes> AttributesOf(const IndexArguments& arguments, const ItemFiles& files,
                                        std::span<const int64_t> ids, const S3Copies& copies,
                                        ProgressBar& bar) {
  const bool holds_vectors =
      (arguments.attributes / "").lexically_normal() == (arguments.files.vectors / "").lexically_normal();
  ASSIGN_OR_RETURN(const Path path, holds_vectors
                                        ? files.vectors
                                        : copies.Fetch(arguments.attributes, NoCompanions, bar.AsProgress()));
  bar.Show("Reading the attributes", 0);
  AttributeFile::Options options = arguments.types;
  options.id_column = files.id_column;
  options.holds_vectors = holds_vectors;
  ASSIGN_OR_RETURN(AttributeFile file, AttributeFile::Read(path, options));
  RETURN_IF_ERROR(Annotate(CheckDeclarable(file.attributes().schema), path.string()));
  const std::vector<std::string> untyped = file.untyped();
  ASSIGN_OR_RETURN(AttributeFile::Aligned aligned, std::move(file).For(ids));
  bar.Show("Reading the attributes", 1);
  for (const pb::Attribute& attribute : aligned.attributes.Counted()) {
    bar.Print(absl::StrFormat("Attribute %s is %s, and %d items have a value.", attribute.name(),
                              TypeName(attribute), attribute.items()));
  }
  for (const std::string& name : untyped)
    bar.Print(absl::StrFormat("Note: column %s is left out, since it has only nulls and no type.", name));
  if (aligned.absent > 0)
    bar.Print(absl::StrFormat("Note: %d items have no row of attributes, and so no values.", aligned.absent));
  if (aligned.unused > 0)
    bar.Print(
        absl::StrFormat("Note: %d rows of attributes are of no item, and are left out.", aligned.unused));
  return std::move(aligned.attributes);
}

absl::StatusOr<PartitionRules> RulesOf(const IndexArguments& arguments, const Attributes& attributes) {
  PartitionRules rules;
  if (arguments.partition_by) {
    const absl::StatusOr<uint32_t> found = AttributeToPartitionBy(attributes.schema, *arguments.partition_by);
    RETURN_IF_ERROR(Annotate(found.status(), "--partition-by"));
    rules.by_value = *found;
  }
  if (!arguments.recent_by) {
    rules.by_time = FirstTime(attributes);
  } else if (!arguments.recent_by->empty()) {
    const absl::StatusOr<uint32_t> found = AttributeForRecency(attributes.schema, *arguments.recent_by);
    RETURN_IF_ERROR(Annotate(found.status(), "--recent-by"));
    rules.by_time = *found;
  }
  return rules;
}

void Report(const Partition& partition, const IndexArguments& arguments, const BuildOptions& options,
            ProgressBar& bar) {
  if (arguments.partition_by && partition.first_recent > 1) {
    bar.Print(
        absl::StrFormat("The items lie in %d parts by %s.", partition.first_recent, *arguments.partition_by));
  } else if (arguments.partition_by) {
    bar.Print(
        absl::StrFormat("Note: --partition-by changes nothing, since %s does not split the items into "
                        "parts that are large enough.",
                        *arguments.partition_by));
  }
  if (!options.partition.by_time) return;
  const std::string& time = options.attributes.schema[static_cast<int>(*options.partition.by_time)].name();
  const auto recent =
      std::ranges::count_if(partition.of_item, [&](Part part) { return part >= partition.first_recent; });
  if (recent > 0) {
    bar.Print(absl::StrFormat("The %d most recent items by %s lie apart.", recent, time));
  } else if (arguments.recent_by) {
    bar.Print(
        absl::StrFormat("Note: --recent-by changes nothing, since too few items are recent by %s.", time));
  }
}

absl::Status BuildIn(const IndexDirectory& directory, const IndexArguments& arguments,
                     const S3Copies& copies) {
  ProgressBar bar;
  ASSIGN_OR_RETURN(const ItemFiles files, FetchItemFiles(arguments.files, copies, bar.AsProgress()));
  bar.Show("Reading the catalog", 0);
  ASSIGN_OR_RETURN(const auto items, CheckedItems::Open(files, directory.workplace() / "vectors"));
  bar.Show("Reading the catalog", 1);
  const size_t rows = items->ids().size();
  bar.Print(absl::StrFormat("Read %d rows: %s.", rows, copies.WithUrls(items->files().origin())));
  if (arguments.expected_items != 0 && rows != arguments.expected_items) {
    return absl::FailedPreconditionError(
        absl::StrFormat("the export has %d items, but --expect-items is %d; check the input of the item job",
                        rows, arguments.expected_items));
  }
  if (const absl::Status run = CheckStatedRun(files.vectors, arguments.build.training_run); !run.ok()) {
    if (!items->seal())
      return {run.code(), absl::StrCat(run.message(), "; give the vectors and the name of one run")};
    // Runs that leave the item tower frozen share their rows, and the seal tells whether these do.
    bar.Print(absl::StrCat("Note: ", copies.WithUrls(run.message()),
                           ". Only a tower of their checkpoint can be published with them."));
  }
  if (const size_t wrapped = items->files().wrapped_ids(); wrapped > 0) {
    bar.Print(
        absl::StrFormat("Note: %d unsigned ids are 2^63 or more. Requests and responses carry them as the "
                        "negative ids with the same 64 bits, as astype(numpy.int64) gives.",
                        wrapped));
  }
  BuildOptions options = arguments.build;
  options.seal = items->seal();
  if (!arguments.attributes.empty()) {
    ASSIGN_OR_RETURN(options.attributes, AttributesOf(arguments, files, items->ids(), copies, bar));
  }
  ASSIGN_OR_RETURN(options.partition, RulesOf(arguments, options.attributes));
  options.on_partition = [&](const Partition& partition) { Report(partition, arguments, options, bar); };
  ASSIGN_OR_RETURN(const std::vector<uint16_t> shards,
                   BuildIndex(*items, options, directory.fresh(), bar.AsProgress()));
  ASSIGN_OR_RETURN(const pb::IndexDescription index, ReadIndexDescription(directory.fresh()));
  if (const uint64_t zeros = index.zero_rows().count(); zeros > 0)
    bar.Print(absl::StrFormat("Note: %d of the vectors are all zeros, and score 0 for every user.", zeros));
  RETURN_IF_ERROR(directory.Finish(shards));
  bar.Print(index.has_seal()
                ? absl::StrFormat("The seal holds: every row is from checkpoint %.12s, and none is missing.",
                                  index.seal().checkpoint())
                : "Note: the items are not sealed, so `publish` takes this index only with --unsealed.");
  bar.Print(absl::StrFormat("Built %s: %d items of %d dimensions in %d shards.", arguments.out.string(),
                            shards.size(), items->dim(), arguments.build.shards));
  return absl::OkStatus();
}

absl::Status ParseTexts(IndexArguments& arguments) {
  RETURN_IF_ERROR(ParsePositions(arguments.positions, arguments.build));
  if (arguments.as_of) {
    ASSIGN_OR_RETURN(arguments.build.as_of, ParseAsOf(*arguments.as_of, absl::Now()));
  }
  ASSIGN_OR_RETURN(arguments.types.declared, arguments.read_schema());
  return absl::OkStatus();
}

absl::Status Build(IndexArguments arguments) {
  RETURN_IF_ERROR(ParseTexts(arguments));
  const StopSignal stop;
  std::unique_ptr<Store> store;
  if (!arguments.store.empty()) {
    ASSIGN_OR_RETURN(store, OpenStore(arguments.store));
    RETURN_IF_ERROR(Annotate(StoreLayout(*store).ReadConfig().status(), "--store must be that of a cluster"));
    ASSIGN_OR_RETURN(arguments.types.known, ReadClusterSchema(*store));
  }
  ASSIGN_OR_RETURN(const IndexDirectory directory, IndexDirectory::Begin(arguments.out));
  std::thread([stop, workplace = directory.workplace()] {
    stop.Wait();
    IndexDirectory::Abandon(workplace);
    std::_Exit(1);
  }).detach();

  const S3Copies copies(directory.workplace() / "s3");
  const absl::Status status = BuildIn(directory, arguments, copies);
  if (!status.ok() || store == nullptr) return {status.code(), copies.WithUrls(status.message())};
  ProgressBar bar;
  RETURN_IF_ERROR(StoreIndex(StoreLayout(*store), arguments.out, bar.AsProgress()));
  bar.Print("The index is in the store too, which keeps it for a `publish` within six hours.");
  return absl::OkStatus();
}

const Command kIndex(20, [](CLI::App& app) {
  CLI::App& index = *app.add_subcommand("index", "Make an item index")->require_subcommand(1);
  CLI::App& build = *index.add_subcommand("build", "Build an index from item vectors and their ids");
  const auto arguments = std::make_shared<IndexArguments>();
  const auto filled = [](const std::string& value) { return value.empty() ? "must not be empty" : ""; };
  const auto input = [](const std::string& value) { return IsS3Url(value) ? "" : CLI::ExistingPath(value); };
  const auto local = [](const std::string& value) { return IsS3Url(value) ? "must be local" : ""; };
  build
      .add_option("--vectors", arguments->files.vectors,
                  "A .npy file, or a Parquet or Feather file or directory, local or at s3://bucket/key")
      ->required()
      ->check(input);
  build
      .add_option("--ids", arguments->files.ids,
                  "The same for the ids, unless they are in the vectors' Parquet")
      ->check(input);
  build
      .add_option("--attributes", arguments->attributes,
                  "Parquet, Feather or CSV with item_id, and a column for each attribute that requests "
                  "filter or cap by")
      ->check(input);
  arguments->read_schema = AddSchemaFlag(build);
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
  CLI::Option* as_of =
      build
          // Bound to the variable, an empty value would pass for none.
          .add_option_function<std::string>(
              "--as-of", [arguments](const std::string& text) { arguments->as_of = text; },
              "When the snapshot was taken that the export was read from, as 2027-01-31T08:00:00Z or "
              "in Unix seconds; without it, the whole item log applies")
          ->type_name("TIME");
  build
      .add_option("--position", arguments->positions,
                  "In place of --as-of: what `items position` printed in each cluster before that snapshot")
      ->excludes(as_of);
  // `runs` makes paging and min_per_vector cheaper. It is not the default, since first pages then cost up to
  // twice as much in a large catalog; give it where those two are most of the traffic. `random` gains only
  // where the build's estimate errs, and is for tests and measurements. See journal/dealt-scan.md.
  static const std::map<std::string, Dealing> kDealings = {
      {"cheaper", Dealing::kCheaper}, {"runs", Dealing::kByRuns}, {"random", Dealing::kAtRandom}};
  build
      .add_option_function<std::string>(
          "--dealing",
          [arguments](const std::string& name) { arguments->build.dealing = kDealings.at(name); },
          "How items go to shards; by default, as is cheaper for first pages with guaranteed recall")
      ->check(CLI::IsMember(kDealings));
  // At 40M items, a feed's request then costs an eighth to a third less. It is off because requests without
  // such a filter cost more. Turn it on if most filter by that attribute, and the catalog is about that
  // large: at 2M items it loses. See journal/parts-of-the-catalog.md.
  build
      .add_option_function<std::string>(
          "--partition-by", [arguments](const std::string& name) { arguments->partition_by = name; },
          "Keep its values apart, so that filters which list a few cost less, and other requests more")
      ->check(filled)
      ->type_name("ATTRIBUTE");
  build
      .add_option_function<std::string>(
          "--recent-by", [arguments](const std::string& name) { arguments->recent_by = name; },
          "Keep the newest 3% by it apart, so that filters for those cost little; by default the first "
          "that holds times, and '' for none")
      ->type_name("ATTRIBUTE");
  build.add_option("--expect-items", arguments->expected_items, "Refuse a catalog of any other size")
      ->check(CLI::Range(uint64_t{1}, uint64_t{kMaxItems}));
  build.add_option("--out", arguments->out, "The index's directory; an earlier index there is replaced")
      ->required()
      ->check(filled)
      ->check(local);
  // This takes the upload out of `publish`: minutes, for 40M items. It is off because a build needs no
  // cluster otherwise. Turn it on if the index is large. See journal/large-publish.md.
  build
      .add_option("--store", arguments->store,
                  "Write the index to this cluster's store too, so that `publish` need not")
      ->check(filled)
      ->type_name("URL");
  OnRun(build, [arguments] { return Build(*arguments); });
});

}  // namespace

absl::Status BuildIndexDirectory(IndexArguments arguments) {
  RETURN_IF_ERROR(ParseTexts(arguments));
  ASSIGN_OR_RETURN(const IndexDirectory directory, IndexDirectory::Begin(arguments.out));
  const S3Copies copies(directory.workplace() / "s3");
  const absl::Status status = BuildIn(directory, arguments, copies);
  return {status.code(), copies.WithUrls(status.message())};
}

}  // namespace genpin
