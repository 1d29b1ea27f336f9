#include "roles/node/serving.h"

#include <algorithm>
#include <set>
#include <utility>

#include "absl/strings/str_cat.h"

namespace genpin {
namespace {

// An answer that leaves out an outgoing list's items is current only for as long as that list is.
constexpr std::chrono::milliseconds kLeastLife{2500};

}  // namespace

void Serving::Set(Terms terms) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(outgoing_, [now = BootClock::now()](const Outgoing& list) { return list.until <= now; });
  if (terms.takedowns.version > terms_.takedowns.version && !terms_.lacks_takedowns &&
      (outgoing_.empty() || outgoing_.back().until < terms_.permit_expiry)) {
    outgoing_.push_back({terms_.takedowns.version, terms_.permit_expiry});
  }
  std::swap(terms_, terms);  // the old ones are freed after the lock is released
  floor_ = terms_.floor.id;
}

void Serving::Add(std::shared_ptr<const Resident> generation) {
  const std::scoped_lock lock(mutex_);
  const std::pair key(generation->key.id, generation->shard);
  resident_[key] = std::move(generation);
}

void Serving::Remove(const Resident& generation) {
  const std::scoped_lock lock(mutex_);
  // It may have been loaded again.
  absl::erase_if(resident_, [&](const auto& entry) { return entry.second.get() == &generation; });
}

absl::StatusOr<Pin> Serving::PinFloor() const {
  std::unique_lock lock(mutex_);
  const auto& [version, ids, subsets, digest] = terms_.takedowns;
  Pin pin{FindLocked(terms_.floor.id, 0),
          ids->size() == 0 ? nullptr : ids,
          version,
          subsets,
          terms_.permit_expiry,
          version,
          terms_.takedowns.Check()};
  const Instant now = BootClock::now();
  const auto oldest =
      std::ranges::find_if(outgoing_, [&](const Outgoing& list) { return now + kLeastLife < list.until; });
  if (oldest != outgoing_.end() && oldest->version + subsets < version) {
    pin.takedown_subsets = static_cast<uint32_t>(version - oldest->version);
    pin.permit_expiry = oldest->until;
    pin.permitted_takedowns = oldest->version;
  }
  const bool loaded = pin.generation && pin.generation->key == terms_.floor;
  const uint64_t floor = terms_.floor.id;
  const bool lacks_takedowns = terms_.lacks_takedowns;
  lock.unlock();

  if (lacks_takedowns)
    return absl::UnavailableError("this gateway lacks the takedown list that is in force; see genpin status");
  if (now >= pin.permit_expiry) {
    return absl::UnavailableError(
        "this gateway cannot confirm which generation is current; check that it reaches etcd and the store");
  }
  if (floor == 0) return absl::UnavailableError("no generation has been published yet; run genpin publish");
  if (!loaded) {
    return absl::UnavailableError(
        absl::StrCat("this gateway has not loaded generation ", floor, " yet; see genpin status"));
  }
  return pin;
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

bool Serving::permit_held() const { return BootClock::now() < Get(&Terms::permit_expiry); }

std::shared_ptr<const Resident> Serving::FindLocked(uint64_t id, uint32_t shard) const {
  const auto found = resident_.find(std::pair(id, shard));
  return found == resident_.end() ? nullptr : found->second;
}

}  // namespace genpin
