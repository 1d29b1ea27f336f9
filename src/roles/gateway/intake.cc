#include "roles/gateway/intake.h"

#include <algorithm>
#include <utility>

#include "roles/gateway/round.h"

namespace genpin {
namespace {

using std::chrono::milliseconds;

// A smaller group costs more in waking its worker than it saves, and a larger one holds that for too long.
constexpr size_t kUsualGroup = 6;
constexpr size_t kLargestGroup = 16;

size_t DivideUp(size_t a, size_t b) { return (a + b - 1) / b; }

size_t WorkOf(const v1::CandidatesRequest& request) {
  size_t values = request.item_ids_size() + request.exclude_item_ids_size();
  for (const auto& [name, feature] : request.features()) {
    values += 1 + feature.ints_size() + std::max(feature.floats_size(), feature.doubles_size());
    for (const std::string& text : feature.strings()) values += 1 + (text.size() / sizeof(int64_t));
  }
  constexpr size_t kTypical = 256;
  return 1 + values / kTypical + std::min<size_t>(request.count(), 2048) / kTypical;
}

Instant DeadlineOf(const v1::CandidatesRequest& request, const Call& call, Duration life) {
  if (request.timeout_ms() != 0) life = std::min<Duration>(life, milliseconds(request.timeout_ms()));
  return std::min(call.deadline, call.arrived + life);
}

}  // namespace

Ticket::Ticket(std::shared_ptr<Call> its_call, const v1::CandidatesRequest* its_request, Duration life)
    : call(std::move(its_call)),
      request(its_request),
      deadline(DeadlineOf(*request, *call, life)),
      work(WorkOf(*request)) {}

const absl::Status& Overload() {
  static const absl::Status kStatus =
      absl::ResourceExhaustedError("overloaded; try later, or add gateways or replicas");
  return kStatus;
}

Intake::Intake(boost::asio::io_context& clock, Options options)
    : clock_(clock),
      options_(std::move(options)),
      admission_(options_.ahead == nullptr ? Admission::kIdleWindow : Admission::kLeastWindow) {
  RunEvery(clock_, Admission::kStep, [this] { Step(); });
}

template <typename Change>
void Intake::Update(Change change) {
  Actions actions;
  {
    const absl::MutexLock lock(mutex_);
    change(actions);
    StartBatch(actions);
  }
  if (!actions.start.empty()) options_.start(std::move(actions.start));
  if (!actions.shed.empty()) options_.shed(std::move(actions.shed));
}

void Intake::Add(Tickets tickets) {
  if (tickets.empty()) return;
  Update([&](Actions& actions) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    const Instant now = BootClock::now();
    const Duration age = now - tickets.front().call->arrived;
    for (Ticket& ticket : tickets) {
      if (now < ticket.deadline && admission_.Admit(ticket.work, age)) {
        Gather(std::move(ticket));
      } else {
        actions.shed.push_back(std::move(ticket));
      }
    }
  });
}

void Intake::Gather(Ticket ticket) {
  auto group = std::ranges::find_if(open_, [&](const Group& open) {
    return DeadlinesAgree(open.tickets.front().deadline, ticket.deadline, ticket.call->arrived);
  });
  if (group == open_.end()) group = open_.emplace(group);
  group->Add(std::move(ticket));
}

void Intake::Group::Add(Ticket ticket) {
  work += ticket.work;
  earliest_deadline = std::min(earliest_deadline, ticket.deadline);
  tickets.push_back(std::move(ticket));
}

// Equal ones, so that they are planned by the same time.
void Intake::CutIntoGroups(Group whole) {
  const size_t groups = std::max(std::min(DivideUp(whole.work, kUsualGroup), options_.workers),
                                 DivideUp(whole.work, kLargestGroup));
  const size_t share = DivideUp(whole.work, groups);
  for (bool full = true; Ticket& ticket : whole.tickets) {
    if (full) waiting_.emplace_back().tickets.reserve(share);
    waiting_.back().Add(std::move(ticket));
    full = waiting_.back().work >= share;
  }
}

// A request that comes after a lull does not wait.
void Intake::StartBatch(Actions& actions) {
  const auto has_room = [this]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    return !waiting_.empty() && (admission_.HasRoom() || admission_.overloaded());
  };
  if (timer_set_ || (open_.empty() && !has_room())) return;
  const Instant now = BootClock::now();
  if (now < next_batch_) {
    timer_set_ = true;
    return RunAfter(clock_, next_batch_ - now, [this] {
      Update([this](Actions&) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) { timer_set_ = false; });
    });
  }
  next_batch_ = now + options_.batch_gap();
  for (Group& whole : std::exchange(open_, {})) CutIntoGroups(std::move(whole));
  for (; has_room(); waiting_.pop_back()) {
    admission_.Start(waiting_.back().work);
    for (Ticket& ticket : waiting_.back().tickets) ticket.started = true;
    actions.start.push_back(std::move(waiting_.back().tickets));
  }
}

void Intake::Finish(size_t work) {
  Update([&](Actions&) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) { admission_.Finish(work); });
}

void Intake::Observe(Duration queueing) {
  const absl::MutexLock lock(mutex_);
  // Work that waits behind other work is allowed twice the target.
  admission_.Observe(options_.ahead == nullptr ? queueing : queueing / 2);
}

void Intake::Step() {
  Update([&](Actions& actions) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    admission_.Step(
        {.waiting = !waiting_.empty(),
         .stalled = options_.stalled(),
         .least = options_.ahead == nullptr ? Duration() : options_.ahead->queueing_.load() * 3 / 2,
         .most_in_flight = most_in_flight_});
    queueing_ = admission_.queueing();
    const Instant now = BootClock::now();
    for (Group& group : waiting_) {
      if (!admission_.overloaded() && now < group.earliest_deadline) continue;
      for (Ticket& ticket : std::exchange(group.tickets, {})) {
        const bool stays = !admission_.overloaded() && now < ticket.deadline;
        if (!stays) {
          admission_.Drop(ticket.work);
          group.work -= ticket.work;
        }
        (stays ? group.tickets : actions.shed).push_back(std::move(ticket));
      }
    }
    std::erase_if(waiting_, [](const Group& group) { return group.tickets.empty(); });
    if (options_.gauges != nullptr) options_.gauges->Show(admission_);
  });
}

}  // namespace genpin
