// Which models a cluster has beside `default`, and the routes among them.
//
// Each version is appended to the store, and copied into the record of `default`. Nodes go by the highest
// that they have seen in either. A gateway reads it for each permit, so a change is in force once the earlier
// permits have run out.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "genpin/internal/control.pb.h"
#include "rollout/record/model_name.h"

namespace genpin {

// With `default`. Each costs every permit a reading.
inline constexpr int kMostModels = 8;
inline constexpr uint32_t kRoutePlaces = 10'000;

struct RouteArm {
  std::string model;
  double percent = 0;
};

std::vector<ModelName> OtherModels(const pb::Lineup& lineup);
// NOT_FOUND names those that there are.
absl::Status CheckHasModel(const pb::Lineup& lineup, std::string_view name);
// Null if there is none.
const pb::Route* FindRoute(const pb::Lineup& lineup, std::string_view name);
// `place` is under kRoutePlaces.
const std::string& ModelAt(const pb::Route& route, uint32_t place);
// How many places each model has.
std::map<std::string, uint32_t> PlacesOf(const pb::Route& route);

// These change nothing if they fail, or if they have been done before. A name is never used again, since the
// store keeps its floor.
absl::Status AddModel(pb::Lineup& lineup, std::string_view name);
absl::Status DeleteModel(pb::Lineup& lineup, std::string_view name);
// Only arms that shrink lose keys, whatever becomes of the others, and they lose their newest. Setting the
// last shares again gives every key its arm back.
absl::Status SetRoute(pb::Lineup& lineup, std::string_view name, std::span<const RouteArm> arms);
absl::Status DeleteRoute(pb::Lineup& lineup, std::string_view name);

}  // namespace genpin
