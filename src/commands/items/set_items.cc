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
#include "rollout/items/stored_schema.h"
#include "rollout/items/write_schema.h"

namespace genpin {
namespace {

absl::StatusOr<AttributeFile> Read(const SetItemsOptions& options, const WriteSchema& schema,
                                   const Progress& progress) {
  absl::StatusOr<AttributeFile> file;
  RETURN_IF_ERROR(WithScratchDirectory([&](const Path& scratch) {
    const S3Copies copies(scratch);
    const absl::StatusOr<Path> path = copies.Fetch(options.attributes, NoCompanions, progress);
    file = path.ok()
               ? AttributeFile::Read(
                     *path,
                     {.id_column = options.id_column, .known = schema.known(), .declared = options.declared})
               : path.status();
    return absl::Status(file.status().code(), copies.WithUrls(file.status().message()));
  }));
  // A misspelt column would leave the old values in force.
  for (const std::string& name : file->untyped()) RETURN_IF_ERROR(schema.Find(name).status());
  for (const pb::Attribute& attribute : file->attributes().schema) {
    if (!FindAttribute(options.declared, attribute.name()))
      RETURN_IF_ERROR(schema.Find(attribute.name()).status());
  }
  return file;
}

}  // namespace

absl::StatusOr<uint64_t> SetItems(Operator& cluster, const SetItemsOptions& options, const Progress& progress,
                                  const std::function<void(const std::string&)>& say) {
  RETURN_IF_ERROR(cluster.ReadConfig().status());
  ASSIGN_OR_RETURN(const pb::Record record, cluster.ReadRecord());
  ASSIGN_OR_RETURN(const std::vector<KeptGeneration> kept,
                   ReadKeptGenerations(cluster.etcd(), cluster.catalog(), record));
  ASSIGN_OR_RETURN(const ClusterSchema declared, AdoptKept(cluster.catalog(), kept));
  const WriteSchema schema(declared, kept);
  ASSIGN_OR_RETURN(const AttributeFile file, Read(options, schema, progress));
  const std::span<const int64_t> ids = file.ids();
  const Attributes& given = file.attributes();
  if (ids.empty() || given.columns.empty())
    return absl::InvalidArgumentError(
        absl::StrCat(options.attributes.string(), " names no item or no attribute"));
  std::vector<std::string> warnings;
  ASSIGN_OR_RETURN(const Attributes attributes, schema.Resolve(given, ids, warnings));
  for (const std::string& warning : warnings) say(absl::StrCat("Warning: ", warning, "."));
  RETURN_IF_ERROR(DeclareWritten(cluster.catalog(), kept, attributes.schema).status());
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
