// Simulated time, and processes that run ordinary blocking code on it. One thread, one seed.
#pragma once

#include <ucontext.h>

#include <cstdint>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <random>
#include <string>
#include <utility>
#include <vector>

#include "absl/strings/str_format.h"
#include "base/clock.h"
#include "base/environment.h"

namespace genpin::simulation {

class Process;

class Scheduler {
 public:
  // `trace` may be null.
  Scheduler(uint64_t seed, std::string* trace) : random_(seed), trace_(trace) {}

  // True time, which no process can read.
  Instant now() const { return now_; }
  uint64_t Random() { return random_(); }
  uint64_t Below(uint64_t bound) { return random_() % bound; }
  double Share() { return static_cast<double>(random_() >> 11) * 0x1p-53; }
  bool Chance(double probability) { return Share() < probability; }
  Duration UpTo(Duration most) { return Duration(Below(most.count())); }

  template <typename... Arguments>
  void Trace(const absl::FormatSpec<Arguments...>& format, const Arguments&... arguments) {
    if (trace_ == nullptr) return;
    absl::StrAppendFormat(trace_, "%8.3f %s\n", std::chrono::duration<double>(now_ - Instant()).count(),
                          absl::StrFormat(format, arguments...));
  }

  void After(Duration delay, std::function<void()> event);
  // At random times before `end`.
  void Every(Duration longest_gap, Instant end, const std::function<void()>& event);
  // Runs `body` as a thread of `process`.
  void Spawn(const std::shared_ptr<Process>& process, std::function<void()> body);
  // Runs events until `end`, or until `done`.
  void Run(Instant end, const std::function<bool()>& done);
  // Kills every process and lets its threads unwind. Call before what they use is destroyed.
  void Shutdown();

 private:
  friend class Process;
  struct Fiber {
    std::shared_ptr<Process> process;
    std::function<void()> body;
    std::unique_ptr<char[]> stack;
    ucontext_t context{};
    bool finished = false;
  };

  static void Enter();
  void Resume(Fiber& fiber);
  // From a fiber.
  void Block(Duration duration);

  std::mt19937_64 random_;
  std::string* trace_;
  Instant now_;
  std::multimap<Instant, std::function<void()>> events_;  // equal times keep their order
  std::list<Fiber> fibers_;
  Fiber* running_ = nullptr;
  ucontext_t home_{};
};

// A process has a clock of its own, and may be paused, cut off or killed between any two steps.
class Process final : public Environment {
 public:
  // Its clock runs `rate` times as fast as true time.
  Process(Scheduler& scheduler, std::string name, double rate);

  Instant Now() override;
  // Ends the calling thread if the process has been killed.
  void Sleep(Duration duration) override;
  uint64_t Random() override { return scheduler_.Random(); }

  // Waits in true time. A killed process returns at once, so that it can run into its next Sleep.
  void Block(Duration duration);
  Instant TrueTime(Instant own) const;
  void Pause(Duration duration);
  void Kill();

  const std::string& name() const { return name_; }
  bool alive() const { return alive_; }
  bool running() const { return alive_ && scheduler_.now() >= paused_until_; }
  Instant killed_at() const { return killed_at_; }
  // The true time since which it has run for `duration`, not counting pauses.
  Instant RunningSince(Duration duration) const;

  Instant cut_from_etcd_until;
  Instant cut_from_store_until;

 private:
  friend class Scheduler;
  struct Killed {};

  Scheduler& scheduler_;
  const std::string name_;
  const double rate_;
  const Instant boot_;  // its clock's reading at true time zero
  bool alive_ = true;
  Instant paused_until_;
  Instant killed_at_;
  std::vector<std::pair<Instant, Instant>> pauses_;
};

}  // namespace genpin::simulation
