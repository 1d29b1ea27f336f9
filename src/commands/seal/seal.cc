#include "commands/seal/seal.h"

#include "base/sha256.h"
#include "commands/seal/seal_file.h"
#include "genpin/internal/manifest.pb.h"
#include "genpin/internal/seal.pb.h"
#include "rollout/manifest/row_tags.h"

namespace genpin {
namespace {

absl::Status NotAsSealed(const Path& file, const Path& seal) {
  return BrokenSeal("%s is not the file that %s was written for; copy all of one export, or export it again",
                    file.string(), seal.string());
}

absl::Status CheckUserVectors(const Path& file, const pb::TowerSeal& seal, const Path& seal_path) {
  if (IsAbsent(file)) return BrokenSeal("%s is missing; copy all of the export", file.string());
  ASSIGN_OR_RETURN(const std::string json, ReadFile(file));
  if (Sha256Of(json) != seal.user_vectors_sha256()) return NotAsSealed(file, seal_path);
  if (pb::TrainerVectors vectors; !FromJson(json, vectors).ok() || vectors.answers().empty())
    return BrokenSeal("%s holds no user vectors; record some from the trainer's own model", file.string());
  return absl::OkStatus();
}

absl::Status CheckCheckpoint(const Path& tower, const pb::TowerSeal& seal, const pb::IndexSeal& items) {
  pb::IndexSeal due = items;
  due.set_checkpoint(seal.checkpoint());
  due.set_former_checkpoint(seal.former_checkpoint());
  if (SameCheckpoint(due, items)) return absl::OkStatus();
  return BrokenSeal(
      "tower %s is from checkpoint %.12s, but the index's items are from checkpoint %.12s; have both jobs "
      "open the same checkpoint, and export the stale half again",
      tower.string(), seal.checkpoint(), items.checkpoint());
}

}  // namespace

absl::StatusOr<bool> CheckSeal(const Path& tower,
                               const google::protobuf::RepeatedPtrField<pb::FileRef>& tower_files,
                               const pb::IndexDescription& index) {
  const Path path = Path(tower).replace_extension(".seal.json");
  ASSIGN_OR_RETURN(std::optional<pb::TowerSeal> seal, ReadSealFile<pb::TowerSeal>(path));
  if (!seal && !index.has_seal()) return false;
  if (!seal) {
    return BrokenSeal(
        "the index was built from sealed items, but %s is missing; publish the tower of checkpoint %.12s, "
        "with its seal beside it",
        path.string(), index.seal().checkpoint());
  }
  if (!index.has_seal()) {
    return BrokenSeal(
        "tower %s is sealed, but the index is not; build it with this release, from the items of checkpoint "
        "%.12s with their seal beside them",
        tower.string(), seal->checkpoint());
  }
  for (int i = 0; i < tower_files.size(); ++i) {
    const pb::FileRef& file = tower_files[i];
    if (file.sha256() != (i == 0 ? seal->graph_sha256() : (*seal->mutable_data_sha256())[file.name()]))
      return NotAsSealed(tower.parent_path() / file.name(), path);
  }
  RETURN_IF_ERROR(CheckUserVectors(Path(tower).replace_extension(".vectors.json"), *seal, path));
  RETURN_IF_ERROR(CheckCheckpoint(tower, *seal, index.seal()));
  return true;
}

}  // namespace genpin
