#include "rollout/record/store/store_layout.h"

#include <algorithm>
#include <array>
#include <format>
#include <ranges>

#include "absl/container/flat_hash_set.h"
#include "absl/strings/ascii.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_split.h"
#include "absl/strings/strip.h"
#include "base/json.h"
#include "base/sha256.h"
#include "base/status.h"
#include "rollout/manifest/manifest.h"
#include "rollout/record/store/inventory.h"
#include "rollout/record/store/settings_file.h"
#include "rollout/record/store/store_room.h"
#include "rollout/record/takedowns/takedown_log.h"

namespace genpin {
namespace {

constexpr char kModels[] = "default/models/";
constexpr std::string_view kCanary = "canary-";
constexpr std::string_view kUnopened = "unopened";
constexpr std::string_view kClosed = "closed";
constexpr std::string_view kCleared = "cleared";
constexpr std::string_view kDead = "dead";
// Each attempt that fails has lost to another writer's success.
constexpr int kMostAppendAttempts = 100;

std::string_view NameOf(std::string_view key) { return key.substr(key.rfind('/') + 1); }

std::string_view KeyOf(Milestone milestone) {
  constexpr std::array kKeys = {"default/upgraded", "default/upgraded-0.7", "default/upgraded-0.8",
                                "default/converted-0.8", "default/leased"};
  return kKeys.at(static_cast<size_t>(milestone));
}

constexpr std::array<std::pair<Milestone, uint32_t>, 3> kRecordFormats = {
    {{Milestone::kUpgraded, kRecordFormat},
     {Milestone::kUpgradedTo07, kRecordFormatOf07},
     {Milestone::kUpgradedTo08, kNewestRecordFormat}}};

absl::Status IgnoreExisting(const absl::Status& status) {
  return absl::IsAlreadyExists(status) ? absl::OkStatus() : status;
}

template <typename Message>
absl::StatusOr<Message> ReadJson(Store& store, std::string_view key) {
  ASSIGN_OR_RETURN(const std::string json, store.Get(key));
  Message message;
  if (!FromJson(json, message).ok() || message.format() == 0)
    return absl::DataLossError(absl::StrCat(key, " in the store is damaged"));
  if (key == StoreLayout::kConfig && message.format() == kLockedConfigFormat)
    message.set_format(kControlFormat);
  RETURN_IF_ERROR(CheckFormat(key, message.format(), kControlFormat));
  return message;
}

// Creates the object, and returns whether the store then has these bytes under its key. No reply to the
// creation is taken for that: a refusal may be of a second attempt, and a success may be a proxy's.
absl::StatusOr<bool> CreateOurs(Store& store, std::string_view key, std::string_view bytes) {
  const absl::Status created = store.Create(key, bytes);
  RETURN_IF_ERROR(IgnoreExisting(created));
  bool same = true;
  const absl::Status read = store.Read(key, 0, [&](std::string_view piece) {
    same = absl::ConsumePrefix(&bytes, piece);
    return same ? absl::OkStatus() : absl::CancelledError();
  });
  if (!same || absl::IsNotFound(read)) return false;
  RETURN_IF_ERROR(read);
  return bytes.empty();
}

// A percentage reads back as the same number. From 0.001 to 100, it has no exponent and so no hyphen.
std::string NameOfShare(const CanaryShare& share) {
  if (share.phase == pb::Canary::OPEN) return std::format("{}", share.percent);
  return std::string(share.phase == pb::Canary::CLOSED ? kClosed : kUnopened);
}

bool ParseShare(std::string_view name, CanaryShare& share) {
  share.phase = name == kUnopened ? pb::Canary::UNOPENED
                : name == kClosed ? pb::Canary::CLOSED
                                  : pb::Canary::OPEN;
  return share.phase != pb::Canary::OPEN || absl::SimpleAtod(name, &share.percent);
}

}  // namespace

bool IsLost(const absl::Status& status) { return absl::IsNotFound(status) || absl::IsDataLoss(status); }

std::string StoreLayout::Own(std::string_view folder) const {
  return absl::StrCat(model_.text(), "/", folder, "/");
}

absl::Status StoreLayout::RegisterModel() const {
  RETURN_IF_ERROR(WriteMarker({}));
  return IgnoreExisting(store_->Create(absl::StrCat(kModels, model_.text()), ""));
}

std::vector<ModelName> StoreLayout::ModelsIn(const std::vector<StoredObject>& listing) {
  std::vector<ModelName> models(1);
  for (const StoredObject& object : listing) {
    std::string_view name = object.key;
    if (!absl::ConsumePrefix(&name, kModels)) continue;
    if (const auto model = ModelName::Parse(name); model.ok() && !model->is_default())
      models.push_back(*model);
  }
  return models;
}

absl::StatusOr<pb::Lineup> StoreLayout::ReadLineup() const {
  ASSIGN_OR_RETURN(const std::vector<uint64_t> versions, ListNumbers(kLineups));
  pb::Lineup lineup;
  if (versions.empty()) return lineup;
  const std::string key = NumberedKey(kLineups, versions.back());
  RETURN_IF_ERROR(Unseal(key, lineup));
  RETURN_IF_ERROR(CheckFormat(key, lineup.format(), kControlFormat));
  return lineup;
}

absl::StatusOr<pb::Lineup> StoreLayout::ChangeLineup(absl::FunctionRef<absl::Status(pb::Lineup&)> change,
                                                     uint64_t above) const {
  pb::Lineup lineup;
  const auto content = [&](uint64_t version) -> absl::StatusOr<std::string> {
    ASSIGN_OR_RETURN(lineup, ReadLineup());
    RETURN_IF_ERROR(change(lineup));
    lineup.set_format(kControlFormat);
    lineup.set_version(version);
    return Seal(lineup);
  };
  RETURN_IF_ERROR(Append(kLineups, content, above).status());
  return lineup;
}

absl::Status StoreLayout::RestoreLineup(const pb::Lineup& lineup) const {
  if (lineup.version() == 0) return absl::OkStatus();
  const absl::StatusOr<pb::Lineup> stored = ReadLineup();
  if (!IsLost(stored.status())) RETURN_IF_ERROR(stored.status());
  if (stored.ok() && stored->version() >= lineup.version()) return absl::OkStatus();
  return store_->Replace(NumberedKey(kLineups, lineup.version()), Seal(lineup));
}

absl::StatusOr<bool> StoreLayout::PassDamagedLineup() const {
  ASSIGN_OR_RETURN(const std::vector<uint64_t> versions, ListNumbers(kLineups));
  pb::Lineup lineup;
  for (const uint64_t version : versions | std::views::reverse) {
    const absl::Status read = Unseal(NumberedKey(kLineups, version), lineup);
    if (read.ok()) break;
    if (!IsLost(read)) return read;
  }
  if (versions.empty() || lineup.version() == versions.back()) return false;
  lineup.set_format(kControlFormat);
  lineup.set_version(versions.back() + 1);
  RETURN_IF_ERROR(IgnoreExisting(store_->Create(NumberedKey(kLineups, lineup.version()), Seal(lineup))));
  return true;
}

std::string StoreLayout::FileKey(std::string_view sha256) { return absl::StrCat(kFiles, sha256); }

std::string StoreLayout::ManifestKey(std::string_view digest) { return absl::StrCat(kManifests, digest); }

std::string StoreLayout::NumberedKey(std::string_view prefix, uint64_t number) {
  return absl::StrFormat("%s%010d", prefix, number);
}

uint64_t StoreLayout::NumberOf(std::string_view key) {
  uint64_t number = 0;
  return absl::SimpleAtoi(NameOf(key), &number) ? number : 0;
}

absl::StatusOr<Fence> StoreLayout::ParseMarker(std::string_view key) {
  std::string_view name = key.substr(key.find('/') + 1);  // without the model's
  const bool among_floors = absl::ConsumePrefix(&name, "floors/");
  const bool canary = absl::ConsumePrefix(&name, kCanary);
  if (!among_floors || name.empty() || !absl::ascii_isdigit(name.front()))
    return absl::NotFoundError("it is another program's");
  const std::vector<std::string_view> parts = absl::StrSplit(NameOf(name), '-');
  Fence fence;
  if (parts.size() < 3 || parts.size() > 4 || !absl::SimpleAtoi(parts[0], &fence.floor.id) ||
      !(canary ? ParseShare(parts[1], fence.share) : absl::SimpleAtoi(parts[1], &fence.takedowns)) ||
      (parts.size() == 4 && !absl::SimpleAtoi(parts[3], &fence.floor.shards))) {
    return absl::DataLossError(absl::StrCat(key, " in the store is not a floor marker; remove it"));
  }
  fence.floor.manifest = parts[2];
  return canary ? Fence{.canary = fence.floor, .share = fence.share} : fence;
}

absl::StatusOr<pb::ClusterConfig> StoreLayout::ReadConfig() const {
  absl::StatusOr<pb::ClusterConfig> config = ReadJson<pb::ClusterConfig>(*store_, kConfig);
  if (absl::IsDataLoss(config.status())) {
    return absl::DataLossError(
        absl::StrCat(config.status().message(), "; run `genpin recover`, or else restore it from a backup"));
  }
  if (!absl::IsNotFound(config.status())) return config;
  return absl::NotFoundError(
      "the store holds no cluster; check --store, or start a controller with --shards and --replicas");
}

absl::StatusOr<pb::ClusterConfig> StoreLayout::CreateConfig(const pb::ClusterConfig& wanted) const {
  RETURN_IF_ERROR(IgnoreExisting(store_->Create(kConfig, LockedJson(wanted))));
  return ReadConfig();
}

absl::Status StoreLayout::MendConfig() const {
  const absl::StatusOr<pb::ClusterConfig> config = ReadJson<pb::ClusterConfig>(*store_, kConfig);
  if (!IsLost(config.status())) RETURN_IF_ERROR(config.status());
  pb::ClusterConfig spare;
  const absl::Status has_spare = Unseal(kSpareConfig, spare);
  if (!IsLost(has_spare)) RETURN_IF_ERROR(has_spare);
  if (config.ok() && has_spare.ok() && ToJson(spare) == ToJson(*config)) return absl::OkStatus();
  if (!has_spare.ok()) return absl::OkStatus();
  ASSIGN_OR_RETURN(const bool locked, HasReached(Milestone::kUpgradedTo08));
  return store_->Replace(kConfig, locked ? LockedJson(spare) : ToJson(spare));
}

absl::Status StoreLayout::KeepSpareConfig(const pb::ClusterConfig& in_force) const {
  ASSIGN_OR_RETURN(const pb::ClusterConfig config, ReadConfig());
  if (config.cluster_id() != in_force.cluster_id())
    return absl::InvalidArgumentError("the store is another cluster's; check --store");
  pb::ClusterConfig spare;
  const absl::Status has_spare = Unseal(kSpareConfig, spare);
  if (!IsLost(has_spare)) RETURN_IF_ERROR(has_spare);
  if (!has_spare.ok() || spare.cluster_id() != in_force.cluster_id()) {
    spare = in_force;
    RETURN_IF_ERROR(store_->Replace(kSpareConfig, Seal(spare)));
  }
  if (ToJson(spare) == ToJson(config)) return absl::OkStatus();
  return absl::DataLossError(absl::StrCat(kConfig, " is damaged; run `genpin recover`"));
}

absl::StatusOr<bool> StoreLayout::HasPast() const {
  for (const char* prefix : {kClaims, kTakedowns, kTakedownCheckpoints}) {
    ASSIGN_OR_RETURN(const std::vector<uint64_t> numbers, ListNumbers(prefix));
    if (!numbers.empty()) return true;
  }
  ASSIGN_OR_RETURN(const std::vector<Fence> markers, ListMarkers());
  return std::ranges::any_of(markers, [](const Fence& marker) { return marker != Fence(); });
}

absl::Status StoreLayout::Note(Milestone milestone) const {
  return IgnoreExisting(store_->Create(KeyOf(milestone), ""));
}

absl::StatusOr<bool> StoreLayout::HasReached(Milestone milestone) const {
  const absl::Status found = store_->Get(KeyOf(milestone)).status();
  if (!absl::IsNotFound(found)) RETURN_IF_ERROR(found);
  return found.ok();
}

absl::StatusOr<uint32_t> StoreLayout::ReadRecordFormat() const {
  uint32_t reached = kControlFormat;
  for (const auto& [milestone, format] : kRecordFormats) {
    ASSIGN_OR_RETURN(const bool noted, HasReached(milestone));
    if (!noted) break;
    reached = format;
  }
  return reached;
}

absl::Status StoreLayout::NoteRecordFormat(uint32_t format) const {
  for (const auto& [milestone, least] : kRecordFormats | std::views::reverse) {
    if (format >= least) RETURN_IF_ERROR(Note(milestone));
  }
  return absl::OkStatus();
}

absl::Status StoreLayout::PutFile(const pb::FileRef& file, const Path& source) const {
  return NoteIfFull(*store_, store_->Upload(FileKey(file.sha256()), source, file.sha256()));
}

absl::StatusOr<std::string> StoreLayout::PutManifest(const pb::Manifest& manifest) const {
  const std::string json = ToJson(manifest);
  std::string digest = Sha256Of(json);
  RETURN_IF_ERROR(absl::IsDataLoss(ReadManifest(digest).status())
                      ? store_->Replace(ManifestKey(digest), json)
                      : IgnoreExisting(store_->Create(ManifestKey(digest), json)));
  return digest;
}

absl::StatusOr<pb::Manifest> StoreLayout::ReadManifest(std::string_view digest) const {
  ASSIGN_OR_RETURN(const std::string json, store_->Get(ManifestKey(digest)));
  return ParseManifest(json, digest);
}

absl::Status StoreLayout::CheckFilesStored(const pb::Manifest& manifest) const {
  ASSIGN_OR_RETURN(const std::vector<StoredObject> objects, store_->List(kFiles));
  absl::flat_hash_set<std::string_view> stored;
  for (const StoredObject& object : objects) stored.insert(object.key);
  for (const pb::FileRef& file : AllFiles(manifest)) {
    if (stored.contains(FileKey(file.sha256()))) continue;
    return absl::NotFoundError(absl::StrCat(file.name(), " is not in the store"));
  }
  return absl::OkStatus();
}

absl::StatusOr<uint64_t> StoreLayout::Append(std::string_view prefix,
                                             absl::FunctionRef<absl::StatusOr<std::string>(uint64_t)> content,
                                             uint64_t above) const {
  uint64_t created = 0;
  for (int attempt = 0; attempt < kMostAppendAttempts; ++attempt) {
    ASSIGN_OR_RETURN(const std::vector<uint64_t> numbers, ListNumbers(prefix));
    const uint64_t highest = std::max(above, numbers.empty() ? 0 : numbers.back());
    // A writer that paused for long may have created a number that was used and cleaned up meanwhile.
    if (created != 0 && highest < created + kNumbersKept) return created;
    ASSIGN_OR_RETURN(const std::string bytes, content(highest + 1));
    ASSIGN_OR_RETURN(const bool ours, CreateOurs(*store_, NumberedKey(prefix, highest + 1), bytes));
    created = ours ? highest + 1 : 0;
  }
  return absl::UnavailableError(absl::StrCat("too many are writing ", prefix,
                                             " at once, or the store drops what is written; try again"));
}

absl::StatusOr<pb::Claim> StoreLayout::ClaimId(pb::Claim claim, uint64_t above) const {
  claim.set_format(kControlFormat);
  claim.set_model(model_.stored());
  const auto content = [&](uint64_t id) {
    claim.mutable_generation()->set_id(id);
    return ToJson(claim);
  };
  // A copy of a running store may have an id's marker, verdict or inventory entry, and lack its claim.
  ASSIGN_OR_RETURN(const std::vector<StoredObject> registered, store_->List(kModels));
  std::vector<ModelName> models = ModelsIn(registered);
  if (std::ranges::count(models, model_) == 0) models.push_back(model_);
  for (const ModelName& model : models) {
    ASSIGN_OR_RETURN(const std::vector<Fence> markers, StoreLayout(*store_, model).ListMarkers());
    for (const Fence& marker : markers) above = std::max(above, marker.newest());
  }
  ASSIGN_OR_RETURN(const pb::Inventory inventory, ReadInventory(*store_));
  if (!inventory.generations().empty()) above = std::max(above, IdOf(*inventory.generations().rbegin()));
  ASSIGN_OR_RETURN(const std::vector<uint64_t> judged, ListNumbers(kVerdicts));
  if (!judged.empty()) above = std::max(above, judged.back());
  RETURN_IF_ERROR(Append(kClaims, content, above).status());
  return claim;
}

absl::StatusOr<pb::Claim> StoreLayout::ReadClaim(uint64_t id) const {
  return ReadJson<pb::Claim>(*store_, NumberedKey(kClaims, id));
}

absl::StatusOr<bool> StoreLayout::HasClaim(const pb::Claim& claim) const {
  const absl::StatusOr<pb::Claim> stored = ReadClaim(claim.generation().id());
  if (!IsLost(stored.status())) RETURN_IF_ERROR(stored.status());
  return stored.ok() && IsSameClaim(*stored, claim);
}

absl::Status StoreLayout::RestoreServed(const pb::Claim& claim) const {
  const uint64_t id = claim.generation().id();
  const auto restore = [&](const char* prefix, const absl::Status& found, std::string_view content) {
    if (!IsLost(found)) return found;
    if (absl::IsDataLoss(found)) return store_->Replace(NumberedKey(prefix, id), content);
    return IgnoreExisting(store_->Create(NumberedKey(prefix, id), content));
  };
  const absl::StatusOr<std::optional<Verdict>> verdict = ReadVerdict(id);
  // The verdict first, since a claim without one may be marked dead.
  RETURN_IF_ERROR(
      restore(kVerdicts, verdict.ok() && !*verdict ? absl::NotFoundError("") : verdict.status(), kCleared));
  return restore(kClaims, ReadClaim(id).status(), ToJson(claim));
}

absl::StatusOr<std::vector<uint64_t>> StoreLayout::ListNumbers(std::string_view prefix) const {
  ASSIGN_OR_RETURN(const std::vector<StoredObject> objects, store_->List(prefix));
  std::vector<uint64_t> numbers;
  for (const StoredObject& object : objects) {
    if (const uint64_t number = NumberOf(object.key)) numbers.push_back(number);
  }
  return numbers;
}

absl::StatusOr<Verdict> StoreLayout::GiveVerdict(uint64_t id, Verdict wanted) const {
  const absl::Status status =
      store_->Create(NumberedKey(kVerdicts, id), wanted == Verdict::kCleared ? kCleared : kDead);
  if (status.ok()) return wanted;
  RETURN_IF_ERROR(IgnoreExisting(status));
  ASSIGN_OR_RETURN(const std::optional<Verdict> given, ReadVerdict(id));
  if (!given)
    return absl::UnavailableError(absl::StrCat("the verdict on generation ", id, " was cleaned up"));
  return *given;
}

absl::StatusOr<Verdict> StoreLayout::GiveVerdictOn(const pb::Claim& claim, Verdict wanted) const {
  const uint64_t id = claim.generation().id();
  const auto check = [&]() -> absl::Status {
    ASSIGN_OR_RETURN(const bool held, HasClaim(claim));
    if (held) return absl::OkStatus();
    return absl::FailedPreconditionError(absl::StrCat("this store lacks the claim of generation ", id));
  };
  RETURN_IF_ERROR(check());
  ASSIGN_OR_RETURN(const Verdict given, GiveVerdict(id, wanted));
  // The clean-up deletes a claim before its verdict.
  if (given == Verdict::kDead) RETURN_IF_ERROR(check());
  return given;
}

absl::StatusOr<std::optional<Verdict>> StoreLayout::ReadVerdict(uint64_t id) const {
  const std::string key = NumberedKey(kVerdicts, id);
  const absl::StatusOr<std::string> text = store_->Get(key);
  if (absl::IsNotFound(text.status())) return std::nullopt;
  RETURN_IF_ERROR(text.status());
  if (*text == kCleared) return Verdict::kCleared;
  if (*text == kDead) return Verdict::kDead;
  return absl::DataLossError(absl::StrCat(key, " in the store is damaged; publish again"));
}

absl::Status StoreLayout::WriteMarker(const Fence& fence, std::string_view cluster_id) const {
  pb::ClusterConfig owner;
  owner.set_cluster_id(cluster_id);
  const auto write = [&](std::string_view prefix, const GenerationKey& generation, std::string_view middle) {
    std::string key = absl::StrCat(NumberedKey(prefix, generation.id), "-", middle, "-", generation.manifest);
    if (generation.shards != 0) absl::StrAppend(&key, "-", generation.shards);
    const absl::Status status = store_->Create(key, cluster_id.empty() ? "" : Seal(owner));
    // A full disk still has room for a name.
    return IgnoreExisting(absl::IsResourceExhausted(status) ? store_->Create(key, "") : status);
  };
  if (fence.canary.id != 0)
    RETURN_IF_ERROR(write(absl::StrCat(floors(), kCanary), fence.canary, NameOfShare(fence.share)));
  return write(floors(), fence.floor, NumberedKey("", fence.takedowns));
}

absl::StatusOr<std::vector<Fence>> StoreLayout::ListMarkers() const {
  ASSIGN_OR_RETURN(const std::vector<StoredObject> objects, store_->List(floors()));
  std::vector<Fence> markers;
  for (const StoredObject& object : objects) {
    absl::StatusOr<Fence> marker = ParseMarker(object.key);
    if (absl::IsNotFound(marker.status())) continue;
    ASSIGN_OR_RETURN(markers.emplace_back(), std::move(marker));
  }
  std::ranges::stable_partition(markers, [](const Fence& marker) { return marker.canary.id != 0; });
  return markers;
}

absl::StatusOr<Fence> StoreLayout::ReadFence(std::string_view cluster_id, const Fence& known,
                                             std::vector<std::string>* foreign) const {
  ASSIGN_OR_RETURN(const std::vector<StoredObject> objects, store_->List(floors()));
  Fence highest;
  bool has_floor = false;
  // The highest come first, so that few are read.
  for (const StoredObject& object : objects | std::views::reverse) {
    absl::StatusOr<Fence> marker = ParseMarker(object.key);
    if (absl::IsNotFound(marker.status())) continue;
    RETURN_IF_ERROR(marker.status());
    if (!cluster_id.empty() && object.bytes > 0 && !known.Covers(*marker) && !highest.Covers(*marker)) {
      pb::ClusterConfig owner;
      const absl::Status read = Unseal(object.key, owner);
      if (absl::IsNotFound(read)) {
        ASSIGN_OR_RETURN(const std::vector<StoredObject> left, store_->List(object.key));
        if (left.empty()) return ReadFence(cluster_id, known, foreign);  // It has just been deleted.
      }
      // Its name still counts if its content is lost.
      if (!IsLost(read)) RETURN_IF_ERROR(read);
      if (read.ok() && owner.cluster_id() != cluster_id) {
        if (foreign != nullptr) foreign->push_back(object.key);
        continue;
      }
    }
    has_floor |= marker->canary.id == 0;
    marker->Raise(highest);
    highest = *std::move(marker);
  }
  if (!has_floor) return absl::UnavailableError("the store has no floor marker; check --store");
  return highest;
}

std::string StoreLayout::Seal(const google::protobuf::Message& message) {
  return SealBytes(message.SerializeAsString());
}

std::string StoreLayout::SealBytes(std::string_view message) {
  return absl::StrCat(Sha256Of(message), "\n", message);
}

absl::Status StoreLayout::Unseal(std::string_view key, google::protobuf::Message& message,
                                 std::string* checksum) const {
  ASSIGN_OR_RETURN(const std::string stored, store_->Get(key));
  const auto [digest, bytes] = static_cast<std::pair<std::string_view, std::string_view>>(
      absl::StrSplit(stored, absl::MaxSplits('\n', 1)));
  if (checksum != nullptr) *checksum = digest;
  if (Sha256Of(bytes) == digest && message.ParseFromString(bytes)) return absl::OkStatus();
  return absl::DataLossError(absl::StrCat(key, " in the store is damaged; restore it from a backup"));
}

absl::StatusOr<std::string> StoreLayout::ReadChecksum(std::string_view key) const {
  std::string line;
  bool ended = false;
  const absl::Status status = store_->Read(key, 0, [&](std::string_view piece) {
    line.append(piece.substr(0, piece.find('\n')));
    ended = piece.find('\n') != std::string_view::npos;
    return ended ? absl::CancelledError() : absl::OkStatus();
  });
  if (!ended) RETURN_IF_ERROR(status);
  return line;
}

absl::StatusOr<std::vector<int64_t>> StoreLayout::ReadTakedowns(uint64_t version) const {
  ASSIGN_OR_RETURN(const Takedowns list, TakedownLog(*this).Read({version}));
  return list.ids->Sorted();
}

}  // namespace genpin
