#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "rollout/record/takedowns/takedown_log.h"

namespace genpin {

// The versions of the takedown list that are stored but not yet in force. Whoever has read one can then have
// it whatever has become of the store, and the last long change at once. Not thread-safe, and cheap to copy.
class TakedownLookahead {
 public:
  // Reads to the end of the log, and forgets what is before `applied`.
  absl::Status ReadNewest(const TakedownLog& log, const Takedowns& applied);
  // Where the log ended when it was last read.
  const TakedownKey& newest() const { return newest_; }
  // By digest, since a version that was not in force may have been lost and written anew.
  std::optional<Takedowns> Find(const TakedownKey& wanted) const;

 private:
  // The first is a list. So is the last long change. The others are steps, from which a list is
  // built when it is asked for, unless their step was too long to keep.
  struct Version {
    TakedownKey key;
    std::optional<Takedowns> list;
    std::shared_ptr<const TakedownStep> step;
  };
  using Versions = std::vector<Version>;

  static std::optional<Takedowns> FindIn(const Versions& versions, const TakedownKey& wanted);
  static absl::Status Extend(const TakedownLog& log, uint64_t newest, Versions& versions);

  Versions versions_ = {{.list = Takedowns()}};
  // What the store has lost in favour of `versions_`. A command that was held up may yet put it in force.
  Versions lost_;
  TakedownKey newest_;
};

}  // namespace genpin
