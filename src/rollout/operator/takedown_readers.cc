#include "rollout/operator/takedown_readers.h"

#include "absl/strings/str_cat.h"
#include "rollout/record/keys.h"

namespace genpin {

std::vector<std::string> TakedownReaders::Keys() {
  return {keys::kRecord, keys::kLeader, keys::kStatuses, keys::kTakedownsRead, keys::kControllers};
}

bool TakedownReaders::Includes(const TakedownKey& theirs) {
  if (theirs.version < ours_.version) return false;
  if (!held_.contains(theirs.version) && log_.CheckHolds(theirs).ok()) held_[theirs.version] = theirs;
  return held_.contains(theirs.version) && !held_[theirs.version].Contradicts(theirs);
}

TakedownReaders::Count TakedownReaders::CountIn(const ClusterState& state) {
  Count count;
  std::optional<TakedownKey> common;
  const auto has_read = [&](const pb::TakedownRef& read) {
    if (!Includes(KeyOf(read))) return false;
    if (!common || read.version() < common->version) common = KeyOf(read);
    return true;
  };
  const auto note = [&](std::string_view name, bool read, std::string_view problem) {
    if (read) {
      ++count.readers;
    } else {
      count.behind.push_back(absl::StrCat(
          name, ": ", problem.empty() ? "has not found it in its store; check --store" : problem));
    }
  };
  const std::vector<Group> groups = GroupsOf(state.nodes, state.record->config());
  for (const pb::NodeStatus* gateway : Gateways(groups)) {
    if (gateway->has_takedowns_read())
      note(gateway->member().name(), has_read(gateway->takedowns_read()), gateway->problem());
  }
  if (state.takedowns_read) {
    const bool read = has_read(*state.takedowns_read);
    const bool leads = !state.leader.empty();
    count.leader_lags = leads && !read;
    count.leader_is_older = HasOlderLeader(state);
    if (count.readers == 0 && count.behind.empty() && !count.leader_is_older)
      note("the controller", read, leads ? "" : "none is running");
  }
  count.common = common && !common->digest.empty() ? *common : ours_;
  return count;
}

}  // namespace genpin
