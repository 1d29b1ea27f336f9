#include "commands/publish/stored_index.h"

#include <map>
#include <set>

#include "base/sha256.h"
#include "base/status.h"
#include "commands/publish/artifacts.h"
#include "rollout/manifest/manifest.h"
#include "rollout/operator/reservation.h"
#include "search/format/description.h"

namespace genpin {
namespace {

std::string ReservationName(const pb::IndexDescription& index) {
  Sha256 hash;
  hash.Update(index.routing().sha256());
  for (const pb::FileRef& shard : index.shards()) hash.Update(shard.sha256());
  return absl::StrCat("index-", hash.Finish());
}

}  // namespace

absl::Status StoreIndex(const StoreLayout& catalog, const Path& directory, const Progress& progress) {
  pb::Manifest half;
  ASSIGN_OR_RETURN(*half.mutable_index(), ReadIndexDescription(directory));
  const std::vector<pb::FileRef> files = AllFiles(half);
  std::map<std::string, Path> sources;
  for (const pb::FileRef& file : files) sources[file.sha256()] = directory / file.name();
  ASSIGN_OR_RETURN(Reservation reservation,
                   Reservation::MakeAs(ReservationName(half.index()), catalog, half));
  RETURN_IF_ERROR(
      UploadFiles(catalog, files, sources, "the index is built and can be published, but", progress));
  std::move(reservation).LeaveBehind();
  return absl::OkStatus();
}

absl::StatusOr<std::vector<pb::FileRef>> TakeOverStoredIndex(const StoreLayout& catalog,
                                                             const pb::Manifest& manifest) {
  std::vector<pb::FileRef> files = AllFiles(manifest);
  const std::string key = kReservations + ReservationName(manifest.index());
  const absl::Status reserved = catalog.store().Get(key).status();
  if (absl::IsNotFound(reserved)) return files;
  RETURN_IF_ERROR(reserved);
  // A build that was killed leaves its reservation too.
  ASSIGN_OR_RETURN(const std::vector<StoredObject> objects, catalog.store().List(StoreLayout::kFiles));
  std::set<std::pair<std::string, uint64_t>> stored;
  for (const StoredObject& object : objects) stored.emplace(object.key, object.bytes);
  // The build did not write the tower's, which may be older and damaged.
  for (const pb::FileRef& file : manifest.tower_files())
    stored.erase({StoreLayout::FileKey(file.sha256()), file.bytes()});
  std::erase_if(files, [&](const pb::FileRef& file) {
    return stored.contains({StoreLayout::FileKey(file.sha256()), file.bytes()});
  });
  RETURN_IF_ERROR(catalog.store().Delete(key));
  return files;
}

}  // namespace genpin
