// What may be wrong with a simulated model, and the traffic that shows it.
#pragma once

#include <array>
#include <cstdint>

namespace genpin::simulation {

enum class Flaw : uint8_t {
  kNone,
  kSmall,     // a tenth of the catalog
  kDear,      // its manifest shows that it fits by night, and not by day
  kSlowLive,  // the same, but only live requests show it
  kRefuses,   // some live requests
  kCrashes,   // a gateway that tries it
  kRare,      // it fails on a value that no trial meets; only canaries are given this one
};
inline constexpr uint64_t kFlaws = 5;

// A canary's judge does as its URL says.
inline constexpr std::array kJudges = {"", "consents", "objects", "is silent"};

// For each gateway, which has one core.
inline constexpr double kDayRate = 1000;
inline constexpr double kNightRate = 10;
inline constexpr double kUsualTowerMs = 0.05;
inline constexpr double kDearTowerMs = 5;

}  // namespace genpin::simulation
