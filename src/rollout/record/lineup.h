// Which models a cluster has beside `default`, and the routes among them.
//
// Each version is appended to the store, and copied into the record of `default`. Nodes go by the highest
// that they have seen in either. A gateway reads it for each permit, so a change is in force once the earlier
// permits have run out.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "genpin/internal/control.pb.h"
#include "rollout/record/model_name.h"
#include "rollout/record/route_keys.h"

namespace genpin {

// With `default`. Each costs every permit a reading.
inline constexpr int kMostModels = 8;
inline constexpr uint32_t kRoutePlaces = 10'000;
// Of the record. etcd refuses to swap one of over 750 kB, and the drained names have a third.
inline constexpr size_t kMostLineupBytes = 448 << 10;
// The rest is for changes that cut the keys no finer, so that users can still be moved off an arm.
inline constexpr size_t kRoomyLineupBytes = 320 << 10;

struct RouteArm {
  std::string model;
  double percent = 0;
};

std::vector<ModelName> OtherModels(const pb::Lineup& lineup);
// NOT_FOUND names those that there are.
absl::Status CheckHasModel(const pb::Lineup& lineup, std::string_view name);
// Null if there is none.
const pb::Route* FindRoute(const pb::Lineup& lineup, std::string_view name);
// NOT_FOUND if there is none.
absl::StatusOr<pb::Route> GetRoute(const pb::Lineup& lineup, std::string_view name);
// `place` is under kRoutePlaces.
const std::string& ModelAt(const pb::Route& route, uint32_t place);
Shares PlacesOf(const pb::Route& route);
// For one that comes from outside.
bool IsWhole(const pb::Route& route);
// Equal for routes that give each place the same arm.
std::string KeysDigest(const pb::Route& route);

// Only changes need the versions and the handovers. So the first stay in the store, and in a large lineup
// both.
pb::Lineup ForRecord(pb::Lineup lineup);
// Copies a newer lineup into the record, unless the record could then not be swapped.
absl::Status RecordLineup(const pb::Lineup& stored, pb::Record& record);

// These change nothing if they fail, or if they have been done before. A name is never used again, since the
// store keeps its floor.
absl::Status AddModel(pb::Lineup& lineup, std::string_view name);
absl::Status DeleteModel(pb::Lineup& lineup, std::string_view name);
// New shares make a new version, in which only the arms that shrink have lost keys. Shares that a version has
// return to that version, so that changes which are delivered again end where they did. That fails if an arm
// that grows would lose keys, or one that shrinks would gain some.
//
// A `change` other than 0 is the caller's number for it, and settles whether it is new. One that the route
// has had changes nothing, the next one deals its keys as new shares do, and a later one fails.
absl::Status SetRoute(pb::Lineup& lineup, std::string_view name, std::span<const RouteArm> arms,
                      uint64_t change = 0);
// Gives every key the arm that it had in that version.
absl::Status RevertRoute(pb::Lineup& lineup, std::string_view name, uint32_t version, uint64_t change = 0);
// Gives every key the arm that it has in `route`, which is another cluster's, and takes over its versions.
absl::Status CopyRoute(pb::Lineup& lineup, std::string_view name, pb::Route route);
absl::Status DeleteRoute(pb::Lineup& lineup, std::string_view name);

}  // namespace genpin
