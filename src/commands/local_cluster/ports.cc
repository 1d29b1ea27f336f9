#include "commands/local_cluster/ports.h"

#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "absl/random/random.h"
#include "base/status.h"

namespace genpin {
namespace {

constexpr int kBlockPorts = 128;
constexpr int kFirstBlock = 10240 / kBlockPorts;

// An outgoing connection could take a port between our choosing it and a node's listening there. So the
// blocks end where the ports for those begin, unless that leaves too few.
int BlockCount() {
  constexpr int kUsualEnd = 32768;
  constexpr int kFewestBlocks = 32;
  int end = kUsualEnd;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> end;
  return std::max(kFewestBlocks, std::min(end, kUsualEnd) / kBlockPorts - kFirstBlock);
}

void Share(int socket) {
  const int on = 1;
  setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
}

// -1 if the port is taken. Any number of shared sockets can bind a port that none listens on.
int Bind(int port, bool shared) {
  const int descriptor = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (shared) Share(descriptor);
  const sockaddr_in address{
      .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  if (bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0) return descriptor;
  close(descriptor);
  return -1;
}

}  // namespace

Ports::~Ports() {
  for (const int socket : claims()) close(socket);
}

absl::StatusOr<uint16_t> Ports::Take() {
  for (;;) {
    if (next_ % kBlockPorts == 0) RETURN_IF_ERROR(ClaimBlock());
    const int port = next_++;
    if (const int probe = Bind(port, /*shared=*/true); probe >= 0) {
      close(probe);
      return port;
    }
  }
}

void Ports::Keep(uint16_t port) {
  const int first = port - (port % kBlockPorts);
  if (claims_.contains(first)) return;
  if (const int socket = Bind(first, /*shared=*/true); socket >= 0) claims_[first] = socket;
}

std::vector<int> Ports::claims() const {
  std::vector<int> sockets;
  sockets.reserve(claims_.size());
  for (const auto& [first, socket] : claims_) sockets.push_back(socket);
  return sockets;
}

absl::Status Ports::ClaimBlock() {
  // A random start makes it unlikely that a cluster which is down for now loses its block.
  const int blocks = BlockCount();
  const int start = absl::Uniform(absl::BitGen(), 0, blocks);
  for (int i = 0; i < blocks; ++i) {
    const int first = (kFirstBlock + ((start + i) % blocks)) * kBlockPorts;
    if (const int socket = Bind(first, /*shared=*/false); socket >= 0) {
      Share(socket);
      claims_[first] = socket;
      next_ = first + 1;
      return absl::OkStatus();
    }
  }
  return absl::ResourceExhaustedError("no free loopback ports are left; bring other local clusters down");
}

}  // namespace genpin
