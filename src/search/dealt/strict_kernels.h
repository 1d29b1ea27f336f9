// What strict looks need to know of a tile, for a whole crowd at once.
#pragma once

#include <span>

#include "search/dealt/kernels.h"

namespace genpin {

struct TileDepths {
  CrowdBytes deepest;  // of any lane
  CrowdBytes soft;     // about that of an even tile which passes as many items
};
void FindTileDepths(const LaneTile& tile, const Crowd& crowd, TileDepths& depths);

// For the query of each visitor, sets the line of CodedTile::classes, for a tile's key of 0. Their levels
// are positive.
void FindClasses(const LaneTile& tile, const Crowd& crowd, std::span<const Key> visitors, Bits* classes);

}  // namespace genpin
