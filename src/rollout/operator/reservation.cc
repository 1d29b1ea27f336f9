#include "rollout/operator/reservation.h"

#include <algorithm>
#include <utility>

#include "absl/strings/str_split.h"
#include "base/json.h"
#include "base/sha256.h"
#include "base/status.h"
#include "rollout/manifest/manifest.h"

namespace genpin {
namespace {

constexpr std::chrono::milliseconds kPollInterval{250};

}  // namespace

ArtifactKeys KeysOf(const pb::Manifest& manifest, std::string_view digest) {
  ArtifactKeys keys = {StoreLayout::ManifestKey(digest)};
  for (const pb::FileRef& file : AllFiles(manifest)) keys.insert(StoreLayout::FileKey(file.sha256()));
  return keys;
}

absl::StatusOr<ArtifactKeys> NamedBySweeps(Store& store, std::string_view prefix, const ArtifactKeys& keys) {
  ASSIGN_OR_RETURN(const std::vector<StoredObject> sweeps, store.List(prefix));
  ArtifactKeys named;
  for (const StoredObject& sweep : sweeps) {
    const absl::StatusOr<std::string> doomed = store.Get(sweep.key);
    if (absl::IsNotFound(doomed.status())) continue;
    RETURN_IF_ERROR(doomed.status());
    if (doomed->empty()) return keys;
    for (const std::string_view key : absl::StrSplit(*doomed, '\n')) {
      if (keys.contains(std::string(key))) named.emplace(key);
    }
  }
  return named;
}

absl::StatusOr<Reservation> Reservation::Make(StoreLayout catalog, const pb::Manifest& manifest,
                                              Environment& environment) {
  return MakeAs(absl::StrCat(absl::Hex(environment.Random())), catalog, manifest, environment);
}

absl::StatusOr<Reservation> Reservation::MakeAs(std::string_view name, StoreLayout catalog,
                                                const pb::Manifest& manifest, Environment& environment) {
  const std::string json = ToJson(manifest);
  Reservation reservation(catalog, absl::StrCat(kReservations, name));
  // The name is ours alone, so if it is taken, it was by a first attempt whose reply was lost.
  if (const absl::Status status = catalog.store().Create(reservation.key_, json);
      !absl::IsAlreadyExists(status)) {
    RETURN_IF_ERROR(status);
  }
  const ArtifactKeys keys = KeysOf(manifest, Sha256Of(json));
  // A sweep that began before the reservation is dead by then, and a later one has seen it.
  for (const Instant end = environment.Now() + kSweepLife; environment.Now() < end;) {
    ASSIGN_OR_RETURN(const ArtifactKeys named, NamedBySweeps(catalog.store(), kSweeps, keys));
    if (named.empty()) break;
    environment.Sleep(kPollInterval);
  }
  return reservation;
}

Reservation::Reservation(Reservation&& other) noexcept
    : catalog_(other.catalog_), key_(std::exchange(other.key_, {})) {}

Reservation::~Reservation() {
  // One that is left behind expires.
  if (!key_.empty()) catalog_.store().Delete(key_).IgnoreError();
}

}  // namespace genpin
