#include "simulation/takedown_rules.h"

#include <algorithm>
#include <utility>

#include "absl/strings/strip.h"
#include "genpin/internal/log.pb.h"
#include "rollout/record/store/store_layout.h"

namespace genpin::simulation {

constexpr char kRefusedYetStored[] = "a takedown that was refused was stored";

void TakedownRules::Began(const Process& command) { changes_[&command].began = scheduler_.now(); }

void TakedownRules::Ended(const Process& command, bool told_nothing_changed) {
  if (!command.alive()) return;
  Change& change = changes_[&command];
  change.ended = scheduler_.now();
  change.told_nothing_changed = told_nothing_changed;
  checker_.Require(!told_nothing_changed || !change.appended, kRefusedYetStored);
}

void TakedownRules::Created(const Process& writer, std::string_view key, std::string_view content) {
  if (absl::ConsumePrefix(&key, StoreLayout::kTakedownChanges)) commands_.emplace(key, &writer);
  pb::LogLink link;
  if (!key.starts_with(StoreLayout::kTakedowns) ||
      !link.ParseFromString(content.substr(content.find('\n') + 1)))
    return;
  for (const pb::LogLink::Change& named : link.changes()) {
    if (!named.refusal().empty()) continue;
    const Process& command = *commands_.at(named.digest());
    Change& change = changes_[&command];
    checker_.Require(!std::exchange(change.appended, true), "a takedown was stored twice");
    checker_.Require(!change.told_nothing_changed, kRefusedYetStored);
    checker_.Require(
        std::min(change.ended, command.alive() ? Instant::max() : command.killed_at()) >= last_began_,
        "a takedown came after one that began when it had ended");
    last_began_ = std::max(last_began_, change.began);
  }
}

}  // namespace genpin::simulation
