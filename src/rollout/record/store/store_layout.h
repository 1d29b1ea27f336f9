// The layout of the store. Each model has these under its name, as model_name.h explains:
//
//   floors/ID-TAKEDOWNS-MANIFEST        markers; the name has the fence, so a listing reads it. It
//                                       ends in -SHARDS where the count is not the ClusterConfig's
//   floors/canary-ID-SHARE-MANIFEST     the same for a canary, with `unopened`, a percentage or `closed`.
//                                       Releases before 0.6 pass over these
//
// All models share these, under "default/":
//
//   cluster.json, cluster-spare.json    the ClusterConfig, twice
//   upgraded*, converted-0.8, leased    empty; see Milestone
//   models/NAME                         one for each model but `default`
//   lineups/VERSION                     a sealed Lineup; see lineup.h
//   files/SHA256, manifests/SHA256      artifacts, never changed
//   inventory/, inventory-spares/       what became of each generation; see inventory.h
//   claims/ID                           a Claim: ids are never reused, in any model
//   verdicts/ID                         on that claim: "cleared" to commit, or "dead", whichever came first
//   takedowns/, takedown-checkpoints/   a sealed TakedownEntry for each version; see takedown_log.h
//   takedown-heads/                     the digest of each version that has a marker
//   takedown-changes/SHA256             a change that a command has queued; see rollout/log/log.h
//   runs/SHA256_OF_NAME/NUMBER          a sealed RunRecord
//   recoveries/NUMBER-POSITION-TOKEN    see recoveries.h
//   identity/, tokens/                  see identity.h
//   backups/, drains/                   see backup_holds.h and stored_drains.h
//   reservations/, sweeps/, rosters/    see reservation.h and roster.h
//   lapsed-sweeps/, spares/             see spares.h
//   ballast, room-check, full           room for the clean-up in a store that is full, and two signs of that
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "genpin/internal/control.pb.h"
#include "genpin/internal/manifest.pb.h"
#include "io/store/store.h"
#include "rollout/record/model_name.h"
#include "rollout/record/record.h"

namespace genpin {

enum class Verdict : uint8_t { kCleared, kDead };

// What has once been true of a cluster. The store keeps it, since it must outlast etcd and the takedown list.
enum class Milestone : uint8_t {
  kUpgraded,      // releases before 0.6 have been locked out
  kUpgradedTo07,  // and so has 0.6
  kUpgradedTo08,  // and 0.7
  kConverted,     // all that those have stored is converted; see rollout/conversion/conversion.h
  kLeased,        // the takedown list has been given a lease
};

// Whether a stored object is missing or damaged, where the store itself answers.
bool IsLost(const absl::Status& status);

// The store as one model sees it. Thread-safe, and cheap to copy. `store` must outlive it.
class StoreLayout {
 public:
  static constexpr char kRoot[] = "default/";
  static constexpr char kConfig[] = "default/cluster.json";
  static constexpr char kFiles[] = "default/files/";
  static constexpr char kManifests[] = "default/manifests/";
  static constexpr char kClaims[] = "default/claims/";
  static constexpr char kVerdicts[] = "default/verdicts/";
  static constexpr char kTakedowns[] = "default/takedowns/";
  static constexpr char kTakedownCheckpoints[] = "default/takedown-checkpoints/";
  static constexpr char kTakedownChanges[] = "default/takedown-changes/";
  static constexpr char kLineups[] = "default/lineups/";
  static constexpr char kRuns[] = "default/runs/";
  static constexpr char kItemEntries[] = "default/items/entries/";
  // Empty. An upload has lacked room, so the clean-up should not wait.
  static constexpr char kFull[] = "default/full";
  // Clean-up leaves at least this many of the highest claims and takedown lists.
  static constexpr uint64_t kNumbersKept = 16;

  explicit StoreLayout(Store& store, ModelName model = {}) : store_(&store), model_(model) {}
  Store& store() const { return *store_; }
  const ModelName& model() const { return model_; }

  // The prefixes of this model's own objects.
  std::string Own(std::string_view folder) const;
  std::string floors() const { return Own("floors"); }
  // kClaims holds those of all models, so whoever lists them must ask this of each.
  bool Owns(const pb::Claim& claim) const { return claim.model() == model_.stored(); }
  // Gives a model other than `default` its first marker, and makes it known to the clean-up, which until then
  // deletes none of its files. Call it before the model's record is created. Repeating it is harmless.
  absl::Status RegisterModel() const;
  // `default`, and then the registered models that a listing of kRoot shows.
  static std::vector<ModelName> ModelsIn(const std::vector<StoredObject>& listing);

  // The newest, or an empty one.
  absl::StatusOr<pb::Lineup> ReadLineup() const;
  // Stores and returns what `change` makes of the newest. It may be called several times.
  absl::StatusOr<pb::Lineup> ChangeLineup(absl::FunctionRef<absl::Status(pb::Lineup&)> change,
                                          uint64_t above = 0) const;

  // Stores etcd's copy again, if the store lacks that version and any later, or has it damaged.
  absl::Status RestoreLineup(const pb::Lineup& lineup) const;
  // If the newest is damaged, stores the last that is not as its successor. Returns whether it did.
  absl::StatusOr<bool> PassDamagedLineup() const;

  static std::string FileKey(std::string_view sha256);
  static std::string ManifestKey(std::string_view digest);
  // The key under `prefix` of an id or a version, and back.
  static std::string NumberedKey(std::string_view prefix, uint64_t number);
  static uint64_t NumberOf(std::string_view key);
  // The fence that a marker's key names. NOT_FOUND for a name that begins with no number, as other
  // programs leave them. Listings pass over those. A canary's marker names only it and its share.
  static absl::StatusOr<Fence> ParseMarker(std::string_view key);

  // NOT_FOUND before the cluster is created.
  absl::StatusOr<pb::ClusterConfig> ReadConfig() const;
  // Returns the config that is in force, which is `wanted` only if there was none.
  absl::StatusOr<pb::ClusterConfig> CreateConfig(const pb::ClusterConfig& wanted) const;
  // Makes the config like its sealed spare, if there is one.
  absl::Status MendConfig() const;
  // Stores `in_force`, which is etcd's, as the spare unless that is intact. DATA_LOSS if the config differs.
  absl::Status KeepSpareConfig(const pb::ClusterConfig& in_force) const;
  // Whether anything was ever published or taken down. If so, only `Operator::Recover` may give an
  // empty etcd its record: the cluster might still have another.
  absl::StatusOr<bool> HasPast() const;
  absl::Status Note(Milestone milestone) const;
  absl::StatusOr<bool> HasReached(Milestone milestone) const;
  // The record's format, by the milestones.
  absl::StatusOr<uint32_t> ReadRecordFormat() const;
  absl::Status NoteRecordFormat(uint32_t format) const;

  // Replaces a stored copy, so publishing again repairs a damaged one. Refuses a `source` that has changed.
  absl::Status PutFile(const pb::FileRef& file, const Path& source) const;
  // Call once all its files are stored. Returns the digest.
  absl::StatusOr<std::string> PutManifest(const pb::Manifest& manifest) const;
  absl::StatusOr<pb::Manifest> ReadManifest(std::string_view digest) const;
  // NOT_FOUND, naming a file of the manifest that the store lacks.
  absl::Status CheckFilesStored(const pb::Manifest& manifest) const;

  // Makes `claim` this model's, with an id above `above`, and above every one of which the store has any
  // trace.
  absl::StatusOr<pb::Claim> ClaimId(pb::Claim claim, uint64_t above = 0) const;
  absl::StatusOr<pb::Claim> ReadClaim(uint64_t id) const;
  // Whether the store has this very claim.
  absl::StatusOr<bool> HasClaim(const pb::Claim& claim) const;
  // Stores the claim and the verdict of a generation that is known to have served, if they are lost.
  absl::Status RestoreServed(const pb::Claim& claim) const;
  // The numbers in use under `prefix`, ascending.
  absl::StatusOr<std::vector<uint64_t>> ListNumbers(std::string_view prefix) const;

  // Returns the verdict in force, which is `wanted` only if the other was not given first.
  absl::StatusOr<Verdict> GiveVerdict(uint64_t id, Verdict wanted) const;
  // The same for a claim. FAILED_PRECONDITION unless the store has it, before and after: the verdict might
  // else be about another's claim, or stand in the place of one that was cleaned up.
  absl::StatusOr<Verdict> GiveVerdictOn(const pb::Claim& claim, Verdict wanted) const;
  absl::StatusOr<std::optional<Verdict>> ReadVerdict(uint64_t id) const;

  // OK if the marker exists already. A canary gets one of its own. Its content names the cluster, since
  // the write may arrive when the store has become another's.
  absl::Status WriteMarker(const Fence& fence, std::string_view cluster_id = "") const;
  // By rising floor, so those of canaries come first.
  absl::StatusOr<std::vector<Fence>> ListMarkers() const;
  // A permit round through the store: the highest fence marked. An empty listing is an error. A new
  // cluster has a marker for floor 0.
  //
  // Given a `cluster_id`, it reads the markers above `known`, and passes over those that name another
  // cluster. `foreign` gets their keys.
  absl::StatusOr<Fence> ReadFence(std::string_view cluster_id = "", const Fence& known = {},
                                  std::vector<std::string>* foreign = nullptr) const;

  // TakedownLog::Read from nothing, as ascending ids.
  absl::StatusOr<std::vector<int64_t>> ReadTakedowns(uint64_t version) const;

  // Creates `content(number)` under the next number of `prefix`, or after `above`, and returns that number.
  // An object with the very same bytes counts as the caller's own, as it is after a reply that was lost.
  absl::StatusOr<uint64_t> Append(std::string_view prefix,
                                  absl::FunctionRef<absl::StatusOr<std::string>(uint64_t)> content,
                                  uint64_t above = 0) const;

  // A sealed object is a checksum line and then a binary message.
  static std::string Seal(const google::protobuf::Message& message);
  static std::string SealBytes(std::string_view message);
  absl::Status Unseal(std::string_view key, google::protobuf::Message& message,
                      std::string* checksum = nullptr) const;
  // The checksum as it stands there, without reading the rest.
  absl::StatusOr<std::string> ReadChecksum(std::string_view key) const;

 private:
  Store* store_;
  ModelName model_;
};

}  // namespace genpin
