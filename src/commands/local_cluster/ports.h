#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "absl/status/statusor.h"

namespace genpin {

// Hands out loopback ports that stay free for a node to return to. They lie below the range from
// which the kernel picks ports for outgoing connections, in blocks that one cluster owns. A block
// is owned for as long as some process keeps its first port bound, and every node inherits those
// sockets: so the claim ends with the cluster's last process, however that ends.
class Ports {
 public:
  Ports() = default;
  Ports(const Ports&) = delete;
  Ports& operator=(const Ports&) = delete;
  ~Ports();

  absl::StatusOr<uint16_t> Take();
  // Joins the claim on the block of a port that this cluster took earlier.
  void Keep(uint16_t port);
  // The sockets for nodes to inherit.
  std::vector<int> claims() const;

 private:
  absl::Status ClaimBlock();

  std::map<int, int> claims_;  // a socket for each block's first port
  int next_ = 0;               // in the newest block; a block's first port means that it is used up
};

}  // namespace genpin
