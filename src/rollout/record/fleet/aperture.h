// Which copies of a shard a gateway uses, so that its connections do not grow with the fleet.
//
// The copies lie on a ring, each on an arc as long as its cores. The gateways start at even steps around it,
// and each uses the same whole number of steps: its aperture. So every point lies in as many apertures, and
// if a gateway sends each copy frames in proportion to their overlap, equally busy gateways load all cores
// alike. A node that comes or goes shifts each aperture by about one copy. No I/O and no clock.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "absl/functional/function_ref.h"

namespace genpin {

// An aperture has at least so many copies, and a copy lies in at least so many apertures.
inline constexpr uint32_t kLeastOverlap = 8;

// A gateway's place among all. The default's aperture is the whole ring.
struct GatewayRank {
  bool operator==(const GatewayRank&) const = default;

  uint32_t rank = 0;
  uint32_t gateways = 1;
};

struct Overlap {
  size_t copy = 0;
  double share = 1;  // of its arc
};

// The gateway's copies, given each one's arc. One with an arc of 0 is taken wherever it lies within the
// aperture. For each that is not `usable`, the aperture is widened by as much.
std::vector<Overlap> Aperture(std::span<const uint32_t> arcs, GatewayRank gateway,
                              absl::FunctionRef<bool(size_t copy)> usable);

// In about how many apertures each of so many copies lies.
uint32_t GatewaysOfACopy(size_t copies, uint32_t gateways);

}  // namespace genpin
