#include "roles/controller/upkeep/stopwatches.h"

#include <algorithm>
#include <utility>

#include "rollout/record/store/rollback_targets.h"

namespace genpin {
namespace {

using std::chrono::seconds;

int64_t SecondsIn(Duration duration) { return std::chrono::floor<seconds>(duration).count(); }

}  // namespace

void Stopwatches::SawServing(uint64_t id, Instant now) {
  if (id != 0) services_.try_emplace(id, now).first->second.last_seen = now;
}

void Stopwatches::Read(const pb::Inventory& inventory, Instant now) {
  const std::map<uint64_t, Instant> before = std::exchange(releases_, {});
  for (const auto* entries : {&inventory.generations(), &inventory.strays()}) {
    for (const pb::InventoryEntry& entry : *entries) {
      if (IsReleased(entry)) services_.erase(IdOf(entry));
      if (const auto service = services_.find(IdOf(entry)); service != services_.end())
        service->second.began = std::min(service->second.began, now - seconds(entry.measured_seconds()));
      if (entry.state() != pb::InventoryEntry::RELEASED || entry.forgotten()) continue;
      const auto known = before.find(entry.release());
      releases_[entry.release()] =
          std::min(known == before.end() ? now : known->second, now - seconds(entry.waited_seconds()));
    }
  }
}

void Stopwatches::Write(pb::Inventory& inventory, Instant now) const {
  for (auto* entries : {inventory.mutable_generations(), inventory.mutable_strays()}) {
    for (pb::InventoryEntry& entry : *entries) {
      if (const auto service = services_.find(IdOf(entry)); service != services_.end()) {
        // More would change nothing, and an idle cluster then writes no versions.
        const Duration served =
            std::min<Duration>(service->second.last_seen - service->second.began, kProvenAge);
        entry.set_measured_seconds(std::max(entry.measured_seconds(), SecondsIn(served)));
      }
      const auto release = releases_.find(entry.release());
      if (entry.state() == pb::InventoryEntry::RELEASED && release != releases_.end())
        entry.set_waited_seconds(std::max(entry.waited_seconds(), SecondsIn(now - release->second)));
    }
  }
}

}  // namespace genpin
