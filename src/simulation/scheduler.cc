#include "simulation/scheduler.h"

#include <algorithm>
#include <ranges>

#include "absl/log/check.h"

namespace genpin::simulation {
namespace {

constexpr size_t kStackBytes = size_t{96} << 10;

// makecontext cannot pass a pointer.
thread_local Scheduler* entering = nullptr;

Duration Scale(Duration duration, double factor) {
  return std::chrono::duration_cast<Duration>(duration * factor);
}

}  // namespace

void Scheduler::After(Duration delay, std::function<void()> event) {
  events_.emplace(now_ + delay, std::move(event));
}

void Scheduler::Every(Duration longest_gap, Instant end, const std::function<void()>& event) {
  After(UpTo(longest_gap), [=, this] {
    if (now_ >= end) return;
    event();
    Every(longest_gap, end, event);
  });
}

void Scheduler::Spawn(const std::shared_ptr<Process>& process, std::function<void()> body) {
  Fiber& fiber =
      fibers_.emplace_back(process, std::move(body), std::make_unique_for_overwrite<char[]>(kStackBytes));
  CHECK_EQ(getcontext(&fiber.context), 0);
  fiber.context.uc_stack = {.ss_sp = fiber.stack.get(), .ss_size = kStackBytes};
  fiber.context.uc_link = &home_;
  makecontext(&fiber.context, Enter, 0);
  After({}, [this, &fiber] { Resume(fiber); });
}

void Scheduler::Enter() {
  Fiber& fiber = *entering->running_;
  try {
    if (fiber.process->alive()) fiber.body();
    fiber.finished = true;
  } catch (const Process::Killed&) {
    fiber.finished = true;
  }
}

void Scheduler::Resume(Fiber& fiber) {
  if (fiber.process->alive() && !fiber.process->running()) {
    After(fiber.process->paused_until_ - now_, [this, &fiber] { Resume(fiber); });
    return;
  }
  entering = this;
  running_ = &fiber;
  CHECK_EQ(swapcontext(&home_, &fiber.context), 0);
  if (fiber.finished) fiber.stack = nullptr;
}

void Scheduler::Block(Duration duration) {
  Fiber& fiber = *running_;
  After(duration, [this, &fiber] { Resume(fiber); });
  CHECK_EQ(swapcontext(&fiber.context, &home_), 0);
}

void Scheduler::Run(Instant end, const std::function<bool()>& done) {
  while (!done() && !events_.empty() && events_.begin()->first <= end) {
    const auto event = events_.extract(events_.begin());
    now_ = event.key();
    event.mapped()();
  }
}

void Scheduler::Shutdown() {
  trace_ = nullptr;
  for (Fiber& fiber : fibers_) fiber.process->Kill();
  for (Fiber& fiber : fibers_) {
    if (!fiber.finished) Resume(fiber);
  }
  events_.clear();
  fibers_.clear();
}

Process::Process(Scheduler& scheduler, std::string name, double rate)
    : scheduler_(scheduler),
      name_(std::move(name)),
      rate_(rate),
      boot_(scheduler.UpTo(std::chrono::hours(1))) {}

Instant Process::Now() { return boot_ + Scale(scheduler_.now() - Instant(), rate_); }

Instant Process::TrueTime(Instant own) const { return Instant(Scale(own - boot_, 1 / rate_)); }

void Process::Sleep(Duration duration) {
  Block(Scale(duration, 1 / rate_));
  if (!alive_) throw Killed();
}

void Process::Block(Duration duration) {
  if (alive_) scheduler_.Block(duration);
}

void Process::Pause(Duration duration) {
  if (!running()) return;
  scheduler_.Trace("%s is paused for %.3f s", name_, std::chrono::duration<double>(duration).count());
  paused_until_ = scheduler_.now() + duration;
  pauses_.emplace_back(scheduler_.now(), paused_until_);
}

Instant Process::RunningSince(Duration duration) const {
  Instant since = scheduler_.now() - duration;
  for (const auto& [from, to] : pauses_ | std::views::reverse) {
    if (to > since) since -= std::min(to, scheduler_.now()) - from;
  }
  return since;
}

void Process::Kill() {
  if (!alive_) return;
  scheduler_.Trace("%s is killed", name_);
  killed_at_ = scheduler_.now();
  alive_ = false;
}

}  // namespace genpin::simulation
