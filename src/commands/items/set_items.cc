#include "commands/items/set_items.h"

#include <utility>

#include "absl/strings/str_format.h"
#include "base/status.h"
#include "commands/input/attribute_file.h"
#include "commands/items/append_all.h"
#include "commands/publish/scratch_directory.h"
#include "commands/seal/export_files.h"
#include "rollout/items/attribute_fence.h"
#include "rollout/items/batch_columns.h"
#include "rollout/items/write_schema.h"

namespace genpin {
namespace {

absl::StatusOr<Attributes> ReadAs(const Path& path, const AttributeFile::Options& options,
                                  const WriteSchema& schema, std::vector<int64_t>& ids) {
  ASSIGN_OR_RETURN(const AttributeFile file, AttributeFile::Read(path, options));
  // A misspelt column would leave the old values in force.
  for (const std::string& name : file.untyped()) RETURN_IF_ERROR(schema.CheckKnown(name));
  for (const pb::Attribute& attribute : file.attributes().schema)
    RETURN_IF_ERROR(schema.CheckKnown(attribute.name()));
  if (!ids.empty() && !std::ranges::equal(ids, file.ids()))
    return absl::AbortedError(absl::StrCat(path.string(), " changed while it was read"));
  ids.assign(file.ids().begin(), file.ids().end());
  return file.attributes();
}

absl::StatusOr<Attributes> Read(const SetItemsOptions& options, const WriteSchema& schema,
                                const Progress& progress, std::vector<int64_t>& ids) {
  absl::StatusOr<Attributes> given;
  RETURN_IF_ERROR(WithScratchDirectory([&](const Path& scratch) {
    const S3Copies copies(scratch);
    const absl::StatusOr<Path> path = copies.Fetch(options.attributes, NoCompanions, progress);
    const auto may_rename = [&](auto column, auto name) { return schema.AreSynonyms(column, name); };
    const auto read = [&](const Schema& types) {
      return ReadAs(*path, {.id_column = options.id_column, .known = types, .may_rename = may_rename}, schema,
                    ids);
    };
    given = path.ok() ? schema.Read(read) : path.status();
    return absl::Status(given.status().code(), copies.WithUrls(given.status().message()));
  }));
  return given;
}

}  // namespace

absl::StatusOr<uint64_t> SetItems(Operator& cluster, const SetItemsOptions& options, const Progress& progress,
                                  const std::function<void(const std::string&)>& say) {
  RETURN_IF_ERROR(cluster.ReadConfig().status());
  ASSIGN_OR_RETURN(const pb::Record record, cluster.ReadRecord());
  ASSIGN_OR_RETURN(const std::vector<KeptGeneration> kept,
                   ReadKeptGenerations(cluster.etcd(), cluster.catalog(), record));
  const WriteSchema schema(kept);
  std::vector<int64_t> ids;
  ASSIGN_OR_RETURN(const Attributes given, Read(options, schema, progress, ids));
  if (ids.empty() || given.columns.empty())
    return absl::InvalidArgumentError(
        absl::StrCat(options.attributes.string(), " names no item or no attribute"));
  std::vector<std::string> warnings;
  ASSIGN_OR_RETURN(const Attributes attributes, schema.Resolve(given, ids, warnings));
  for (const std::string& warning : warnings) say(absl::StrCat("Warning: ", warning, "."));
  const std::vector<size_t> starts = CutIntoBatches(ids.size(), 0, attributes);
  const auto make = [&](size_t number) -> absl::StatusOr<pb::ItemChange> {
    pb::ItemChange change;
    pb::ItemBatch& batch = *change.add_batches();
    batch.mutable_ids()->Assign(&ids[starts[number]], ids.data() + starts[number + 1]);
    SetColumns(attributes, starts[number], batch);
    return change;
  };
  ASSIGN_OR_RETURN(const uint64_t position,
                   AppendAll(cluster, starts.size() - 1, ids.size(), make, progress));
  std::string shown;
  RETURN_IF_ERROR(FenceAttributes(cluster, position, [&](const std::string& cause) {
    if (!cause.empty() && std::exchange(shown, cause) != cause) say(absl::StrCat("Waiting for ", cause, "."));
  }));
  say(absl::StrFormat("No response goes by the old values of these %d items.", ids.size()));
  return position;
}

}  // namespace genpin
