#include "roles/controller/upkeep/takedown_sources.h"

#include <algorithm>
#include <utility>

namespace genpin {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPatienceWithStore = 1s;
// These two bound the writes of the record.
constexpr Duration kLeastInterval = 500ms;
constexpr Duration kTurn = 3s;

// Evenly spaced, and so from all zones.
void AddSome(Group nodes, size_t most, size_t turn, std::vector<std::string>& addresses) {
  std::ranges::stable_sort(nodes, {}, [](const pb::NodeStatus* node) { return node->member().zone(); });
  for (size_t i = 0; i < std::min(most, nodes.size()); ++i) {
    const size_t place = nodes.size() <= most ? i : (turn + (i * nodes.size() / most)) % nodes.size();
    addresses.push_back(nodes[place]->member().peer_address());
  }
}

}  // namespace

bool HasRead(const pb::NodeStatus& gateway, const TakedownKey& takedowns) {
  const TakedownKey read = KeyOf(gateway.takedowns_read());
  // One of 0.5.0 reads all that is stored, and reports the last.
  return read == takedowns || read.version > takedowns.version;
}

const std::vector<std::string>& TakedownSources::Choose(const ClusterState& state, Instant now) {
  if (now < next_choice_) return chosen_;
  const pb::Record& record = *state.record;
  const TakedownKey newest =
      record.has_takedowns_offered() ? KeyOf(record.takedowns_offered()) : TakedownsInForce(record);
  const std::map<std::string, Instant> before = std::exchange(lacking_since_, {});
  chosen_.clear();
  if (newest.digest.empty()) return chosen_;
  Group gateways;
  Group replicas;  // They read only what is in force, and do not report it.
  bool needed = false;
  for (const auto& [name, node] : state.nodes) {
    if (!BelongsTo(node, record.config())) continue;
    if (!IsGateway(node) || HasRead(node, newest)) {
      (IsGateway(node) ? gateways : replicas).push_back(&node);
      continue;
    }
    lacking_since_[name] = before.contains(name) ? before.at(name) : now;
    needed |= now - lacking_since_[name] >= kPatienceWithStore;
  }
  if (!needed) return chosen_;
  const size_t turn = now.time_since_epoch() / kTurn;
  AddSome(std::move(gateways), kMostGateways, turn, chosen_);
  AddSome(std::move(replicas), kMostReplicas, turn, chosen_);
  next_choice_ = now + kLeastInterval;
  return chosen_;
}

}  // namespace genpin
