// A node's hold on its name. Two processes with one name would overwrite each other's status, so the later
// one stands aside until the name is free. A restart at the same place takes the name over at once.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "absl/status/status.h"
#include "genpin/internal/control.pb.h"
#include "io/etcd/etcd.h"

namespace genpin {

// Not thread-safe.
class NameClaim {
 public:
  explicit NameClaim(const pb::Member& member);

  // Reads the claim. With a lease, also takes it unless it is another's, and makes the transaction depend on
  // its being as it was last read.
  void AddTo(Etcd::Transaction& transaction, int64_t lease) const;
  void Hear(const Etcd::Result& result);

  // An error while another process has the name.
  absl::Status Check() const;
  // What to report meanwhile: a status under a name of its own, which counts for nothing but shows the
  // problem.
  pb::NodeStatus StandAside(pb::NodeStatus status) const;

 private:
  const std::string name_;
  const std::string place_;
  std::optional<std::string> holder_;
};

}  // namespace genpin
