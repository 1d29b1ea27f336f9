#include "rollout/record/fleet/aperture.h"

#include <algorithm>
#include <numeric>

namespace genpin {
namespace {

uint64_t StepsOfAnAperture(size_t copies, uint64_t gateways) {
  if (copies == 0) return gateways;
  const uint64_t for_copies = ((kLeastOverlap * gateways) + copies - 1) / copies;
  return std::min(gateways, std::max<uint64_t>(kLeastOverlap, for_copies));
}

}  // namespace

std::vector<Overlap> Aperture(std::span<const uint32_t> arcs, GatewayRank gateway,
                              absl::FunctionRef<bool(size_t)> usable) {
  std::vector<Overlap> overlaps;
  const uint64_t steps = StepsOfAnAperture(arcs.size() - std::ranges::count(arcs, 0), gateway.gateways);
  if (steps == gateway.gateways) {
    for (size_t copy = 0; copy < arcs.size(); ++copy) overlaps.push_back({copy});
    return overlaps;
  }
  // Lengths are multiplied by the number of gateways, so that all are whole.
  const auto length = [&](size_t copy) { return uint64_t{arcs[copy]} * gateway.gateways; };
  const uint64_t step = std::reduce(arcs.begin(), arcs.end(), uint64_t{0});
  uint64_t before = step * (gateway.rank % gateway.gateways);  // the start, within the first copy
  size_t first = 0;
  for (; before > 0 && before >= length(first); ++first) before -= length(first);

  uint64_t wanted = step * steps;
  for (size_t index = 0; index < arcs.size() && wanted > 0; ++index) {
    const size_t copy = (first + index) % arcs.size();
    const uint64_t taken = std::min(wanted, length(copy) - (index == 0 ? before : 0));
    const double share = arcs[copy] == 0 ? 1 : static_cast<double>(taken) / static_cast<double>(length(copy));
    overlaps.push_back({copy, share});
    if (usable(copy)) wanted -= taken;
  }
  // It has come round to where it began.
  if (const uint64_t rest = std::min(wanted, before); rest > 0)
    overlaps.front().share += static_cast<double>(rest) / static_cast<double>(length(first));
  return overlaps;
}

uint32_t GatewaysOfACopy(size_t copies, uint32_t gateways) {
  const uint64_t starting_within = gateways / std::max<size_t>(1, copies);
  return std::min<uint64_t>(gateways, StepsOfAnAperture(copies, gateways) + starting_within);
}

}  // namespace genpin
