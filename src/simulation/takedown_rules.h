#pragma once

#include <map>
#include <string>
#include <string_view>

#include "simulation/checker.h"

namespace genpin::simulation {

// The promises of rollout/log/log.h, judged by what reaches the cluster's store.
class TakedownRules {
 public:
  TakedownRules(Scheduler& scheduler, Checker& checker) : scheduler_(scheduler), checker_(checker) {}

  void Began(const Process& command);
  void Ended(const Process& command, bool told_nothing_changed);
  void Created(const Process& writer, std::string_view key, std::string_view content);

 private:
  struct Change {
    Instant began;
    Instant ended = Instant::max();
    bool told_nothing_changed = false;
    bool appended = false;
  };

  Scheduler& scheduler_;
  Checker& checker_;
  std::map<const Process*, Change> changes_;
  std::map<std::string, const Process*, std::less<>> commands_;  // by their changes' digests
  Instant last_began_;                                           // of those that are appended
};

}  // namespace genpin::simulation
