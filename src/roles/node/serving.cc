#include "roles/node/serving.h"

#include <utility>

#include "absl/strings/str_cat.h"

namespace genpin {

void Serving::Set(Terms terms) {
  const std::scoped_lock lock(mutex_);
  std::swap(terms_, terms);  // the old ones are freed after the lock is released
  floor_ = terms_.floor.id;
}

void Serving::Add(std::shared_ptr<const Resident> generation) {
  const std::scoped_lock lock(mutex_);
  resident_.push_back(std::move(generation));
}

void Serving::Remove(uint64_t id) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(resident_, [id](const auto& generation) { return generation->key.id == id; });
}

absl::StatusOr<Pin> Serving::PinFloor() const {
  std::unique_lock lock(mutex_);
  Pin pin{FindLocked(terms_.floor.id), terms_.taken_down};
  const bool loaded = pin.generation && pin.generation->key == terms_.floor;
  const Instant expiry = terms_.permit_expiry;
  const uint64_t floor = terms_.floor.id;
  lock.unlock();

  if (BootClock::now() >= expiry) {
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

std::shared_ptr<const Resident> Serving::Find(uint64_t id) const {
  const std::scoped_lock lock(mutex_);
  return FindLocked(id);
}

size_t Serving::resident_count() const {
  const std::scoped_lock lock(mutex_);
  return resident_.size();
}

bool Serving::permit_held() const { return BootClock::now() < Get(&Terms::permit_expiry); }

std::shared_ptr<const Resident> Serving::FindLocked(uint64_t id) const {
  for (const auto& generation : resident_) {
    if (generation->key.id == id) return generation;
  }
  return nullptr;
}

}  // namespace genpin
