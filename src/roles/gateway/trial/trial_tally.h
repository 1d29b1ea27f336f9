// What became of a trial's requests. No I/O and no clock.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "absl/status/status.h"
#include "genpin/internal/control.pb.h"

namespace genpin {

class TrialTally {
 public:
  // One request on one generation: in its tower alone, and on the whole path if it was sent there.
  struct Outcome {
    bool answered() const { return tower.ok() && path.ok(); }

    absl::Status tower;
    absl::Status path;
  };

  // Both take the memory that each one's runs are left. So where neither has room for a run, the serving one
  // may have had it before, and a staged one that is clearly larger is blamed.
  void SetSizes(uint64_t serving_bytes, uint64_t staged_bytes);
  void Add(const Outcome& serving, const Outcome& staged);
  // The same for one that is no fair sample. It shows only if it is refused and none of the sample is.
  void AddChosen(const Outcome& serving, const Outcome& staged);

  // Those that the staged generation has answered, or refused for a reason of its own.
  uint32_t told() const { return requests_ - unanswered_; }
  // It has answered none, though the serving one has.
  bool fails_silently() const { return answered_ == 0 && missed_ > 0; }
  void Report(pb::TrialReport& report) const;

 private:
  bool BlamesStaged(const Outcome& serving, const absl::Status& why) const;

  bool staged_is_larger_ = false;
  uint32_t requests_ = 0;
  uint32_t answered_ = 0;
  uint32_t refused_ = 0;     // and not by the serving one
  uint32_t unanswered_ = 0;  // for a passing reason
  uint32_t missed_ = 0;      // of those, where the serving one got further
  std::string refusal_;
  std::string miss_;
  std::optional<std::string> chosen_refusal_;
};

}  // namespace genpin
