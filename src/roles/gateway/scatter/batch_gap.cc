#include "roles/gateway/scatter/batch_gap.h"

#include <algorithm>

namespace genpin {
namespace {

using std::chrono::microseconds;

constexpr Duration kShortest = microseconds(250);
constexpr Duration kLongest = microseconds(6000);
constexpr Duration kLongestOnPooledCores = microseconds(8000);
// Once passes are long, a small part of one is worth the larger batches. More is, where the CPU that they
// save goes to the scan.
constexpr Duration kLongestForPasses = microseconds(1500);
// Frames must take over neither the gateway's lanes, nor the cores that replicas share.
constexpr Duration kFrameOnALane = microseconds(60);
constexpr Duration kFrameOnAPooledCore = microseconds(4000);
// On a virtual network, a frame and its reply take up to 200 microseconds of the gateway's machine. This
// keeps that to a quarter of it.
constexpr Duration kFrameOnAGatewayCore = microseconds(800);

}  // namespace

// The last is worth up to half a round trip. So a quick network waits little, and one that is swamped gets
// fewer packets.
Duration GapBetweenBatches(const BatchCosts& costs) {
  const auto spread = [&](Duration each, auto over) {
    const double share = over > 0 ? static_cast<double>(costs.frames) / static_cast<double>(over) : 0;
    return std::chrono::duration_cast<Duration>(each * share);
  };
  const Duration for_passes = costs.pooled_cores > 0 ? 2 * std::min(costs.patience / 5, kLongestForPasses)
                                                     : std::min(costs.patience / 8, kLongestForPasses);
  return std::min(costs.pooled_cores > 0 ? kLongestOnPooledCores : kLongest,
                  std::max({kShortest, for_passes, spread(kFrameOnALane, costs.lanes),
                            spread(kFrameOnAPooledCore, costs.pooled_cores),
                            std::min(costs.patience / 2, spread(kFrameOnAGatewayCore, costs.cores))}));
}

}  // namespace genpin
