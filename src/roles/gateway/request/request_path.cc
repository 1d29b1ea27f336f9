// A request from top to bottom: pin, embed, plan, scatter, merge, verify.
#include "roles/gateway/request/request_path.h"

#include <algorithm>
#include <memory>
#include <optional>
#include <utility>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "io/grpc/refusal.h"
#include "io/grpc/routing_key.h"
#include "io/net/timer.h"
#include "roles/gateway/generation.h"
#include "roles/gateway/request/canary_choice.h"
#include "roles/gateway/request/item_look_up.h"
#include "roles/gateway/request/model_choice.h"
#include "roles/gateway/request/outcomes.h"
#include "roles/gateway/request/ranked_response.h"
#include "roles/gateway/request/request_vectors.h"
#include "roles/gateway/request/selections.h"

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
  return waited > Admission::kTarget && path.intake.Underpriced(ticket);
}

bool NamesAModel(const Ticket& ticket) { return !ticket.request->model().empty(); }

// Whether the item to explain may be on a shard that the search has reached since.
bool LookUpMissedAShard(const Ticket& ticket, const Answer& answer) {
  return ticket.request->has_explain_item_id() &&
         ticket.found->Find(ticket.request->explain_item_id()) == nullptr &&
         !std::ranges::includes(answer.missing_shards, ticket.found->missing_shards);
}

// Requests on their way through one generation. It is pinned once, when the flight is made, and the
// tower, the sample, every frame and the responses all take the generation from that pin. To
// change generation, the tickets move to a new flight. One thread at a time has it.
class Flight : public std::enable_shared_from_this<Flight> {
 public:
  // `floor` is the lowest generation that is still worth asking for. They have `waited` for a worker.
  static void Start(const RequestPath& path, std::vector<Ticket> tickets, uint64_t floor,
                    Duration waited = {}, std::shared_ptr<const BatchToken> batch = nullptr) {
    const Instant now = BootClock::now();
    if (path.live() && std::ranges::any_of(tickets, NamesAModel))
      DivideByModel(path, tickets, floor, waited, batch);
    if (tickets.empty()) return;
    absl::StatusOr<Pin> pin = path.pin(tickets[0].model == nullptr ? ModelName() : tickets[0].model->name);
    if (!pin.ok() && path.node.reloading())
      AwaitReload(path, tickets, floor, [](const Ticket&) { return true; });
    if (pin.ok() && pin->canary_id != 0 && pin->canary == nullptr && path.node.reloading())
      AwaitReload(path, tickets, floor, [&](const Ticket& ticket) { return IsForCanary(*pin, ticket); });
    Refuse(path, tickets, [&](Ticket& ticket) {
      const std::string& named = ticket.request->cluster_id();
      ticket.foreign = !named.empty() && pin.ok() && named != pin->cluster_id;
      const absl::Status why = WhyNotServe(ticket, pin, now);
      return why.ok() && MakesWay(path, ticket, waited, now) ? Overload() : why;
    });
    AwaitPosition(path, tickets, floor, now);
    if (tickets.empty()) return;
    if (pin->generation->key.id < floor) return StartSoon(path, std::move(tickets), floor);
    if (pin->canary_id != 0) DivideWithCanary(path, tickets, *pin, floor, waited, batch);
    LookUpItems(path, *pin, tickets, batch,
                [&path](Tickets told, uint64_t from) { Start(path, std::move(told), from); });
    if (tickets.empty()) return;
    PassOnSurplus(path, tickets, *GatewayGeneration::Of(*pin).tower, floor, waited, batch);
    const Duration gathering = now - tickets.front().call->arrived;
    path.metrics.Time(Step::kGather, gathering);
    const auto flight = std::make_shared<Flight>(path, *std::move(pin), std::move(tickets));
    flight->queueing_ = waited;
    flight->gathering_ = gathering;
    flight->began_ = now;
    flight->Embed();
    flight->Scatter(now, {}, std::move(batch));
  }

  Flight(const RequestPath& path, Pin pin, std::vector<Ticket> tickets)
      : path_(path),
        pin_(std::move(pin)),
        generation_(GatewayGeneration::Of(pin_)),
        tickets_(std::move(tickets)) {}

 private:
  static void StartSoon(const RequestPath& path, std::vector<Ticket> tickets, uint64_t floor) {
    RunAfter(path.workers.io(), kFloorRecheck, [&path, floor, tickets = std::move(tickets)]() mutable {
      path.workers.Post(path.priority, [&path, floor, tickets = std::move(tickets)]() mutable {
        Start(path, std::move(tickets), floor);
      });
    });
  }

  // Groups are cut by their requests, whose number of vectors only the pin tells. Leaves as many as a round
  // takes.
  static void PassOnSurplus(const RequestPath& path, std::vector<Ticket>& tickets, const Tower& tower,
                            uint64_t floor, Duration waited, const std::shared_ptr<const BatchToken>& batch) {
    size_t vectors = 0;
    const auto surplus = std::ranges::find_if(tickets, [&](const Ticket& ticket) {
      return (vectors += MostVectors(*ticket.request, tower)) > kMostQueries / 4;
    });
    if (surplus == tickets.end()) return;
    std::vector<Ticket> rest(std::make_move_iterator(surplus), std::make_move_iterator(tickets.end()));
    tickets.erase(surplus, tickets.end());
    PassOn(path, std::move(rest), floor, waited, batch);
  }

  static void PassOn(const RequestPath& path, std::vector<Ticket> rest, uint64_t floor, Duration waited,
                     const std::shared_ptr<const BatchToken>& batch) {
    path.workers.Post(path.priority, [&path, floor, waited, token = batch, rest = std::move(rest)]() mutable {
      Start(path, std::move(rest), floor, waited, std::move(token));
    });
  }

  // Leaves the tickets of one model. Each keeps the model that it is given, whatever becomes of its route.
  static void DivideByModel(const RequestPath& path, std::vector<Ticket>& tickets, uint64_t floor,
                            Duration waited, const std::shared_ptr<const BatchToken>& batch) {
    Refuse(path, tickets, [&, lineup = path.node.PinLineup()](Ticket& ticket) {
      if (ticket.model != nullptr) return absl::OkStatus();
      if (!lineup.ok() && !ticket.request->model().empty()) return lineup.status();
      const absl::StatusOr<ModelName> model = lineup.ok() ? ModelFor(*ticket.request, **lineup) : ModelName();
      if (model.ok()) ticket.model = &path.metrics.models.Of(*model);
      if (NamesAModel(ticket)) ticket.lineup_version = (*lineup)->version();
      if (model.ok() && NamesAModel(ticket) && model->text() != ticket.request->model())
        path.metrics.CountRouted(ticket.request->model());
      return model.status();
    });
    std::vector<Ticket> rest;
    for (Ticket& ticket : tickets) {
      if (ticket.model != tickets[0].model) rest.push_back(std::move(ticket));
    }
    std::erase_if(tickets, [](const Ticket& ticket) { return ticket.call == nullptr; });
    if (!rest.empty()) PassOn(path, std::move(rest), floor, waited, batch);
  }

  // Leaves the tickets of one generation, and `pin` on that one.
  static void DivideWithCanary(const RequestPath& path, std::vector<Ticket>& tickets, Pin& pin,
                               uint64_t floor, Duration waited,
                               const std::shared_ptr<const BatchToken>& batch) {
    std::vector<Ticket> taken =
        TakeForCanary(pin, tickets, path.metrics.models.Of(pin.generation->model).canary);
    if (pin.canary == nullptr) {
      Refuse(path, taken, [](const Ticket&) {
        return absl::UnavailableError("this gateway could not load the canary; see genpin status");
      });
    } else if (tickets.empty()) {
      tickets = std::move(taken);
      pin.generation = pin.canary;
    } else if (!taken.empty()) {
      PassOn(path, std::move(taken), floor, waited, batch);
    }
  }

  // Takes the calls of the tickets that the canary could not embed, for the floor. If that can, it is proof
  // against the canary, even if the caller takes no answer of so old a generation.
  void SettleWithCanary(std::span<const absl::StatusOr<Query>> queries, std::span<absl::Status> embedded) {
    std::vector<Ticket> again;
    for (size_t i = 0; i < tickets_.size(); ++i) {
      Ticket& ticket = tickets_[i];
      if (pin_.generation == pin_.canary) {
        // A caller who asks for the canary without a key has to meet its terms for filters.
        if (queries[i].ok() && RoutingKeyOf(*ticket.request).empty()) continue;
        if (FallsBack(ticket, embedded[i])) again.push_back(std::move(ticket));
      } else if (embedded[i].ok() && absl::IsInvalidArgument(ticket.canary_refusal)) {
        path_.metrics.models.Of(generation_.model).canary.FailedAlone(ticket.canary_refusal.message());
        if (ticket.min_generation() > generation_.key.id) embedded[i] = ticket.canary_refusal;
      }
    }
    if (!again.empty()) StartSoon(path_, std::move(again), 0);
  }

  // The tower is being loaded again. Takes the calls of the `affected` tickets that have time to wait for it.
  static void AwaitReload(const RequestPath& path, std::vector<Ticket>& tickets, uint64_t floor,
                          absl::FunctionRef<bool(const Ticket&)> affected) {
    const Instant now = BootClock::now();
    std::vector<Ticket> waiting;
    for (Ticket& ticket : tickets) {
      if (affected(ticket) && now < GiveUpTime(ticket.call->arrived, ticket.deadline))
        waiting.push_back(std::move(ticket));
    }
    if (!waiting.empty()) StartSoon(path, std::move(waiting), floor);
  }

  // Removes the tickets whose `min_position` the replicas have not reached. They wait, or are refused.
  static void AwaitPosition(const RequestPath& path, std::vector<Ticket>& tickets, uint64_t floor,
                            Instant now) {
    uint64_t wanted = 0;
    for (const Ticket& ticket : tickets) wanted = std::max(wanted, ticket.request->min_position());
    if (wanted == 0 || path.seen->WorthAsking(wanted, now)) return;
    const uint64_t seen = path.seen->position();
    std::vector<Ticket> waiting;
    Refuse(path, tickets, [&](const Ticket& ticket) { return WhyNotWait(ticket, seen, now); });
    for (Ticket& ticket : tickets) {
      if (ticket.request->min_position() > seen) waiting.push_back(std::move(ticket));
    }
    std::erase_if(tickets, [](const Ticket& ticket) { return ticket.call == nullptr; });
    if (!waiting.empty()) StartSoon(path, std::move(waiting), floor);
  }

  // The last fifth of its time is for the search.
  static absl::Status WhyNotWait(const Ticket& ticket, uint64_t position, Instant now) {
    const uint64_t wanted = ticket.request->min_position();
    if (position >= wanted || now < ticket.deadline - ((ticket.deadline - ticket.call->arrived) / 5))
      return absl::OkStatus();
    return WithReason(
        absl::UnavailableError(absl::StrCat("the replicas have the item log up to position ", position,
                                            ", which is below min_position ", wanted)),
        v1::Refusal::MIN_POSITION);
  }

  static absl::Status WhyNotServe(const Ticket& ticket, const absl::StatusOr<Pin>& pin, Instant now) {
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

  // Refuses and removes the tickets that `why` finds fault with.
  static void Refuse(const RequestPath& path, std::vector<Ticket>& tickets,
                     absl::FunctionRef<absl::Status(Ticket&)> why) {
    Outcomes outcomes(path.intake, path.metrics);
    for (Ticket& ticket : tickets) {
      if (ticket.call == nullptr) continue;
      if (const absl::Status status = why(ticket); !status.ok()) outcomes.Refuse(ticket, status);
    }
    std::erase_if(tickets, [](const Ticket& ticket) { return ticket.call == nullptr; });
  }

  // Makes the queries, of vectors from the pinned tower or of its training run.
  void Embed() {
    std::vector<double> seconds(tickets_.size());
    std::vector<absl::StatusOr<Query>> queries =
        vectors_.Queries(tickets_, seconds, path_.workers.RestFor(path_.priority));
    for (size_t i = 0; path_.live() && i < tickets_.size(); ++i)
      path_.intake.Charge(tickets_[i], seconds[i], generation_.tower->usual_seconds());

    std::vector<absl::Status> embedded(tickets_.size());
    queries_.reserve(tickets_.size());
    for (size_t i = 0; i < tickets_.size(); ++i) {
      const absl::StatusOr<const Selection*> selection = selections_.Add(*tickets_[i].request);
      embedded[i] = queries[i].ok() ? selection.status() : queries[i].status();
      if (embedded[i].ok()) queries[i]->selection = *selection;
    }
    selections_.Report(path_.metrics.models.Of(generation_.model).attribute_use, began_);
    if (pin_.canary_id != 0) SettleWithCanary(queries, embedded);
    for (size_t i = 0; i < tickets_.size(); ++i) {
      if (embedded[i].ok()) queries_.push_back(*queries[i]);
    }
    const auto why = [&](const Ticket& ticket) { return embedded[&ticket - tickets_.data()]; };
    if (std::ranges::any_of(embedded, absl::IsUnavailable) && path_.node.ReloadIfLost(generation_))
      AwaitReload(path_, tickets_, 0, [&](const Ticket& ticket) { return absl::IsUnavailable(why(ticket)); });
    Refuse(path_, tickets_, why);
    search_.emplace(*generation_.searcher, queries_, pin_.taken_down);
  }

  // Plans a round, and sends it to the replicas that hold the pinned generation.
  void Scatter(Instant began, std::vector<uint32_t> missing,
               std::shared_ptr<const BatchToken> batch = nullptr) {
    const Instant now = BootClock::now();
    Instant earliest = Instant::max();
    Instant latest = Instant::min();
    ++rounds_;
    {
      Outcomes outcomes(path_.intake, path_.metrics);
      for (size_t i = 0; i < tickets_.size(); ++i) {
        Ticket& ticket = tickets_[i];
        if (ticket.call == nullptr) continue;
        if (const absl::Status late = WhyTooLate(ticket.deadline, now); !late.ok()) {
          search_->Drop(i);
          outcomes.Refuse(ticket, late);
          continue;
        }
        earliest = std::min(earliest, ticket.deadline);
        latest = std::max(latest, ticket.deadline);
      }
    }
    if (search_->finished()) return;
    Round round = GatewayGeneration::PlanRound(pin_, *search_, std::move(missing),
                                               path_.scatter.Unreachable(generation_.key.id));
    ChargeSelections();
    round.priority = path_.priority;
    round.give_up = GiveUpTime(now, earliest);
    round.deadline = latest;
    round.batch = std::move(batch);
    round.done = [self = shared_from_this(), planned = round.planned](RoundResult result) mutable {
      const RequestPath& path = self->path_;
      const Instant replied = BootClock::now();
      path.metrics.Time(Step::kShards, replied - planned);
      if (result.lane_has_time && path.priority == Priority::kOrdinary &&
          result.end == RoundResult::End::kScanned)
        return self->Merge(result, replied);
      path.workers.PostShort(path.priority, [self = std::move(self), result = std::move(result), replied] {
        self->Merge(result, replied);
      });
    };
    path_.metrics.rounds.Increment();
    if (pin_.generation != pin_.canary && generation_.model.is_default())
      path_.metrics.live_recall.NoteServing(generation_.key.id);
    path_.metrics.Time(Step::kPlan, round.planned - began);
    planned_ = round.planned;
    path_.scatter.Submit(std::move(round));
  }

  // Only the plan shows that a filter, a cap or a Bloom filter will make the replicas score much of the
  // catalog.
  void ChargeSelections() const {
    constexpr double kPlainPlanningSeconds = 50e-6;
    for (size_t i = 0; path_.live() && i < tickets_.size(); ++i) {
      if (tickets_[i].call == nullptr) continue;
      if (const std::optional<ScanPrice> price = search_->PriceOf(i))
        path_.intake.Charge(tickets_[i], price->seconds + search_->PlanningSecondsOf(i),
                            price->plain_seconds + kPlainPlanningSeconds);
    }
  }

  // Each reply has been checked to name this cluster, generation and manifest, and its shards (link.cc).
  void Merge(const RoundResult& result, Instant replied) {
    const Instant now = BootClock::now();
    if (result.end == RoundResult::End::kRetired) return Restart(result.floor);
    if (rounds_ == 1)
      path_.intake.Observe(queueing_ + result.queueing + (now - replied), tickets_.front().costly);
    if (path_.audit != nullptr) path_.audit->Earn(result.cpu_us);
    if (result.end == RoundResult::End::kOverdue) return Shed(path_, TakeOpenTickets());
    if (result.end == RoundResult::End::kBehind) return GoOnWithoutSelections();
    behind_ |= result.behind;
    position_ = std::min(position_, PositionOf(result));
    if (rounds_ == 1 && !result.answers.empty()) path_.seen->Note(position_, now);
    SearchBatch::Setbacks setbacks;
    {
      Outcomes outcomes(path_.intake, path_.metrics);
      setbacks = search_->Merge(result.Replies(), [&](size_t query, const Answer& answer) {
        Verify(query, answer, now, outcomes);
      });
    }
    if (!early_.empty()) StartSoon(path_, std::exchange(early_, {}), 0);
    const Instant merged = BootClock::now();
    path_.metrics.Time(Step::kMerge, merged - replied);
    if (rounds_ == 1 && path_.priority == Priority::kOrdinary && !result.answers.empty()) {
      path_.metrics.tail.Note({.gather = gathering_,
                               .plan = planned_ - began_,
                               .join = result.departed - planned_,
                               .hedge = result.last_sent - result.departed,
                               .network = replied - result.last_sent - result.last_in_replica,
                               .replica = result.last_in_replica,
                               .merge = merged - replied});
    }
    if (search_->finished()) return;
    path_.metrics.CountSetbacks(setbacks);
    path_.workers.PostShort(path_.priority, [self = shared_from_this(), merged, missing = result.missing] {
      self->Scatter(merged, missing);
    });
  }

  std::vector<Ticket> TakeOpenTickets() {
    std::erase_if(tickets_, [](const Ticket& ticket) { return ticket.call == nullptr; });
    return std::move(tickets_);
  }

  // The deadline is at most a request's life after its arrival, and the pin was taken after that. So
  // a response that keeps its deadline is also inside the fence.
  void Verify(size_t request, const Answer& answer, Instant now, Outcomes& outcomes) {
    Ticket& ticket = tickets_[request];
    if (const absl::Status late = WhyTooLate(ticket.deadline, now); !late.ok())
      return outcomes.Refuse(ticket, late);
    if (behind_ && !HasSelection(*ticket.request)) return early_.push_back(std::move(ticket));
    if (answer.missing_shards.size() == generation_.searcher->shards()) {
      return outcomes.Refuse(
          ticket, absl::UnavailableError(
                      absl::StrCat("no shard of generation ", generation_.key.id, " answered in time")));
    }
    if (!answer.missing_shards.empty() && ticket.request->require_complete()) {
      return outcomes.Refuse(ticket, WithReason(absl::UnavailableError(absl::StrCat(
                                                    "require_complete is set, and these shards are missing: ",
                                                    absl::StrJoin(answer.missing_shards, ", "))),
                                                v1::Refusal::REQUIRE_COMPLETE));
    }
    if (position_ < ticket.request->min_position()) {
      const absl::Status why = WhyNotWait(ticket, position_, now);
      return why.ok() ? early_.push_back(std::move(ticket)) : outcomes.Refuse(ticket, why);
    }
    if (path_.audit != nullptr) path_.audit->Offer(pin_, queries_[request], answer, position_);
    if (ticket.request->return_item_vectors() && !queries_[request].item_vectors && !answer.item_ids.empty())
      return RespondWithVectors(request, answer);
    Respond(ticket, queries_[request], answer, position_, outcomes);
  }

  void Respond(Ticket& ticket, const Query& query, const Answer& answer, uint64_t position,
               Outcomes& outcomes) {
    if (LookUpMissedAShard(ticket, answer)) {
      ticket.found = nullptr;
      Tickets again;
      again.push_back(std::move(ticket));
      return StartSoon(path_, std::move(again), 0);
    }
    if (!NeedsRank(ticket, pin_, query, answer))
      return outcomes.Respond(ticket, pin_, query, answer, position);
    RespondWithRank(path_, std::move(ticket), pin_, {shared_from_this(), &query}, answer, position);
  }

  // Takes the ticket. The flight goes on meanwhile, so this later reads only what stays as it is.
  void RespondWithVectors(size_t request, const Answer& answer) {
    Tickets asking;
    asking.push_back(std::move(tickets_[request]));
    asking[0].wanted_vectors.assign(answer.item_ids.begin(), answer.item_ids.end());
    asking[0].found = nullptr;
    const auto respond = [self = shared_from_this(), request, position = position_,
                          kept = KeptAnswer(answer)](Tickets told, uint64_t floor) {
      if (told.empty()) return;  // It was refused.
      Ticket& ticket = told[0];
      const std::vector<int64_t> ids = std::exchange(ticket.wanted_vectors, {});
      const std::optional<std::vector<float>> vectors =
          ticket.found ? ticket.found->VectorsOf(ids) : std::nullopt;
      if (!vectors || ticket.found->position < ticket.request->min_position() ||
          BootClock::now() >= ticket.deadline)
        return Start(self->path_, std::move(told), floor);
      Answer whole = kept.view();
      whole.item_vectors = *vectors;
      Outcomes outcomes(self->path_.intake, self->path_.metrics);
      self->Respond(ticket, self->queries_[request], whole, position, outcomes);
    };
    LookUpItems(path_, pin_, asking, nullptr, respond);
  }

  // Only a selection goes by attributes, so the requests that have shared its frame start again.
  void GoOnWithoutSelections() {
    std::vector<Ticket> tickets = TakeOpenTickets();
    const absl::Status why = BehindAttributes(pin_.item_position);
    Refuse(path_, tickets,
           [&](const Ticket& ticket) { return HasSelection(*ticket.request) ? why : absl::OkStatus(); });
    Start(path_, std::move(tickets), 0);
  }

  // A retired generation is never a reason for a partial answer.
  void Restart(uint64_t floor) {
    std::vector<Ticket> tickets = TakeOpenTickets();
    path_.metrics.restarts.Increment(static_cast<double>(tickets.size()));
    path_.node.HintFloor(floor);
    Start(path_, std::move(tickets), floor);
  }

  const RequestPath& path_;
  const Pin pin_;
  const GatewayGeneration& generation_;
  std::vector<Ticket> tickets_;  // after Embed, numbered as `queries_`
  RequestVectors vectors_{generation_};
  Selections selections_{generation_.searcher->schema(), generation_.required_filters};
  std::vector<Query> queries_;
  std::optional<SearchBatch> search_;
  uint64_t position_ = UINT64_MAX;  // of the item log; the lowest of any round
  bool behind_ = false;        // a shard is missing for that, and requests without a selection can have it
  std::vector<Ticket> early_;  // for that, or for their `min_position`; they start again
  int rounds_ = 0;
  Duration queueing_{};  // before the first
  Duration gathering_{};
  Instant began_;
  Instant planned_;  // the latest round
};

}  // namespace

absl::Status WhyTooLate(Instant deadline, Instant now) {
  static const absl::Status kTooLate =
      absl::DeadlineExceededError("the deadline passed before the answer was ready");
  return now < deadline ? absl::OkStatus() : kTooLate;
}

void Serve(const RequestPath& path, std::vector<Intake::Tickets> groups) {
  // All are made before any runs, so that none takes itself for the last.
  std::vector tokens(groups.size(), path.scatter.NewBatch());
  const Instant posted = BootClock::now();
  for (size_t i = 0; i < groups.size(); ++i) {
    path.workers.Post(path.priority, [&path, posted, tickets = std::move(groups[i]),
                                      batch = std::move(tokens[i])]() mutable {
      Flight::Start(path, std::move(tickets), 0, BootClock::now() - posted, std::move(batch));
    });
  }
}

void Shed(const RequestPath& path, std::vector<Ticket> tickets) {
  const Instant now = BootClock::now();
  Outcomes outcomes(path.intake, path.metrics);
  for (Ticket& ticket : tickets) {
    const absl::Status late = WhyTooLate(ticket.deadline, now);
    outcomes.Refuse(ticket, late.ok() ? Overload() : late);
  }
}

}  // namespace genpin
