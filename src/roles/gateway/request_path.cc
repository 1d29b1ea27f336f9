// A request from top to bottom: pin, embed, plan, scatter, merge, verify.
#include "roles/gateway/request_path.h"

#include <algorithm>
#include <memory>
#include <optional>
#include <utility>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "io/net/timer.h"
#include "roles/gateway/generation.h"
#include "roles/gateway/outcomes.h"

namespace genpin {
namespace {

using std::chrono::milliseconds;

constexpr uint32_t kDefaultCount = 200;
// How often to look for a floor that a replica has told us of.
constexpr Duration kFloorRecheck = milliseconds(2);

// When to stop waiting for shards. The rest of the time is for one more round, which makes up for
// the lost shards, and for the answer's way to the client.
Instant GiveUpTime(Instant now, Instant deadline) { return now + (deadline - now) * 3 / 5; }

// Requests on their way through one generation. It is pinned once, when the flight is made, and the
// tower, the routing table, every frame and the responses all take the generation from that pin. To
// change generation, the tickets move to a new flight. One worker at a time has it.
class Flight : public std::enable_shared_from_this<Flight> {
 public:
  // `floor` is the lowest generation that is still worth asking for.
  static void Start(const RequestPath& path, std::vector<Ticket> tickets, uint64_t floor) {
    const Instant now = BootClock::now();
    absl::StatusOr<Pin> pin = path.pin();
    Refuse(path, tickets, [&](const Ticket& ticket) { return WhyNotServe(ticket, pin, now); });
    if (tickets.empty()) return;
    if (pin->generation->key.id < floor) {
      return RunAfter(
          path.workers.io(), kFloorRecheck,
          [&path, floor, tickets = std::move(tickets)]() mutable { Start(path, std::move(tickets), floor); });
    }
    path.metrics.Time(Step::kGather, now - tickets.front().call->arrived);
    const auto flight = std::make_shared<Flight>(path, *std::move(pin), std::move(tickets));
    flight->Embed();
    flight->Scatter(now);
  }

  Flight(const RequestPath& path, Pin pin, std::vector<Ticket> tickets)
      : path_(path),
        pin_(std::move(pin)),
        generation_(GatewayGeneration::Of(pin_)),
        tickets_(std::move(tickets)) {}

 private:
  static absl::Status WhyNotServe(const Ticket& ticket, const absl::StatusOr<Pin>& pin, Instant now) {
    const v1::CandidatesRequest& request = *ticket.request;
    if (absl::Status invalid = ValidateRequest(request); !invalid.ok()) return invalid;
    if (!request.model().empty() && request.model() != "default") {
      return absl::NotFoundError("this cluster serves only the model \"default\"; leave `model` empty");
    }
    if (!pin.ok()) return pin.status();
    if (pin->generation->key.id < request.min_generation()) {
      return absl::UnavailableError(absl::StrCat("this gateway serves generation ", pin->generation->key.id,
                                                 ", which is below min_generation ",
                                                 request.min_generation()));
    }
    return WhyTooLate(ticket, now);
  }

  static absl::Status WhyTooLate(const Ticket& ticket, Instant now) {
    if (now < ticket.deadline) return absl::OkStatus();
    return absl::DeadlineExceededError("the deadline passed before the answer was ready");
  }

  // Refuses and removes the tickets that `why` finds fault with.
  static void Refuse(const RequestPath& path, std::vector<Ticket>& tickets,
                     absl::FunctionRef<absl::Status(const Ticket&)> why) {
    Outcomes outcomes(path.intake, path.metrics);
    for (Ticket& ticket : tickets) {
      if (const absl::Status status = why(ticket); !status.ok()) outcomes.Refuse(ticket, status);
    }
    std::erase_if(tickets, [](const Ticket& ticket) { return ticket.call == nullptr; });
  }

  // Runs the pinned tower, the only source of a query.
  void Embed() {
    std::vector<const v1::CandidatesRequest*> requests;
    requests.reserve(tickets_.size());
    for (const Ticket& ticket : tickets_) requests.push_back(ticket.request);
    const size_t dim = generation_.tower->dim();
    vectors_.resize(requests.size() * dim);
    const std::vector<absl::Status> embedded = generation_.tower->Embed(requests, vectors_);

    queries_.reserve(requests.size());
    for (size_t i = 0; i < requests.size(); ++i) {
      if (!embedded[i].ok()) continue;
      queries_.push_back({.vector = std::span(vectors_).subspan(i * dim, dim),
                          .count = requests[i]->count() == 0 ? kDefaultCount : requests[i]->count(),
                          .excluded = requests[i]->exclude_item_ids()});
    }
    Refuse(path_, tickets_, [&](const Ticket& ticket) { return embedded[&ticket - tickets_.data()]; });
    search_.emplace(*generation_.searcher, queries_, pin_.taken_down);
    path_.intake.FitGroupsTo(generation_.searcher->shards());
  }

  // Plans a round, and sends it to the replicas that hold the pinned generation.
  void Scatter(Instant began) {
    const Instant now = BootClock::now();
    const std::optional<Instant> deadline = DropLate(now);
    if (!deadline) return;
    const uint32_t shards = generation_.searcher->shards();
    size_t unreachable = 0;
    for (uint32_t shard = 0; shard < shards; ++shard)
      unreachable += path_.scatter.Unreachable(shard, generation_.key.id) ? 1 : 0;
    auto merge = [self = shared_from_this()](std::vector<ShardResult> results) mutable {
      EventLoop& workers = self->path_.workers;
      workers.Post([self = std::move(self), results = std::move(results), replied = BootClock::now()] {
        self->Merge(results, replied);
      });
    };
    auto round = std::make_shared<SearchRound>(
        generation_.key, ShardRequests{search_->Plan(unreachable), shards}, GiveUpTime(now, *deadline),
        /*audit=*/false, std::move(merge));
    path_.metrics.rounds.Increment();
    path_.metrics.live_recall.NoteServing(generation_.key.id);
    path_.metrics.Time(Step::kPlan, round->planned - began);
    path_.scatter.Submit(std::move(round));
  }

  // Returns the earliest deadline of the requests that are left, if any are.
  std::optional<Instant> DropLate(Instant now) {
    Outcomes outcomes(path_.intake, path_.metrics);
    std::optional<Instant> earliest;
    for (size_t i = 0; i < tickets_.size(); ++i) {
      if (tickets_[i].call == nullptr) continue;
      if (const absl::Status late = WhyTooLate(tickets_[i], now); late.ok()) {
        earliest = std::min(earliest.value_or(Instant::max()), tickets_[i].deadline);
      } else {
        search_->Drop(i);
        outcomes.Refuse(tickets_[i], late);
      }
    }
    return earliest;
  }

  // Each reply has been checked to name this cluster, generation, manifest and shard (link.cc).
  void Merge(const std::vector<ShardResult>& results, Instant replied) {
    for (const ShardResult& result : results) {
      if (result.floor != 0) return Restart(result.floor);
    }
    if (NoteLoad(results) && ShedAsOverload()) return;
    {
      Outcomes outcomes(path_.intake, path_.metrics);
      const Instant now = BootClock::now();
      search_->Merge(RepliesOf(results),
                     [&](size_t query, const Answer& answer) { Verify(query, answer, now, outcomes); });
    }
    const Instant merged = BootClock::now();
    path_.metrics.Time(Step::kMerge, merged - replied);
    if (search_->finished()) return;
    path_.metrics.later_rounds.Increment(static_cast<double>(search_->open()));
    Scatter(merged);
  }

  // Tells the audit, the pace and admission how the round went. Returns whether any shard was behind.
  bool NoteLoad(const std::vector<ShardResult>& results) {
    uint64_t cpu_us = 0;
    uint64_t scans_us = 0;
    for (const ShardResult& result : results) {
      cpu_us += result.cpu_us;
      scans_us += result.scan_us;
    }
    if (path_.audit != nullptr) path_.audit->Earn(cpu_us);
    path_.pace.ObserveScan(std::chrono::microseconds(scans_us / results.size()),
                           std::ranges::any_of(results, &ShardResult::crowded));
    const auto shards = [&](Timeout why) { return std::ranges::count(results, why, &ShardResult::timeout); };
    const auto late = std::ssize(results) - shards(Timeout::kNone);
    if (late == 0) return false;
    waited_in_vain_ = true;
    if (shards(Timeout::kBehind) == 0 && 2 * late <= std::ssize(results)) {
      path_.intake.Finish({.stalled = true});
      return false;
    }
    return late > shards(Timeout::kSilent);
  }

  // Load is never a reason for a partial answer, which would take a further round too.
  bool ShedAsOverload() {
    path_.intake.Finish({.overdue = search_->open()});
    if (!path_.intake.Overloaded()) return false;
    std::erase_if(tickets_, [](const Ticket& ticket) { return ticket.call == nullptr; });
    Refuse(path_, tickets_, [](const Ticket&) { return Overload(); });
    return true;
  }

  // The deadline is at most a request's life after its arrival, and the pin was taken after that. So
  // a response that keeps its deadline is also inside the fence.
  void Verify(size_t query, const Answer& answer, Instant now, Outcomes& outcomes) {
    Ticket& ticket = tickets_[query];
    if (const absl::Status late = WhyTooLate(ticket, now); !late.ok()) return outcomes.Refuse(ticket, late);
    if (answer.missing_shards.size() == generation_.searcher->shards()) {
      return outcomes.Refuse(
          ticket, absl::UnavailableError(
                      absl::StrCat("no shard of generation ", generation_.key.id, " answered in time")));
    }
    if (!answer.missing_shards.empty() && ticket.request->require_complete()) {
      return outcomes.Refuse(ticket, absl::UnavailableError(absl::StrCat(
                                         "require_complete is set, and these shards are missing: ",
                                         absl::StrJoin(answer.missing_shards, ", "))));
    }
    if (path_.audit != nullptr) path_.audit->Offer(pin_, queries_[query], answer);
    outcomes.Respond(ticket, generation_.key.id, answer, queries_[query].vector, waited_in_vain_);
  }

  // A retired generation is never a reason for a partial answer.
  void Restart(uint64_t floor) {
    std::erase_if(tickets_, [](const Ticket& ticket) { return ticket.call == nullptr; });
    path_.metrics.restarts.Increment(static_cast<double>(tickets_.size()));
    path_.node.HintFloor(floor);
    Start(path_, std::move(tickets_), floor);
  }

  const RequestPath& path_;
  const Pin pin_;
  const GatewayGeneration& generation_;
  std::vector<Ticket> tickets_;  // after Embed, one for each query
  std::vector<float> vectors_;
  std::vector<Query> queries_;
  std::optional<SearchBatch> search_;
  bool waited_in_vain_ = false;  // for some shard, in some round
};

}  // namespace

void Serve(const RequestPath& path, std::vector<Ticket> tickets) {
  path.workers.Post([&path, tickets = std::move(tickets), closed = BootClock::now()]() mutable {
    Flight::Start(path, std::move(tickets), 0);
    path.pace.ObservePlanning(BootClock::now() - closed);
  });
}

}  // namespace genpin
