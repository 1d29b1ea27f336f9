#include "roles/replica/stragglers.h"

#include <fstream>

namespace genpin {

Duration Stragglers::NextDelay(Instant now) {
  if (now - read_at_ > std::chrono::milliseconds(100)) {
    read_at_ = now;
    if (!(std::ifstream(control_) >> share_ >> delay_ms_)) share_ = 0;
  }
  return std::chrono::milliseconds(absl::Bernoulli(random_, share_) ? delay_ms_ : 0);
}

}  // namespace genpin
