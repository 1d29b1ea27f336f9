// What became of every generation, long after its claim and its markers have been cleaned up.
//
// The clean-up logs each generation once a later one is marked, and never deletes the log. An entry's name
// says all but the training run's name, which is its content. So one listing reads the whole log, and no copy
// of the store changes what it says. Further entries say that it was the floor, and for how long
// (ID-seconds-N), and what sets it apart from others of its weights
// (ID-variant-ATTRIBUTES.CHOICES).
#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "rollout/record/store/store_layout.h"

namespace genpin {

// A model that served this long, or that was rolled back to, is taken for a good one.
inline constexpr std::chrono::hours kProvenAge{6};
// The last generation that served for each of these times is kept, so no number of briefer ones pushes it
// out.
inline constexpr std::array<std::chrono::minutes, 3> kServicesKept = {std::chrono::minutes(10),
                                                                      std::chrono::hours(1), kProvenAge};

struct PastGeneration {
  enum class Service : uint8_t { kNone, kBrief, kLong };

  uint64_t id = 0;
  Service service = Service::kNone;
  std::chrono::seconds served{};  // at least
  bool logged_as_floor = false;   // and not only as a canary; never by releases before 0.7
  uint64_t rollback_of = 0;
  // Short digests, empty where unknown: of its run's name, of that with its catalog, and of its weights
  // alone.
  std::string run;
  std::string pair;
  std::string model;
  std::string choices;     // and of its ChoicesDigest
  std::string attributes;  // its index's `attributes_digest`, in decimal; empty where unknown
  bool automatic = false;  // it is a canary's retreat that no operator ordered

  // These follow from the rest of the store.
  uint64_t undone_by = 0;               // a later rollback to an earlier generation
  std::optional<GenerationKey> marked;  // while it has a marker
  std::optional<std::string> unlogged;  // the run's name, until it is logged
};

// Empty for an empty text.
std::string ShortDigest(std::string_view text);

// What the log alone says, by id. It costs one listing.
absl::StatusOr<std::map<uint64_t, PastGeneration>> ReadLog(const StoreLayout& catalog);
// The floor and all before it, the newest first. `markers` are in the store's order.
absl::StatusOr<std::vector<PastGeneration>> ReadPast(const StoreLayout& catalog,
                                                     const std::vector<Fence>& markers);
// Logs those that are not logged, but for the floor.
absl::Status LogPast(const StoreLayout& catalog, const std::vector<PastGeneration>& past);

bool HadPair(const PastGeneration& one, std::string_view pair_digest);
// The lowest id that was claimed for this training run, if any was.
std::optional<uint64_t> FirstOfRun(const std::vector<PastGeneration>& past, std::string_view training_run);
// The name of its training run. Empty if that is lost.
absl::StatusOr<std::string> RunOf(const StoreLayout& catalog, const PastGeneration& one);

}  // namespace genpin
