// Whether a gateway has the memory for an answer that is yet to be written.
#pragma once

#include <algorithm>
#include <optional>

#include "io/net/budget.h"

namespace genpin {

// A client may spread its calls over many connections, of which each is within its share. So a large answer
// must also leave as much free as it takes, which keeps room for smaller ones. The largest fits if little
// else is held.
inline std::optional<net::Charge> RoomForAnswer(net::Account& account, size_t bytes) {
  constexpr size_t kSmallBytes = 128 << 10;
  net::Charge charge(account);
  if (bytes > kSmallBytes && !charge.SetIfFree(std::min(2 * bytes, account.budget().allowed() / 8 * 3)))
    return std::nullopt;
  charge.Set(bytes);
  return charge;
}

}  // namespace genpin
