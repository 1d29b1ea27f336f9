// Finds the ids of an addition whose vectors or attributes take no effect, since the run had them already. It
// asks the replicas, which know every id of their shards. See journal/bugs/B1660.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "genpin/internal/item_log.pb.h"
#include "io/grpc/client_connection.h"
#include "io/net/event_loop.h"
#include "rollout/record/cluster_state.h"

namespace genpin {

enum class Effect : uint8_t { kUnchecked, kTaken, kIgnored };
struct Effects {
  Effect attributes = Effect::kUnchecked;
  Effect vector = Effect::kUnchecked;
};

// Thread-safe.
class RepeatFinder {
 public:
  // Throws, as EventLoop does.
  explicit RepeatFinder(TlsContext tls) : tls_(std::move(tls)) {}
  ~RepeatFinder() { loop_.Stop(); }

  // One for each id. Returns within a second.
  std::vector<Effects> Find(const LiveNodes& nodes, const pb::ClusterConfig& config,
                            const pb::GenerationRef& generation, const pb::FindRepeatsRequest& addition);

 private:
  void Ask(const std::string& address, std::shared_ptr<rpc::ClientCall> call);

  const TlsContext tls_;
  EventLoop loop_{"item-repeats"};
  std::map<std::string, std::shared_ptr<rpc::ClientConnection>> connections_;  // the loop's
};

}  // namespace genpin
