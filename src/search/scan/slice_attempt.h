// A slice whose thread has lost its core is scanned again by another. Invariant: the jobs get the hits of
// exactly one attempt, which is the first to hand anything over. That one runs to its end.
#pragma once

#include <atomic>
#include <cstdint>

namespace genpin {

// While one exists, it stands for its thread's scanning. Without any, both static functions return true.
class SliceAttempt {
 public:
  // What all attempts at one slice share. Thread-safe.
  class Race {
   public:
    bool decided() const { return winner_.load(std::memory_order_relaxed) != nullptr; }
    // It changes while an attempt has a core.
    uint32_t steps() const { return steps_.load(std::memory_order_relaxed); }

   private:
    friend class SliceAttempt;

    std::atomic<const SliceAttempt*> winner_ = nullptr;
    std::atomic<uint32_t> steps_ = 0;
  };

  explicit SliceAttempt(Race& race) : race_(race) { present = this; }
  SliceAttempt(const SliceAttempt&) = delete;
  SliceAttempt& operator=(const SliceAttempt&) = delete;
  ~SliceAttempt() { present = nullptr; }

  // Whether this attempt is the one that counts. It becomes that, unless another has.
  static bool Wins() {
    if (present == nullptr) return true;
    const SliceAttempt* winner = present->race_.winner_.load();
    return (winner == nullptr && present->race_.winner_.compare_exchange_strong(winner, present)) ||
           winner == present;
  }

  // A scanner calls this for each tile, as a sign of life. It may stop if the result is false.
  static bool GoesOn() {
    if (present == nullptr) return true;
    Race& race = present->race_;
    race.steps_.store(race.steps() + 1, std::memory_order_relaxed);
    const SliceAttempt* const winner = race.winner_.load(std::memory_order_relaxed);
    return winner == nullptr || winner == present;
  }

 private:
  static inline thread_local const SliceAttempt* present = nullptr;

  Race& race_;
};

}  // namespace genpin
