// How long the fleet goes on counting on a replica that gateways cannot use. The more a repair moves, the
// longer it waits, since a return would undo it.
#pragma once

#include <chrono>
#include <cstdint>

namespace genpin {

inline constexpr std::chrono::seconds kPlaceKeptFor{15};
inline constexpr std::chrono::seconds kExpectedFor{60};
inline constexpr std::chrono::seconds kAwaitedFor{300};

// In the order in which a replica that fails passes through them. Each grants all that the later ones do.
enum class Standing : uint8_t {
  kWorks,      // it serves its shards, or is loading them with no sign of trouble
  kPlaceKept,  // nothing moves for it, and so a restart moves nothing
  kExpected,   // no other replica holds its shards beside its own, and none moves just to even out the sets
  kAwaited,    // the sets do not become fewer for it, as long as each can keep two members
  kGivenUp,
};

}  // namespace genpin
