#include "roles/gateway/intake.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace genpin {
namespace {

using std::chrono::milliseconds;

// Planning gets no cheaper beyond this, and smaller groups spread over more cores.
constexpr size_t kLargestGroup = 64;
constexpr size_t kSmallestGroup = 16;
constexpr size_t kHeavyWork = 4;

// A rough measure of both time and memory, in typical requests.
size_t WorkOf(const v1::CandidatesRequest& request) {
  size_t values = request.item_ids_size() + request.exclude_item_ids_size();
  for (const auto& [name, feature] : request.features())
    values += feature.ints_size() + feature.floats_size();
  constexpr size_t kTypical = 256;
  return 1 + values / kTypical + std::min<size_t>(request.count(), 2048) / kTypical;
}

Instant DeadlineOf(const v1::CandidatesRequest& request, const Call& call, Duration life) {
  if (request.timeout_ms() != 0) life = std::min<Duration>(life, milliseconds(request.timeout_ms()));
  return std::min(call.deadline, call.arrived + life);
}

}  // namespace

Intake::Intake(boost::asio::io_context& clock, Pace& pace, std::function<void(std::vector<Ticket>)> dispatch)
    : clock_(clock), pace_(pace), dispatch_(std::move(dispatch)), group_work_(kLargestGroup) {}

std::vector<Ticket> Intake::Add(const std::shared_ptr<Call>& call, Duration life) {
  std::vector<Ticket> refused;
  Groups closed;
  {
    const absl::MutexLock lock(mutex_);
    const Instant now = BootClock::now();
    pace_.Count(call->requests().size(), now);
    for (const v1::CandidatesRequest* request : call->requests()) {
      Ticket ticket{call, request, DeadlineOf(*request, *call, life), WorkOf(*request)};
      if (!admission_.Admit(ticket.work, now)) {
        refused.emplace_back(std::move(ticket)).work = 0;
        continue;
      }
      Group& group = GroupFor(ticket, now);
      group.work += ticket.work;
      group.tickets.push_back(std::move(ticket));
      if (group.work >= group_work_) closed.push_back(std::exchange(group, {}).tickets);
    }
    const Duration linger = pace_.Linger(pace_.UntilNextTick());
    linger == Duration::zero() ? CloseAll(closed) : CloseLater(linger);
  }
  for (std::vector<Ticket>& tickets : closed) dispatch_(std::move(tickets));
  return refused;
}

void Intake::Finish(const Finished& finished) {
  const absl::MutexLock lock(mutex_);
  admission_.Finish(finished, BootClock::now());
}

bool Intake::Overloaded() {
  const absl::MutexLock lock(mutex_);
  return admission_.overloaded();
}

void Intake::FitGroupsTo(uint32_t shards) {
  group_work_ = std::clamp<size_t>(size_t{8} * shards, kSmallestGroup, kLargestGroup);
}

Intake::Group& Intake::GroupFor(const Ticket& ticket, Instant now) {
  const uint64_t left_ms = ticket.deadline > now ? (ticket.deadline - now) / milliseconds(1) : 0;
  const size_t deadline_class = std::min<size_t>(std::bit_width(left_ms), kDeadlineClasses - 1);
  return open_[2 * deadline_class + (ticket.work >= kHeavyWork ? 1 : 0)];
}

void Intake::CloseAll(Groups& closed) {
  for (Group& group : open_) {
    if (!group.tickets.empty()) closed.push_back(std::exchange(group, {}).tickets);
  }
}

void Intake::CloseLater(Duration linger) {
  if (std::exchange(closing_later_, true)) return;
  RunAfter(clock_, linger, [this] {
    Groups closed;
    {
      const absl::MutexLock lock(mutex_);
      closing_later_ = false;
      CloseAll(closed);
    }
    for (std::vector<Ticket>& tickets : closed) dispatch_(std::move(tickets));
  });
}

}  // namespace genpin
