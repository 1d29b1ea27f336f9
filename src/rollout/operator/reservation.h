// Keeps the store's clean-up away from files that are being published.
//
// A publisher writes a reservation and then looks for sweeps. A sweep announces what it will delete
// and then looks for reservations. So at least one of the two sees the other.
#pragma once

#include <chrono>
#include <set>
#include <string>

#include "absl/status/statusor.h"
#include "base/environment.h"
#include "rollout/record/store/store_layout.h"

namespace genpin {

// Each holds a manifest.
inline constexpr char kReservations[] = "default/reservations/";
// Each holds the keys that it may delete, one a line. One that is empty, for lack of room, may delete any.
inline constexpr char kSweeps[] = "default/sweeps/";
// A sweep starts no deletion after a quarter of this, and after all of it counts as dead.
inline constexpr std::chrono::seconds kSweepLife{120};
// The notices of sweeps that count as dead, and may only be paused. See spares.h.
inline constexpr char kLapsedSweeps[] = "default/lapsed-sweeps/";

using ArtifactKeys = std::set<std::string>;

// Of the manifest and its files.
ArtifactKeys KeysOf(const pb::Manifest& manifest, std::string_view digest);
// Those of `keys` that a notice under `prefix` names.
absl::StatusOr<ArtifactKeys> NamedBySweeps(Store& store, std::string_view prefix, const ArtifactKeys& keys);

// Hold from before the first upload until the generation is staged, when its claim takes over.
class Reservation {
 public:
  // Waits for any sweep that is deleting the manifest or one of its files.
  static absl::StatusOr<Reservation> Make(StoreLayout catalog, const pb::Manifest& manifest,
                                          Environment& environment = RealEnvironment());
  // The same under a name that nobody else makes, by which another command can end it.
  static absl::StatusOr<Reservation> MakeAs(std::string_view name, StoreLayout catalog,
                                            const pb::Manifest& manifest,
                                            Environment& environment = RealEnvironment());
  Reservation(Reservation&& other) noexcept;
  Reservation& operator=(Reservation&&) = delete;
  ~Reservation();

  // It then lasts until it expires.
  void LeaveBehind() && { key_.clear(); }

 private:
  Reservation(StoreLayout catalog, std::string key) : catalog_(catalog), key_(std::move(key)) {}

  StoreLayout catalog_;
  std::string key_;  // empty once moved from
};

}  // namespace genpin
