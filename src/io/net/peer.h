#pragma once

#include <cstdint>

namespace genpin::net {

// All that a server knows of who sent a request.
struct Peer {
  uint64_t machine = 0;  // a hash of its address
  uint64_t connection = 0;
  bool first = false;  // the connection has carried no other request
};

}  // namespace genpin::net
