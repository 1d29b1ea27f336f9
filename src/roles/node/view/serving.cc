#include "roles/node/view/serving.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <utility>

#include "absl/strings/str_cat.h"
#include "base/status.h"

namespace genpin {
namespace {

absl::Status NoPermit() {
  return absl::UnavailableError(
      "this gateway cannot confirm which generation is current; check that it reaches etcd and the store");
}

absl::Status Astray() {
  return absl::UnavailableError(
      "this gateway's store is a copy that differs from the cluster's; check its --store");
}

}  // namespace

void Serving::Set(Terms terms) {
  const std::scoped_lock lock(mutex_);
  std::swap(terms_, terms);  // the old ones are freed after the lock is released
  several_ = terms_.lineup->version() != 0;
  default_floor_ = terms_.floor.id;
}

void Serving::SetReplicas(ReplicaList replicas) {
  auto list = std::make_shared<const ReplicaList>(std::move(replicas));
  const std::scoped_lock lock(mutex_);
  replicas_.swap(list);
}

std::shared_ptr<const ReplicaList> Serving::replicas() const {
  const std::scoped_lock lock(mutex_);
  return replicas_;
}

void Serving::Add(std::shared_ptr<const Resident> generation) {
  const std::scoped_lock lock(mutex_);
  const std::pair key(generation->key.id, generation->shard);
  resident_[key] = std::move(generation);
}

void Serving::Remove(const Resident& generation) {
  const std::scoped_lock lock(mutex_);
  // It may have been loaded again.
  if (FindLocked(generation.key.id, generation.shard).get() == &generation)
    resident_.erase(std::pair(generation.key.id, generation.shard));
}

void Serving::StopAwaitingCanary(const ModelName& model, uint64_t id) {
  const std::scoped_lock lock(mutex_);
  unawaited_canaries_[model] = id;
}

bool Serving::Serves(uint64_t id) const {
  const std::scoped_lock lock(mutex_);
  const auto serves = [id](const ModelTerms& model) { return id == model.floor.id || id == model.canary.id; };
  return serves(terms_) || std::ranges::any_of(std::views::values(terms_.others), serves);
}

uint64_t Serving::FloorOf(const ModelName& model) const {
  if (model.is_default()) return default_floor_;
  const std::scoped_lock lock(mutex_);
  const auto found = terms_.others.find(model);
  return found == terms_.others.end() ? 0 : found->second.floor.id;
}

uint64_t Serving::FloorBeside(uint64_t generation) const {
  if (!several_) return default_floor_;
  const std::scoped_lock lock(mutex_);
  const auto has_it = [&](const ModelTerms& model) {
    return std::ranges::count(model.recent, generation) > 0;
  };
  for (const auto& [name, model] : terms_.others) {
    if (has_it(model)) return model.floor.id;
  }
  return has_it(terms_) ? terms_.floor.id : 0;
}

absl::StatusOr<Pin> Serving::PinFloor(const ModelName& model) const {
  absl::StatusOr<Pin> pin = PinWithoutLease(model);
  if (pin.ok()) RETURN_IF_ERROR(TakedownLease{pin->lease_until}.CheckHolds());
  return pin;
}

absl::StatusOr<Pin> Serving::PinWithoutLease(const ModelName& model) const {
  std::unique_lock lock(mutex_);
  if (terms_.lacks_takedowns)
    return absl::UnavailableError("this gateway lacks the takedown list that is in force; see genpin status");
  if (terms_.astray) return Astray();
  if (!model.is_default() && !terms_.others.contains(model))
    return absl::NotFoundError(absl::StrCat("the model ", model.text(), " has been deleted"));
  const ModelTerms& own = model.is_default() ? terms_ : terms_.others.at(model);
  const auto& [version, ids, subsets, digest, restored, item_position, its_lease, vouched, recent] =
      terms_.takedowns;
  // The takedowns are behind the fence of `default`.
  const Instant expiry = std::min(own.permit_expiry, terms_.permit_expiry);
  Pin pin{FindLocked(own.floor.id, 0),
          ids->size() == 0 ? nullptr : ids,
          version,
          subsets,
          expiry,
          terms_.takedowns.Check(),
          restored,
          item_position};
  pin.cluster_id = terms_.public_id;
  pin.lineup_version = terms_.lineup->version();
  pin.lease_until = its_lease.until;
  bool awaits_canary = false;
  if (own.canary.id != 0) {
    pin.canary = FindLocked(own.canary.id, 0);
    if (pin.canary && pin.canary->key != own.canary) pin.canary = nullptr;
    pin.canary_id = own.canary.id;
    pin.canary_percent = own.canary_percent;
    const auto unawaited = unawaited_canaries_.find(model);
    awaits_canary = pin.canary == nullptr && (pin.canary_percent > 0 || starting_) &&
                    (unawaited == unawaited_canaries_.end() || unawaited->second != own.canary.id);
  }
  const bool loaded = pin.generation && pin.generation->key == own.floor;
  const uint64_t floor = own.floor.id;
  lock.unlock();

  if (Now() >= pin.permit_expiry) return NoPermit();
  if (floor == 0 && !model.is_default())
    return absl::UnavailableError(
        absl::StrCat("nothing has been published to the model ", model.text(), " yet"));
  if (floor == 0) return absl::UnavailableError("no generation has been published yet; run genpin publish");
  if (!loaded) {
    return absl::UnavailableError(
        absl::StrCat("this gateway has not loaded generation ", floor, " yet; see genpin status"));
  }
  if (awaits_canary)
    return absl::UnavailableError("this gateway has not loaded the canary yet; see genpin status");
  return pin;
}

absl::StatusOr<std::shared_ptr<const pb::Lineup>> Serving::PinLineup() const {
  const Instant now = Now();
  const std::scoped_lock lock(mutex_);
  if (terms_.astray) return Astray();
  if (now >= terms_.permit_expiry) return NoPermit();
  return terms_.lineup;
}

std::shared_ptr<const Resident> Serving::Find(uint64_t id, uint32_t shard) const {
  const std::scoped_lock lock(mutex_);
  return FindLocked(id, shard);
}

size_t Serving::resident_count() const {
  const std::scoped_lock lock(mutex_);
  std::set<uint64_t> ids;
  for (const auto& [key, generation] : resident_) ids.insert(key.first);
  return ids.size();
}

bool Serving::permit_held() const { return Now() < Get(&Terms::permit_expiry); }

std::shared_ptr<const Resident> Serving::FindLocked(uint64_t id, uint32_t shard) const {
  const auto found = resident_.find(std::pair(id, shard));
  return found == resident_.end() ? nullptr : found->second;
}

}  // namespace genpin
