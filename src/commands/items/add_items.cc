#include "commands/items/add_items.h"

#include <algorithm>
#include <set>

#include "absl/hash/hash.h"
#include "absl/strings/str_format.h"
#include "base/parallel_try.h"
#include "base/status.h"
#include "commands/input/attribute_file.h"
#include "commands/items/append_all.h"
#include "commands/publish/scratch_directory.h"
#include "commands/seal/checked_items.h"
#include "commands/seal/export_files.h"
#include "io/store/deadline.h"
#include "rollout/items/batch_columns.h"
#include "rollout/items/ignored_values.h"
#include "rollout/items/item_client.h"
#include "rollout/items/stored_schema.h"
#include "rollout/items/write_schema.h"
#include "rollout/manifest/row_tags.h"
#include "search/filter/spelling.h"

namespace genpin {
namespace {

// The items are durable by then, so a long log or a slow store is not to hold up the command.
constexpr std::chrono::seconds kLongestComparison{3};

absl::Status CheckSeal(const CheckedItems& items, const pb::IndexDescription& index, bool unsealed) {
  const std::string& run = index.training_run();
  if (items.seal() && index.has_seal()) {
    if (SameCheckpoint(*items.seal(), index.seal())) return absl::OkStatus();
    return absl::FailedPreconditionError(
        absl::StrFormat("the seal does not hold: these vectors are of checkpoint %.12s after %d steps, and "
                        "training run \"%s\" "
                        "is of %.12s after %d; embed the items as that run's export did",
                        items.seal()->checkpoint(), items.seal()->steps_size(), run,
                        index.seal().checkpoint(), index.seal().steps_size()));
  }
  if (unsealed) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrFormat(
      "%s unsealed, so nothing proves that the vectors are from training run \"%s\". Write them with "
      "genpin.seal.Checkpoint for a sealed run, or else give --unsealed or set GENPIN_UNSEALED=1",
      items.seal() ? "the run was published" : "the items are", run));
}

// The file's rows, in pieces that each fit a change.
class Pieces {
 public:
  Pieces(const CheckedItems& items, const pb::IndexDescription& index, Attributes attributes)
      : items_(items),
        index_(index),
        attributes_(std::move(attributes)),
        starts_(CutIntoBatches(items.ids().size(), items.dim(), attributes_)),
        hashes_(starts_.size() - 1),
        sketches_(items.ids().size()) {}

  size_t size() const { return hashes_.size(); }
  // After CheckAll.
  std::span<const VectorSketch> sketches() const { return sketches_; }

  absl::Status CheckAll() {
    return ParallelTry(size(), [&](size_t piece) -> absl::Status {
      ASSIGN_OR_RETURN(const pb::ItemChange change, Read(piece));
      hashes_[piece] = HashOf(change);
      const std::span<const float> vectors = change.batches(0).vectors();
      for (size_t row = starts_[piece]; row < starts_[piece + 1]; ++row)
        sketches_[row] = SketchOf(vectors.subspan((row - starts_[piece]) * items_.dim(), items_.dim()));
      return CheckVectors(index_, change.batches(0).ids(), change.batches(0).vectors());
    });
  }

  absl::StatusOr<pb::ItemChange> ReadChecked(size_t piece) const {
    ASSIGN_OR_RETURN(pb::ItemChange change, Read(piece));
    if (HashOf(change) != hashes_[piece]) return items_.Changed();
    return change;
  }

 private:
  static size_t HashOf(const pb::ItemChange& change) { return absl::HashOf(change.SerializeAsString()); }

  absl::StatusOr<pb::ItemChange> Read(size_t piece) const {
    const size_t first = starts_[piece];
    const std::span ids = items_.ids().subspan(first, starts_[piece + 1] - first);
    pb::ItemChange change;
    change.set_training_run(index_.training_run());
    change.set_dim(items_.dim());
    pb::ItemBatch& batch = *change.add_batches();
    batch.mutable_ids()->Assign(ids.begin(), ids.end());
    SetColumns(attributes_, first, batch);
    batch.mutable_vectors()->Resize(static_cast<int>(ids.size() * items_.dim()), 0);
    RETURN_IF_ERROR(items_.Read(first, ids.size(), batch.mutable_vectors()->mutable_data()));
    return change;
  }

  const CheckedItems& items_;
  const pb::IndexDescription& index_;
  const Attributes attributes_;
  const std::vector<size_t> starts_;
  std::vector<size_t> hashes_;
  std::vector<VectorSketch> sketches_;
};

absl::StatusOr<Attributes> ReadAttributes(const AddItemsOptions& options, const ItemFiles& fetched,
                                          std::span<const int64_t> ids, const Schema& schema,
                                          const WriteSchema& write, const S3Copies& copies,
                                          std::vector<std::string>& notes) {
  AttributeFile::Aligned aligned;
  if (!options.attributes.empty()) {
    const bool holds_vectors =
        (options.attributes / "").lexically_normal() == (options.files.vectors / "").lexically_normal();
    ASSIGN_OR_RETURN(const Path path, holds_vectors
                                          ? fetched.vectors
                                          : copies.Fetch(options.attributes, NoCompanions, [](auto...) {}));
    ASSIGN_OR_RETURN(AttributeFile file, AttributeFile::Read(path, {.id_column = fetched.id_column,
                                                                    .holds_vectors = holds_vectors,
                                                                    .known = write.known(),
                                                                    .declared = options.declared}));
    // A misspelt column would leave the items without that attribute, and take its own name for good.
    for (const pb::Attribute& column : file.attributes().schema) {
      if (!FindAttribute(options.declared, column.name()))
        RETURN_IF_ERROR(write.Find(column.name()).status());
    }
    ASSIGN_OR_RETURN(aligned, std::move(file).For(ids));
    std::vector<std::string> warnings;
    ASSIGN_OR_RETURN(aligned.attributes, write.Resolve(aligned.attributes, ids, warnings));
    for (const std::string& warning : warnings) notes.push_back(absl::StrCat("Warning: ", warning, "."));
  }
  if (aligned.absent > 0)
    notes.push_back(
        absl::StrFormat("Note: %d items have no row of attributes, and so no values.", aligned.absent));
  for (size_t number = 0; const pb::Attribute& attribute : schema) {
    if (FindColumn(aligned.attributes.schema, schema, number++)) continue;
    notes.push_back(absl::StrFormat(
        "Note: these items have no %s, so they fail conditions on it that lack allow_missing. "
        "`genpin items set` gives them one, and adding them again does not.",
        attribute.name()));
  }
  for (const pb::Attribute& attribute : aligned.attributes.schema) {
    if (KnownAttribute(schema, attribute.name()) == nullptr)
      notes.push_back(absl::StrFormat("Note: the run's index has no attribute %s.", attribute.name()));
  }
  return std::move(aligned.attributes);
}

// Read afterwards, so that no run that was staged before an addition goes unmentioned.
std::vector<std::string> NotesOnOtherRuns(Operator& cluster, std::string_view run) {
  const absl::StatusOr<std::vector<KeptGeneration>> kept =
      ReadKeptGenerations(cluster.etcd(), cluster.catalog().store());
  if (!kept.ok())
    return {absl::StrCat("Note: could not check whether other runs need these items too (",
                         kept.status().message(), ").")};
  std::vector<std::string> notes;
  std::set<std::string_view> named = {run};
  for (const KeptGeneration& other : *kept) {
    if (other.role == KeptGeneration::Role::kRollbackTarget ||
        !named.insert(other.index.training_run()).second)
      continue;
    notes.push_back(absl::StrFormat(
        "Note: training run \"%s\" %s%s. It gets these items only if you add its own vectors of them.",
        other.index.training_run(), other.role == KeptGeneration::Role::kServing ? "serves" : "is staged",
        other.model.is_default() ? "" : absl::StrCat(" in the model ", other.model.text())));
  }
  return notes;
}

std::vector<std::string> NotesOnIgnoredValues(Operator& cluster, const pb::IndexDescription& index,
                                              std::span<const int64_t> ids,
                                              std::span<const VectorSketch> sketches,
                                              const Attributes& attributes) {
  const StoreDeadline deadline(kLongestComparison);
  const ItemLog log(cluster.catalog());
  const absl::StatusOr<pb::ItemLogHead> head = log.ReadHead(cluster.etcd());
  const absl::StatusOr<IgnoredValues> ignored =
      head.ok() ? FindIgnoredValues(log, *head, index, ids, sketches, attributes) : head.status();
  if (!ignored.ok()) {
    return {
        absl::StrFormat("Note: could not check whether the run had any of these ids already (%s). Those keep "
                        "their vectors and attributes.",
                        ignored.status().message())};
  }
  std::vector<std::string> notes;
  if (!ignored->vectors.empty()) {
    notes.push_back(absl::StrFormat(
        "Warning: %d of these items keep other vectors than you gave, such as id %d. An addition changes no "
        "id that the run has; publish an export that has the new vectors.",
        ignored->vectors.size(), ignored->vectors.front()));
  }
  if (!ignored->attributes.empty()) {
    notes.push_back(absl::StrFormat(
        "Warning: %d of these items keep other attributes than you gave, such as id %d. An addition changes "
        "no id that the run has, and undoes no change; use `genpin items set`.",
        ignored->attributes.size(), ignored->attributes.front()));
  }
  return notes;
}

absl::StatusOr<AddedItems> AddFrom(Operator& cluster, const AddItemsOptions& options, const Path& scratch,
                                   const S3Copies& copies, const Progress& progress) {
  RETURN_IF_ERROR(cluster.ReadConfig().status());
  ASSIGN_OR_RETURN(const pb::Record record, cluster.ReadRecord());
  ASSIGN_OR_RETURN(const std::vector<KeptGeneration> kept,
                   ReadKeptGenerations(cluster.etcd(), cluster.catalog(), record));
  RETURN_IF_ERROR(FindRun(kept, options.training_run).status());
  ASSIGN_OR_RETURN(const ClusterSchema declared, AdoptKept(cluster.catalog(), kept));
  const WriteSchema write(declared, kept, options.training_run);
  ASSIGN_OR_RETURN(const ItemFiles files, FetchItemFiles(options.files, copies, progress));
  ASSIGN_OR_RETURN(const auto items, CheckedItems::Open(files, scratch / "vectors"));
  const pb::IndexDescription& index = ForemostOf(kept, options.training_run)->index;
  RETURN_IF_ERROR(CheckSeal(*items, index, options.unsealed));
  if (!items->seal() || !index.has_seal())
    RETURN_IF_ERROR(CheckStatedRun(files.vectors, index.training_run()));
  if (items->dim() != index.dim()) {
    return absl::InvalidArgumentError(
        absl::StrFormat("the vectors have %d dimensions, and those of training run \"%s\" have %d",
                        items->dim(), index.training_run(), index.dim()));
  }
  AddedItems added;
  ASSIGN_OR_RETURN(
      const Attributes attributes,
      ReadAttributes(options, files, items->ids(), index.attributes(), write, copies, added.notes));
  Pieces pieces(*items, index, attributes);
  RETURN_IF_ERROR(pieces.CheckAll());
  RETURN_IF_ERROR(DeclareWritten(cluster.catalog(), kept, attributes.schema).status());
  const size_t rows = items->ids().size();
  ASSIGN_OR_RETURN(added.position, AppendAll(cluster, pieces.size(), rows,
                                             std::bind_front(&Pieces::ReadChecked, &pieces), progress));
  std::ranges::move(NotesOnOtherRuns(cluster, index.training_run()), std::back_inserter(added.notes));
  added.notes.push_back(absl::StrFormat("Training run \"%s\" has these %d items from position %d on.",
                                        index.training_run(), rows, added.position));
  std::ranges::move(NotesOnIgnoredValues(cluster, index, items->ids(), pieces.sketches(), attributes),
                    std::back_inserter(added.notes));
  return added;
}

}  // namespace

absl::StatusOr<AddedItems> AddItems(Operator& cluster, const AddItemsOptions& options,
                                    const Progress& progress) {
  absl::StatusOr<AddedItems> added;
  RETURN_IF_ERROR(WithScratchDirectory([&](const Path& scratch) {
    const S3Copies copies(scratch / "s3");
    added = AddFrom(cluster, options, scratch, copies, progress);
    return absl::Status(added.status().code(), copies.WithUrls(added.status().message()));
  }));
  return added;
}

}  // namespace genpin
