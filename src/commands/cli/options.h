// Flags that commands share. Each Add function returns a reader, to be called inside OnRun.
#pragma once

#include <CLI/CLI.hpp>
#include <csignal>
#include <functional>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "io/tls/security.h"
#include "roles/node/node.h"

namespace genpin {

template <typename Values>
using Flags = std::function<absl::StatusOr<Values>()>;

// How an operator's command reaches a cluster.
struct OperatorTarget {
  std::vector<std::string> etcd;
  std::string store;
  Security security;
  std::string directory;  // of a local cluster
  ModelName model;
};

// --cluster DIR, or --etcd and --store, with --tls-dir.
Flags<OperatorTarget> AddOperatorFlags(CLI::App& command);
// For a command that acts on one model. Call it before AddOperatorFlags, and that also takes --model.
CLI::App& AboutOneModel(CLI::App& command);

// How a client reaches a cluster. With --gateway, both lists hold the addresses as given.
struct ClientTarget {
  std::vector<std::string> grpc;
  std::vector<std::string> http;
  Security security;
};

// --cluster DIR or --gateway, with --tls-dir. Given both, --gateway chooses among the cluster's.
Flags<ClientTarget> AddClientFlags(CLI::App& command);

// The flags of `genpin gateway` and `genpin replica`. The reader fills in every default, and has
// passed each listen address through CheckListen.
Flags<NodeOptions> AddNodeFlags(CLI::App& command, NodeOptions::Role role);

// The same for `genpin controller`, whose one port serves HTTP: `http_listen` equals `listen`,
// `peer_listen` is empty, and `role` means nothing.
Flags<NodeOptions> AddControllerFlags(CLI::App& command);

// For every flag of `command` and of those below it. Else 010, as the store writes ids, would be read as 8.
void ReadIntegersAsDecimal(CLI::App& command);

// Holds back SIGTERM and SIGINT for Wait. Construct it before any thread starts, so that all inherit that.
class StopSignal {
 public:
  StopSignal();
  // Returns the signal's number.
  int Wait() const;

 private:
  sigset_t signals_{};
};

}  // namespace genpin
