#include "roles/gateway/api/standstills.h"

#include <algorithm>

namespace genpin {

void Standstills::NoteRunning(Instant now) {
  const absl::MutexLock lock(mutex_);
  if (now - running_ >= kShortest + kPulse) {
    began_ = running_;
    ended_ = now;
  }
  running_ = std::max(running_, now);
}

Duration Standstills::Doubt(Instant arrived, Instant read_before, Instant now) {
  NoteRunning(now);
  const absl::MutexLock lock(mutex_);
  // More may come between the end and the first read, and lend its time to all that waited.
  const Instant latest = read_before <= began_ ? ended_ + kPulse : ended_;
  return began_ < arrived && arrived <= latest ? arrived - began_ : Duration();
}

}  // namespace genpin
