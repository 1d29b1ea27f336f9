// Whether a staged generation is fit to replace the serving one. No I/O and no clock.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "genpin/internal/manifest.pb.h"
#include "rollout/record/cluster_state.h"
#include "rollout/record/store/precedent.h"

namespace genpin {

// The costs of like models lie this far apart.
inline constexpr double kTolerance = 1.25;
// A rollback is urgent and its model has served before, so only a plain difference holds it.
inline constexpr double kRollbackTolerance = 2;

// What a manifest says of a generation. The times are CPU for a mean request, as measured at publish.
struct Profile {
  double tower_us = 0;
  double gateway_search_us = 0;
  double replica_us = 0;  // all shards together
  uint64_t items = 0;
  double replica_work = 0;  // counted, where `replica_us` is timed; 0 if unknown
  pb::AnswerQuality quality;
  pb::Judgement judgement;
  uint64_t tower_bytes = 0;
  struct Zeros {
    pb::ZeroRows of_items;
    uint64_t tower_bytes = 0;
  } zeros;
  google::protobuf::RepeatedPtrField<pb::Attribute> attributes;
  google::protobuf::RepeatedPtrField<std::string> required_filters;
  struct Catalog {
    std::string training_run;
    std::string digest;  // of its items and their attributes
    std::optional<uint64_t> position;
    std::optional<int64_t> as_of;
    uint64_t latest_position = 0;
  } catalog;
  Precedent precedent;  // from the store; only of a staged one that is no rollback
};

struct Profiles {
  Profile serving;
  Profile staged;
};

struct Objection {
  std::string_view name;  // from rollout/record/objections.h
  std::string text;
};

Profile ProfileOf(const pb::Manifest& manifest);
// Counts in requests that share the nodes with those of `peak`, which cost `own`.
void AddOtherRequests(const Profile& other, double per_second, const Profile& own, pb::Traffic& peak);

// Each is empty if it finds no fault. Otherwise it gives the figures, in words that complete "generation 7
// ...".
std::string LosesCatalog(const Profiles& profiles);
std::string LooksUnwritten(const Profiles& profiles);
std::string IsDoubted(const Profiles& profiles);
// `publish` stages none of which this is true, so it takes a restored etcd.
std::string WasComparedWithAnother(const Profiles& profiles, const pb::Record& record);
// Only for a generation that its publisher could not compare with the serving one. Each has its own sample.
std::string AnswersWorse(const Profiles& profiles);
std::string WasRolledBack(const Profiles& profiles);
std::string IsOlder(const Profiles& profiles, const pb::Record& record);
std::string RefusesMore(const pb::TrialReport& trial);
// These two pass a generation that costs about what the serving one does, however busy the cluster is.
// `trial` is empty if there has been none.
std::vector<Objection> DoesNotFit(const Profiles& profiles, const pb::TrialReport& trial,
                                  const pb::Traffic& peak, const std::vector<Group>& groups,
                                  double tolerance);
std::string IsTooSlow(const Profiles& profiles, const pb::TrialReport& trial, const pb::Traffic& peak,
                      const Group& gateways);

}  // namespace genpin
