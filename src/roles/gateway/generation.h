#pragma once

#include <memory>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "roles/gateway/scatter/round.h"
#include "roles/node/node.h"
#include "search/plan/searcher.h"
#include "tower/tower.h"

namespace genpin {

// A tower and the sample that was published with it. They are loaded, pinned and freed as one.
struct GatewayGeneration : Resident {
  // A Loader.
  static absl::StatusOr<std::unique_ptr<Resident>> Load(const LocalGeneration& files);

  static const GatewayGeneration& Of(const Pin& pin) {
    return static_cast<const GatewayGeneration&>(*pin.generation);
  }

  absl::Status Health() const override;
  std::unique_ptr<Resident> Share() const override { return std::make_unique<GatewayGeneration>(*this); }

  // Without queries, priority, times and callback.
  static Round EmptyRound(const Pin& pin);
  // The next round of `search`, without its priority, times and callback.
  static Round PlanRound(const Pin& pin, SearchBatch& search, std::vector<uint32_t> skipped,
                         size_t unreachable);

  std::shared_ptr<const Tower> tower;
  std::shared_ptr<const Searcher> searcher;
  std::string training_run;
  std::vector<std::string> required_filters;
  double mean_recall = 0;  // 0 if each answer has the floor
};

}  // namespace genpin
