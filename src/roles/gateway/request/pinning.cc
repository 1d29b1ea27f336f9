#include "roles/gateway/request/pinning.h"

#include <algorithm>
#include <utility>

#include "absl/strings/str_cat.h"
#include "io/grpc/refusal.h"
#include "io/net/timer.h"
#include "roles/gateway/generation.h"
#include "roles/gateway/request/canary_choice.h"
#include "roles/gateway/request/flight.h"
#include "roles/gateway/request/item_look_up.h"
#include "roles/gateway/request/model_choice.h"
#include "roles/gateway/request/new_fields.h"
#include "roles/gateway/request/outcomes.h"
#include "roles/gateway/request/request_vectors.h"

namespace genpin {
namespace {

using std::chrono::milliseconds;

// How often to look for a floor that a replica has told us of, or that is being loaded again.
constexpr Duration kFloorRecheck = milliseconds(2);

// Whether to refuse a request that was admitted, and has `waited` for a worker.
bool MakesWay(const RequestPath& path, const Ticket& ticket, Duration waited, Instant now) {
  if (!path.live()) return false;  // Nobody waits for a trial's.
  // One that has waited so long for the runs before it would not outlast its own.
  if (ticket.costly) return waited > ticket.deadline - now;
  return waited > QueueingTarget::kUsual && path.intake.Underpriced(ticket);
}

bool NamesAModel(const Ticket& ticket) { return !ticket.request->model().empty(); }

absl::Status WhyNotServe(const Ticket& ticket, const absl::StatusOr<Pin>& pin, Instant now) {
  const v1::CandidatesRequest& request = *ticket.request;
  if (absl::Status invalid = ValidateRequest(request); !invalid.ok()) return invalid;
  if (!pin.ok()) return pin.status();
  if (ticket.foreign && request.min_position() > 0) {
    return WithReason(absl::UnavailableError("min_position is of another cluster's item log"),
                      v1::Refusal::MIN_POSITION);
  }
  // An open canary that is not loaded refuses its own requests, so that they count against it.
  const bool has_canary = pin->canary != nullptr || pin->canary_percent > 0;
  if ((has_canary ? pin->canary_id : pin->generation->key.id) < ticket.min_generation()) {
    return WithReason(
        absl::UnavailableError(absl::StrCat("this gateway serves generation ", pin->generation->key.id,
                                            ", which is below min_generation ", request.min_generation())),
        v1::Refusal::MIN_GENERATION);
  }
  return WhyTooLate(ticket.deadline, now);
}

// `generation` never chooses between the floor and a canary. It only checks what has been chosen.
absl::Status WhyNotItsGeneration(const Ticket& ticket, const Pin& pin) {
  const uint64_t wanted = ticket.request->generation();
  if (wanted == 0) return absl::OkStatus();
  if (ticket.foreign) return absl::FailedPreconditionError("`generation` is of another cluster");
  if (wanted == pin.generation->key.id) return absl::OkStatus();
  const bool wants_canary = wanted == pin.canary_id;
  if (wants_canary && !ticket.canary_refusal.ok()) return ticket.canary_refusal;
  return absl::FailedPreconditionError(
      absl::StrCat("generation ", pin.generation->key.id, " would answer this request, and not generation ",
                   wanted, wants_canary ? "; to ask a canary, give its id as min_generation too" : ""));
}

// Each step leaves the tickets that go on together. The others are refused, or start again by themselves.
class Pinning {
 public:
  Pinning(const RequestPath& path, Tickets tickets, uint64_t floor, Duration waited,
          std::shared_ptr<const BatchToken> batch)
      : path_(path), tickets_(std::move(tickets)), floor_(floor), waited_(waited), batch_(std::move(batch)) {}

  void Run() {
    KeepOneModel();
    if (tickets_.empty()) return;
    absl::StatusOr<Pin> pin = path_.pin(tickets_[0].model == nullptr ? ModelName() : tickets_[0].model->name);
    AwaitTower(pin);
    RefuseUnservable(pin);
    RefuseNewFields();
    AwaitPosition();
    if (tickets_.empty()) return;
    if (pin->generation->key.id < floor_) return StartSoon(path_, std::move(tickets_), floor_);
    KeepOneGeneration(*pin);
    Refuse(path_, tickets_, [&](const Ticket& ticket) { return WhyNotItsGeneration(ticket, *pin); });
    AwaitNamedItems(*pin);
    if (tickets_.empty()) return;
    KeepOneRound(*GatewayGeneration::Of(*pin).tower);
    const auto fresh = std::ranges::find(tickets_, nullptr, &Ticket::found);
    const TakeOff take_off{now_, waited_, fresh == tickets_.end() ? Duration() : now_ - fresh->call->arrived};
    Fly(path_, *std::move(pin), std::move(tickets_), take_off, std::move(batch_));
  }

 private:
  // Each ticket keeps the model that it is given, whatever becomes of its route.
  void KeepOneModel() {
    if (!path_.live() || !std::ranges::any_of(tickets_, NamesAModel)) return;
    Refuse(path_, tickets_, [&, lineup = path_.node.PinLineup()](Ticket& ticket) {
      if (ticket.model != nullptr) return absl::OkStatus();
      if (!lineup.ok() && !ticket.request->model().empty()) return lineup.status();
      const absl::StatusOr<ModelName> model = lineup.ok() ? ModelFor(*ticket.request, **lineup) : ModelName();
      if (model.ok()) ticket.model = &path_.metrics.models.Of(*model);
      if (NamesAModel(ticket)) ticket.lineup_version = (*lineup)->version();
      if (model.ok() && NamesAModel(ticket) && model->text() != ticket.request->model())
        path_.metrics.CountRouted(ticket.request->model());
      return model.status();
    });
    Tickets rest;
    for (Ticket& ticket : tickets_) {
      if (ticket.model != tickets_[0].model) rest.push_back(std::move(ticket));
    }
    std::erase_if(tickets_, [](const Ticket& ticket) { return ticket.call == nullptr; });
    if (!rest.empty()) PassOn(std::move(rest));
  }

  void AwaitTower(const absl::StatusOr<Pin>& pin) {
    if (!pin.ok() && path_.node.reloading())
      AwaitReload(path_, tickets_, floor_, [](const Ticket&) { return true; });
    if (pin.ok() && pin->canary_id != 0 && pin->canary == nullptr && path_.node.reloading())
      AwaitReload(path_, tickets_, floor_, [&](const Ticket& ticket) { return IsForCanary(*pin, ticket); });
  }

  // Without a pin, it leaves no ticket.
  void RefuseUnservable(const absl::StatusOr<Pin>& pin) {
    Refuse(path_, tickets_, [&](Ticket& ticket) {
      const std::string& named = ticket.request->cluster_id();
      ticket.foreign = !named.empty() && pin.ok() && named != pin->cluster_id;
      const absl::Status why = WhyNotServe(ticket, pin, now_);
      return why.ok() && MakesWay(path_, ticket, waited_, now_) ? Overload() : why;
    });
  }

  void RefuseNewFields() {
    const auto has_one = [](const Ticket& ticket) { return !NewFieldOf(*ticket.request).empty(); };
    if (std::ranges::none_of(tickets_, has_one)) return;
    const std::shared_ptr<const ReplicaList> replicas = path_.node.replicas();
    if (const ReplicaEntry* const earlier = EarlierReplica(*replicas))
      Refuse(path_, tickets_, [&](const Ticket& ticket) { return WhyNotWith(*earlier, *ticket.request); });
  }

  // Tickets whose `min_position` the replicas have not reached wait, or are refused.
  void AwaitPosition() {
    uint64_t wanted = 0;
    for (const Ticket& ticket : tickets_) wanted = std::max(wanted, ticket.request->min_position());
    if (wanted == 0 || path_.seen->WorthAsking(wanted, now_)) return;
    const uint64_t seen = path_.seen->position();
    Tickets waiting;
    Refuse(path_, tickets_, [&](const Ticket& ticket) { return WhyNotWait(ticket, seen, now_); });
    for (Ticket& ticket : tickets_) {
      if (ticket.request->min_position() > seen) waiting.push_back(std::move(ticket));
    }
    std::erase_if(tickets_, [](const Ticket& ticket) { return ticket.call == nullptr; });
    if (!waiting.empty()) StartSoon(path_, std::move(waiting), floor_);
  }

  // Leaves `pin` on the floor or on the canary, whichever the tickets that stay are for.
  void KeepOneGeneration(Pin& pin) {
    if (pin.canary_id == 0) return;
    Tickets taken = TakeForCanary(pin, tickets_, path_.metrics.models.Of(pin.generation->model).canary);
    if (pin.canary == nullptr) {
      Refuse(path_, taken, [](const Ticket&) {
        return absl::UnavailableError("this gateway could not load the canary; see genpin status");
      });
    } else if (tickets_.empty()) {
      tickets_ = std::move(taken);
      pin.generation = pin.canary;
    } else if (!taken.empty()) {
      PassOn(std::move(taken));
    }
  }

  // They go on with the next batch, which saves them frames of their own.
  void AwaitNamedItems(const Pin& pin) {
    LookUpItems(path_, pin, tickets_, [&path = path_](Tickets told, uint64_t floor) {
      floor == 0 ? path.intake.Rejoin(std::move(told)) : StartRequests(path, std::move(told), floor);
    });
  }

  // Groups are cut by their requests, whose number of vectors only the pin tells.
  void KeepOneRound(const Tower& tower) {
    size_t vectors = 0;
    const auto surplus = std::ranges::find_if(tickets_, [&](const Ticket& ticket) {
      return (vectors += MostVectors(*ticket.request, tower)) > kMostQueries / 4;
    });
    if (surplus == tickets_.end()) return;
    Tickets rest(std::make_move_iterator(surplus), std::make_move_iterator(tickets_.end()));
    tickets_.erase(surplus, tickets_.end());
    PassOn(std::move(rest));
  }

  void PassOn(Tickets rest) const {
    path_.workers.Post(path_.priority, [&path = path_, floor = floor_, waited = waited_, batch = batch_,
                                        rest = std::move(rest)]() mutable {
      StartRequests(path, std::move(rest), floor, waited, std::move(batch));
    });
  }

  const RequestPath& path_;
  Tickets tickets_;
  const uint64_t floor_;
  const Duration waited_;
  std::shared_ptr<const BatchToken> batch_;
  const Instant now_ = BootClock::now();
};

}  // namespace

void StartRequests(const RequestPath& path, Tickets tickets, uint64_t floor, Duration waited,
                   std::shared_ptr<const BatchToken> batch) {
  Pinning(path, std::move(tickets), floor, waited, std::move(batch)).Run();
}

void StartSoon(const RequestPath& path, Tickets tickets, uint64_t floor) {
  RunAfter(path.workers.io(), kFloorRecheck, [&path, floor, tickets = std::move(tickets)]() mutable {
    path.workers.Post(path.priority, [&path, floor, tickets = std::move(tickets)]() mutable {
      StartRequests(path, std::move(tickets), floor);
    });
  });
}

void AwaitReload(const RequestPath& path, Tickets& tickets, uint64_t floor,
                 absl::FunctionRef<bool(const Ticket&)> affected) {
  const Instant now = BootClock::now();
  Tickets waiting;
  for (Ticket& ticket : tickets) {
    if (affected(ticket) && now < GiveUpTime(ticket.call->arrived, ticket.deadline))
      waiting.push_back(std::move(ticket));
  }
  if (!waiting.empty()) StartSoon(path, std::move(waiting), floor);
}

// The last fifth of its time is for the search.
absl::Status WhyNotWait(const Ticket& ticket, uint64_t position, Instant now) {
  const uint64_t wanted = ticket.request->min_position();
  if (position >= wanted || now < ticket.deadline - ((ticket.deadline - ticket.call->arrived) / 5))
    return absl::OkStatus();
  return WithReason(absl::UnavailableError(absl::StrCat("the replicas have the item log up to position ",
                                                        position, ", which is below min_position ", wanted)),
                    v1::Refusal::MIN_POSITION);
}

void Refuse(const RequestPath& path, Tickets& tickets, absl::FunctionRef<absl::Status(Ticket&)> why) {
  Outcomes outcomes(path.intake, path.metrics);
  for (Ticket& ticket : tickets) {
    if (ticket.call == nullptr) continue;
    if (const absl::Status status = why(ticket); !status.ok()) outcomes.Refuse(ticket, status);
  }
  std::erase_if(tickets, [](const Ticket& ticket) { return ticket.call == nullptr; });
}

}  // namespace genpin
