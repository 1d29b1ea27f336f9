// What the models of a cluster need together, of the nodes that they share.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "roles/controller/cutover/holds.h"
#include "rollout/record/cluster_state.h"
#include "rollout/record/fleet/traffic.h"
#include "rollout/record/store/store_layout.h"

namespace genpin {

// Keeps each model's own peaks, which stand in for its traffic in a lull. They are shares of the
// cluster's sustained rate, so that whenever the cluster has a peak, so have the models that made it.
class ModelPeaks {
 public:
  // Call at least once a second. Returns whether `peaks` changed.
  bool Note(const ClusterState& state, const pb::Traffic& sustained, Instant now, pb::TrafficPeaks& peaks);

 private:
  std::map<Instant, std::map<ModelName, double>> rates_;  // of the last minute, by second
};

// Adds up the models' CPU. Each has as much of the cluster's `peak` as it has of the present traffic. One
// whose manifest cannot be read costs nothing, so that a broken model holds up no other.
//
// Each `state` needs the record of `default`, and must not be the result of For. Not thread-safe.
class ModelCosts {
 public:
  explicit ModelCosts(StoreLayout catalog) : catalog_(catalog) {}

  // The model's part of the peak. While it has a generation staged, that includes the cores of the others.
  pb::Traffic PeakOf(const ClusterState& state, const ModelName& model, const pb::Traffic& peak);
  // Judges the requests that change their model as DoesNotFit judges a rollout. A new route is taken to get
  // all requests. Empty if it finds no fault, or else words that complete "the change ...".
  std::string RouteDoesNotFit(const ClusterState& state, const pb::Route& route, const pb::Traffic& peak);

 private:
  // Requests a second, by model.
  using Rates = std::map<ModelName, double>;

  Profile Read(const pb::GenerationRef& generation);
  // Of the serving generation or, if it is dearer and not held, of the staged one.
  Profile CostOf(const pb::Record& record);
  Profile MeanCost(const ClusterState& state, const Rates& rates);

  const StoreLayout catalog_;
  std::map<std::string, Profile> profiles_;  // by manifest
};

struct Crowding {
  uint64_t generation = 0;
  std::string text;  // completes "generation 7 ..."; empty if there is room
};

// Whether the model's staged generation has grown, and would leave no memory for the next rollout of a
// cluster that has other models. A node only checks that a generation fits now.
Crowding CrowdsOthersOut(const ClusterState& state, const ModelName& model);

}  // namespace genpin
