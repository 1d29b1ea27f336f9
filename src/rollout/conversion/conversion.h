// Brings a store that an earlier release has written up to this one. Only this module reads what those
// releases alone wrote.
//
// Until an upgrade ends, commands and controllers of 0.7.0 may still write in their own way. So the leader
// repeats every step until all have succeeded after that release was locked out. A new store gets one such
// pass too, and so does one that has lost its Milestone::kConverted.
#pragma once

#include <span>
#include <string_view>

#include "absl/status/statusor.h"
#include "base/environment.h"
#include "io/etcd/etcd.h"
#include "rollout/record/cluster_state.h"
#include "rollout/record/store/store_layout.h"

namespace genpin {

struct Conversion {
  Etcd& etcd;
  StoreLayout catalog;        // of `default`
  const ClusterState& state;  // the leader's view, which has the record of `default`
  Environment& environment;
  bool last = false;  // earlier releases are locked out, so what only they read may go
};

// It must be safe to repeat, to stop anywhere, and to run beside itself and beside this release's commands.
// `status` shows its error, which should name the remedy.
struct ConversionStep {
  std::string_view subject;  // completes "cannot convert ..."
  absl::Status (*run)(const Conversion&);
};

std::span<const ConversionStep> ConversionSteps();

// One pass, in which a step that fails stops no other. Returns whether the store needs no further one.
absl::StatusOr<bool> ConvertStore(Etcd& etcd, const StoreLayout& catalog, const ClusterState& state,
                                  Environment& environment,
                                  std::span<const ConversionStep> steps = ConversionSteps());

}  // namespace genpin
