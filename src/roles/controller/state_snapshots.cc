#include "roles/controller/state_snapshots.h"

#include <algorithm>
#include <utility>

namespace genpin {

void StateSnapshots::Apply(const Etcd::Entry& change) {
  present_.Apply(change);
  current_ = nullptr;
  for (const std::shared_ptr<Copy>& copy : copies_) copy->missed[change.key] = change.value;
  // Copying afresh would cost no more than bringing such a one up to date.
  std::erase_if(copies_, [&](const auto& copy) { return copy->missed.size() > present_.nodes.size(); });
}

void StateSnapshots::SetAlarms(std::vector<std::string> alarms) {
  if (alarms == present_.alarms) return;
  present_.alarms = std::move(alarms);
  current_ = nullptr;
}

std::shared_ptr<const ClusterState> StateSnapshots::Take() {
  if (current_ != nullptr) return current_;
  auto free = std::ranges::find_if(copies_, [](const auto& copy) { return !copy->lent; });
  if (free == copies_.end()) {
    free = copies_.insert(free, std::make_shared<Copy>());
    (*free)->state = present_;
  }
  const std::shared_ptr<Copy>& copy = *free;
  for (auto& [key, value] : std::exchange(copy->missed, {})) copy->state.Apply({key, std::move(value)});
  copy->state.alarms = present_.alarms;
  copy->lent = true;
  current_.reset(&copy->state, [copy](const ClusterState*) { copy->lent = false; });
  return current_;
}

}  // namespace genpin
