#include "roles/controller/cutover/known_gateways.h"

#include <algorithm>
#include <functional>
#include <map>
#include <utility>

namespace genpin {
namespace {

using Gateway = pb::KnownGateways::Gateway;
using Use = pb::KnownGateways::Use;

// As long as a gateway remembers the use of an attribute.
constexpr int64_t kKeptSeconds = 3600;
// Each costs a probe, and a fleet may replace a gateway every second.
constexpr size_t kMostSilent = 256;

Gateway EntryOf(const pb::Member& member) {
  Gateway entry;
  entry.mutable_member()->set_name(member.name());
  entry.mutable_member()->set_role(member.role());
  entry.mutable_member()->set_incarnation(member.incarnation());
  entry.mutable_member()->set_peer_address(member.peer_address());
  entry.mutable_member()->set_draining(member.draining());
  return entry;
}

// Those that may yet answer.
std::vector<Gateway> Silent(const pb::KnownGateways& known, const LiveNodes& heard, int64_t now) {
  std::vector<Gateway> silent;
  for (Gateway gateway : known.gateways()) {
    if (heard.contains(gateway.member().name()) || gateway.member().draining()) continue;
    if (gateway.silent_since() == 0) gateway.set_silent_since(now);
    if (now < gateway.silent_since() + kKeptSeconds) silent.push_back(std::move(gateway));
  }
  std::ranges::stable_sort(silent, std::greater(), &Gateway::silent_since);
  silent.resize(std::min(silent.size(), kMostSilent));
  return silent;
}

bool OneHasJustGone(const pb::KnownGateways& known, const LiveNodes& heard) {
  return std::ranges::any_of(known.gateways(), [&](const Gateway& gateway) {
    const auto node = heard.find(gateway.member().name());
    return gateway.silent_since() == 0 &&
           (node == heard.end() || node->second.member().incarnation() != gateway.member().incarnation());
  });
}

}  // namespace

pb::KnownGateways Remembering(const pb::KnownGateways& known, const LiveNodes& heard,
                              const pb::ClusterConfig& config, absl::Time now) {
  const int64_t seconds = absl::ToUnixSeconds(now);
  std::map<std::pair<std::string, std::string>, Use> uses;
  for (const bool forgets = OneHasJustGone(known, heard); const Use& use : known.uses()) {
    const int64_t until = forgets && use.reported() ? seconds + kKeptSeconds : use.kept_until();
    if (until > seconds) uses[{use.model(), use.attribute()}].set_kept_until(until);
  }
  const auto note = [&](std::string_view model, const auto& attributes) {
    for (const std::string& attribute : attributes) uses[{std::string(model), attribute}].set_reported(true);
  };
  std::vector<Gateway> gateways = Silent(known, heard, seconds);
  for (const auto& [name, node] : heard) {
    if (!IsGateway(node) || !BelongsTo(node, config)) continue;
    gateways.push_back(EntryOf(node.member()));
    note(ModelName::Default().text(), node.attributes_in_use());
    for (const pb::ModelStatus& model : node.models()) note(model.name(), model.attributes_in_use());
  }

  pb::KnownGateways next;
  std::ranges::sort(gateways, {}, [](const Gateway& one) -> std::string_view { return one.member().name(); });
  next.mutable_gateways()->Assign(gateways.begin(), gateways.end());
  for (auto& [key, use] : uses) {
    use.set_model(key.first);
    use.set_attribute(key.second);
    *next.add_uses() = std::move(use);
  }
  return next;
}

std::vector<pb::Member> Unlisted(const pb::KnownGateways& known, const LiveNodes& listed) {
  std::vector<pb::Member> members;
  for (const Gateway& gateway : known.gateways()) {
    if (!listed.contains(gateway.member().name())) members.push_back(gateway.member());
  }
  return members;
}

std::vector<std::string> AttributesInUse(const pb::KnownGateways& known, const ModelName& model) {
  std::vector<std::string> names;
  for (const Use& use : known.uses()) {
    if (use.model() == model.text()) names.push_back(use.attribute());
  }
  return names;
}

}  // namespace genpin
