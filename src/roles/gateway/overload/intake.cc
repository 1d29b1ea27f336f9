#include "roles/gateway/overload/intake.h"

#include <ranges>
#include <utility>

namespace genpin {
namespace {

constexpr size_t kStepsInAge = 5;
constexpr int kLivesRemembered = 64;  // calls
// A larger call would fill the window by itself, and every other client would wait behind it.
constexpr size_t kLargestOrdinaryCall = 256;

Admission::Claim ClaimOf(const Ticket& ticket, CpuLedger::Sender sender) {
  return {ticket.costly, sender.IsLight(ticket.costly, static_cast<double>(ticket.work))};
}

}  // namespace

const absl::Status& Overload() {
  static const absl::Status kStatus =
      absl::ResourceExhaustedError("overloaded; try later, or add gateways or replicas");
  return kStatus;
}

Intake::Intake(boost::asio::io_context& clock, Options options)
    : clock_(clock), options_(std::move(options)) {
  RunEvery(clock_, Admission::kStep, [this] { Step(); });
}

template <typename Change>
void Intake::Update(Change change) {
  const Instant now = BootClock::now();
  Tickets shed;
  absl::ReleasableMutexLock lock(mutex_);
  change(now, shed);
  std::vector<Tickets> ordinary = TakeBatch(now);
  lock.Release();
  std::vector<Tickets> costly;
  for (Tickets& group : ordinary) {
    if (group.front().costly) costly.push_back(std::exchange(group, {}));
  }
  std::erase_if(ordinary, [](const Tickets& group) { return group.empty(); });
  if (!ordinary.empty()) options_.start(std::move(ordinary));
  if (!costly.empty()) options_.start(std::move(costly));
  if (!shed.empty()) options_.shed(std::move(shed));
}

Duration Intake::Add(const std::shared_ptr<Call>& call, Duration life) {
  const std::span requests = call->requests();
  if (requests.empty()) return life;
  Duration lives{};
  Update([&](Instant now, Tickets& shed) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    const CpuLedger::Sender sender = ledger_.Find(call->sender);
    for (const v1::CandidatesRequest* request : requests) {
      Ticket ticket(call, request, life, dim_.load(std::memory_order_relaxed));
      lives += ticket.deadline + call->doubt - call->arrived;
      ticket.work = sender.Price(ticket);
      ticket.costly = usual_.IsCostly(ticket.work) || requests.size() > kLargestOrdinaryCall;
      const bool room = admission_.HasRoom({ticket.costly, false});
      const Admission::Claim claim = room ? Admission::Claim{ticket.costly, false} : ClaimOf(ticket, sender);
      if (now >= ticket.deadline || !admission_.Admit(ticket.work, now - call->arrived, claim)) {
        shed.push_back(std::move(ticket));
      } else if (room || admission_.HasRoom(claim)) {
        Start(sender, ticket, requests.size() == 1);
      } else {
        waiting_[ticket.costly ? 1 : 0].push_back(std::move(ticket));
      }
    }
    life_ += ((lives / std::ssize(requests)) - life_) / kLivesRemembered;
  });
  return lives / requests.size();
}

void Intake::Rejoin(Tickets tickets) {
  Update([&](Instant, Tickets&) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    for (Ticket& ticket : tickets) batcher_.Add(std::move(ticket), false);
  });
}

bool Intake::Refuses(const net::Peer& sender, Duration age) {
  if (!overloaded()) return false;
  const absl::MutexLock lock(mutex_);
  const Admission::Claim claim{.costly = false, .light = ledger_.Find(sender).IsLight(false, 1)};
  return !admission_.WouldAdmit(claim) && !admission_.Admit(1, age, claim);
}

void Intake::Start(CpuLedger::Sender sender, Ticket& ticket, bool single) {
  sender.Pay(ticket);
  usual_.Observe(ticket.size, ticket.work);
  admission_.Start(ticket.work, ticket.costly);
  ticket.started = true;
  batcher_.Add(std::move(ticket), single);
}

std::vector<Tickets> Intake::TakeBatch(Instant now) {
  for (std::deque<Ticket>& waiting : waiting_) {
    for (; !waiting.empty() && admission_.HasRoom({waiting.back().costly, false}); waiting.pop_back())
      Start(ledger_.Find(waiting.back().call->sender), waiting.back(), false);
  }
  if (batcher_.work() == 0) return {};
  const Instant due = batcher_.Due(admission_.in_flight() - batcher_.work());
  if (now >= due) return batcher_.Take(now, options_.batch_gap());
  if (due < timer_) {
    timer_ = due;
    RunAfter(clock_, due - now, [this, due] {
      Update([&](Instant, Tickets&) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
        if (timer_ == due) timer_ = Instant::max();
      });
    });
  }
  return {};
}

void Intake::Finish(size_t work, bool costly) {
  Update([&](Instant, Tickets&) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) { admission_.Finish(work, costly); });
}

void Intake::NotePlanning(size_t work, Duration took) {
  // It starts low, since the first groups find every cache cold.
  constexpr double kLeastSeconds = 20e-6;
  constexpr double kStep = 1.05;
  const double seconds = std::chrono::duration<double>(took).count() / static_cast<double>(work);
  const absl::MutexLock lock(mutex_);
  planning_seconds_ =
      std::max(std::clamp(seconds, planning_seconds_ / kStep, planning_seconds_ * kStep), kLeastSeconds);
}

void Intake::Observe(Duration queueing, bool costly, Duration took, Duration waited) {
  const Instant now = BootClock::now();
  const absl::MutexLock lock(mutex_);
  admission_.Observe(queueing + standing_[costly ? 1 : 0].Observe(waited, now), costly, took);
}

void Intake::Settle(const Ticket& ticket, double beyond) {
  const absl::MutexLock lock(mutex_);
  ledger_.Find(ticket.call->sender).Settle(ticket, beyond);
}

bool Intake::Underpriced(const Ticket& ticket) {
  if (!overloaded() || ticket.costly) return false;
  const absl::MutexLock lock(mutex_);
  return usual_.IsCostly(ledger_.Find(ticket.call->sender).Price(ticket));
}

void Intake::ExpectPlanning(Duration each, bool pooled) {
  const absl::MutexLock lock(mutex_);
  batcher_.ExpectPlanning(each, pooled);
}

void Intake::Step() {
  Update([&](Instant now, Tickets& shed) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    admission_.Step({.waiting = admission_.held() > 0,
                     .stalled = options_.stalled(),
                     .most_in_flight = most_in_flight_,
                     .usual_work = *usual_,
                     .seconds_for_work = planning_seconds_ / static_cast<double>(options_.workers),
                     .life = life_});
    overloaded_ = admission_.overloaded();
    if (++steps_ % kStepsInAge == 0) ledger_.Age();
    for (std::deque<Ticket>& waiting : waiting_) {
      for (Ticket& ticket : std::views::reverse(waiting)) {
        const CpuLedger::Sender sender = ledger_.Find(ticket.call->sender);
        const Admission::Claim claim = ClaimOf(ticket, sender);
        const bool in_vain =
            overloaded() && !claim.light && now > ticket.call->arrived + QueueingTarget::kUsual;
        if (now + admission_.least_latency() >= ticket.deadline || in_vain) {
          admission_.Drop(ticket.work, ticket.costly);
          shed.push_back(std::move(ticket));
        } else if (claim.light && admission_.HasRoom(claim)) {
          Start(sender, ticket, false);
        }
      }
      std::erase_if(waiting, [](const Ticket& ticket) { return ticket.call == nullptr; });
    }
    options_.show(admission_);
  });
}

}  // namespace genpin
