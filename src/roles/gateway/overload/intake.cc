#include "roles/gateway/overload/intake.h"

#include <algorithm>
#include <utility>

#include "roles/gateway/scatter/round.h"

namespace genpin {
namespace {

using std::chrono::milliseconds;

// A smaller group costs more in waking its worker than it saves, and a larger one holds that for too long.
constexpr std::chrono::microseconds kGroupTime{1500};
constexpr size_t kSmallestGroup = 6;
constexpr size_t kLargestGroup = 16;
constexpr size_t kStepsInShare = 5;

size_t DivideUp(size_t a, size_t b) { return (a + b - 1) / b; }

size_t WorkOf(const v1::CandidatesRequest& request) {
  size_t values = request.item_ids_size() + request.exclude_item_ids_size();
  for (const auto& [name, feature] : request.features()) {
    values += 1 + feature.ints_size() + std::max(feature.floats_size(), feature.doubles_size());
    for (const std::string& text : feature.strings()) values += 1 + (text.size() / sizeof(int64_t));
  }
  constexpr size_t kTypical = 256;
  // Each replica reads a filter's lists, and a string is hashed first.
  for (const v1::Condition& condition : request.filter()) {
    values += (kTypical / 8) + ((condition.any_of_ints_size() + condition.none_of_ints_size()) / 4);
    for (const auto* texts : {&condition.any_of(), &condition.none_of()}) {
      for (const std::string& text : *texts) values += 1 + (text.size() / 64);
    }
  }
  // The search looks past the items that are capped or seen.
  values += (request.has_cap() ? kTypical : 0) + (request.exclude_bloom().size() / 48);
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
    only_singles_ = (only_singles_ || open_.empty()) && tickets.size() == 1;
    double work = 0;
    for (const Ticket& ticket : tickets) work += static_cast<double>(ticket.work);
    double share_left = shares_.Ask(tickets.front().call->sender, work);
    const bool crowded = !admission_.overloaded() && !admission_.HasRoom();
    for (Ticket& ticket : tickets) {
      const bool within_share = ticket.within_share = share_left >= 1;
      share_left -= static_cast<double>(ticket.work);
      if (now < ticket.deadline && admission_.Admit(ticket.work, age, within_share)) {
        Gather(std::move(ticket), within_share && (crowded || !waiting_.empty()));
      } else {
        actions.shed.push_back(std::move(ticket));
      }
    }
  });
}

bool Intake::Refuses(const net::Peer& sender, Duration age) {
  if (!overloaded()) return false;
  const absl::MutexLock lock(mutex_);
  const bool within_share = shares_.Ask(sender, 0) >= 1;
  if (admission_.WouldAdmit(within_share)) return false;
  shares_.Ask(sender, 1);
  return !admission_.Admit(1, age, within_share);
}

void Intake::Gather(Ticket ticket, bool goes_first) {
  auto group = std::ranges::find_if(open_, [&](const Group& open) {
    return open.goes_first == goes_first &&
           DeadlinesAgree(open.tickets.front().deadline, ticket.deadline, ticket.call->arrived);
  });
  if (group == open_.end()) group = open_.insert(group, {.goes_first = goes_first});
  group->Add(std::move(ticket));
}

void Intake::Group::Add(Ticket ticket) {
  work += ticket.work;
  earliest_deadline = std::min(earliest_deadline, ticket.deadline);
  tickets.push_back(std::move(ticket));
}

void Intake::ExpectPlanning(Duration each) {
  usual_group_ = std::clamp<size_t>(kGroupTime / each, kSmallestGroup, kLargestGroup);
}

// Equal ones, so that they are planned by the same time.
void Intake::CutIntoGroups(Group whole) {
  const size_t groups = std::max(std::min(DivideUp(whole.work, usual_group_), options_.workers),
                                 DivideUp(whole.work, kLargestGroup));
  const size_t share = DivideUp(whole.work, groups);
  std::deque<Group>& waiting = whole.goes_first ? waiting_first_ : waiting_;
  for (bool full = true; Ticket& ticket : whole.tickets) {
    if (full) waiting.emplace_back().tickets.reserve(share);
    waiting.back().Add(std::move(ticket));
    full = waiting.back().work >= share;
  }
}

std::deque<Intake::Group>* Intake::NextToStart() {
  const bool first = !waiting_first_.empty();
  std::deque<Group>& waiting = first ? waiting_first_ : waiting_;
  return !waiting.empty() && (admission_.HasRoom(first) || admission_.overloaded()) ? &waiting : nullptr;
}

// A stream's client gathers its requests. Unary calls and JSON bodies come singly, so they wait here to fill
// a group, and the longer the more are in flight. A lone caller never does.
Instant Intake::BatchDue() {
  constexpr std::chrono::microseconds kForEachInFlight(250);
  constexpr size_t kMostCounted = 4;
  if (!only_singles_ || NextToStart() != nullptr || open_.front().work >= kLargestGroup) return next_batch_;
  const auto counted = static_cast<int>(std::min(admission_.in_flight(), kMostCounted));
  return std::max(next_batch_, last_batch_ + (counted * kForEachInFlight));
}

// A request that comes after a lull, or finds no other in flight, does not wait.
void Intake::StartBatch(Actions& actions) {
  if (open_.empty() && NextToStart() == nullptr) return;
  const Instant now = BootClock::now();
  if (const Instant due = BatchDue(); now < due && admission_.in_flight() > 0) {
    if (due >= timer_) return;
    timer_ = due;
    return RunAfter(clock_, due - now, [this, due] {
      Update([&](Actions&) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
        if (timer_ == due) timer_ = Instant::max();
      });
    });
  }
  last_batch_ = now;
  next_batch_ = now + options_.batch_gap();
  for (Group& whole : std::exchange(open_, {})) CutIntoGroups(std::move(whole));
  while (std::deque<Group>* waiting = NextToStart()) {
    Group& group = waiting->back();
    admission_.Start(group.work);
    started_ += group.work;
    for (Ticket& ticket : group.tickets) ticket.started = true;
    actions.start.push_back(std::move(group.tickets));
    waiting->pop_back();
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
        {.waiting = !waiting_.empty() || !waiting_first_.empty(),
         .stalled = options_.stalled(),
         .least = options_.ahead == nullptr ? Duration() : options_.ahead->queueing_.load() * 3 / 2,
         .most_in_flight = most_in_flight_});
    queueing_ = admission_.queueing();
    overloaded_ = admission_.overloaded();
    if (++steps_ % kStepsInShare == 0) shares_.Divide(static_cast<double>(std::exchange(started_, 0)));
    ShedWaiting(waiting_first_, actions.shed);
    ShedWaiting(waiting_, actions.shed);
    if (options_.gauges != nullptr) options_.gauges->Show(admission_);
  });
}

void Intake::ShedWaiting(std::deque<Group>& waiting, Tickets& shed) {
  const Instant now = BootClock::now();
  const bool overloaded = admission_.overloaded();
  for (Group& group : waiting) {
    if (!overloaded && now < group.earliest_deadline) continue;
    for (Ticket& ticket : std::exchange(group.tickets, {})) {
      const bool stays = now < ticket.deadline && (!overloaded || ticket.within_share);
      if (!stays) {
        admission_.Drop(ticket.work);
        group.work -= ticket.work;
      }
      (stays ? group.tickets : shed).push_back(std::move(ticket));
    }
  }
  std::erase_if(waiting, [](const Group& group) { return group.tickets.empty(); });
}

}  // namespace genpin
