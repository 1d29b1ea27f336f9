#include "roles/gateway/request/flight.h"

#include <algorithm>
#include <memory>
#include <optional>
#include <utility>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "io/grpc/refusal.h"
#include "io/grpc/routing_key.h"
#include "roles/gateway/generation.h"
#include "roles/gateway/request/canary_choice.h"
#include "roles/gateway/request/item_look_up.h"
#include "roles/gateway/request/outcomes.h"
#include "roles/gateway/request/pinning.h"
#include "roles/gateway/request/ranked_response.h"
#include "roles/gateway/request/request_vectors.h"
#include "roles/gateway/request/selections.h"
#include "roles/gateway/request/value_look_up.h"

namespace genpin {
namespace {

// Whether the item to explain may be on a shard that the search has reached since.
bool LookUpMissedAShard(const Ticket& ticket, const Answer& answer) {
  return ticket.request->has_explain_item_id() &&
         ticket.found->Find(ticket.request->explain_item_id()) == nullptr &&
         !std::ranges::includes(answer.missing_shards, ticket.found->missing_shards);
}

// One thread at a time has it.
class Flight : public std::enable_shared_from_this<Flight> {
 public:
  Flight(const RequestPath& path, Pin pin, Tickets tickets, const TakeOff& take_off)
      : path_(path),
        pin_(std::move(pin)),
        generation_(GatewayGeneration::Of(pin_)),
        tickets_(std::move(tickets)),
        take_off_(take_off) {}

  void Start(std::shared_ptr<const BatchToken> batch) {
    Embed();
    Scatter(take_off_.began, {}, std::move(batch));
  }

 private:
  // The requests whose search a round has ended.
  struct Answered {
    size_t at_once = 0;
    std::vector<Duration> looked_up;  // how long each of the others took to get its items and a batch
  };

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
      const absl::StatusOr<const Selection*> selection =
          selections_.Add(*tickets_[i].request, queries[i].ok() ? queries[i]->sources : std::span<Source>());
      embedded[i] = queries[i].ok() ? selection.status() : queries[i].status();
      if (embedded[i].ok()) queries[i]->selection = *selection;
    }
    selections_.Report(path_.metrics.models.Of(generation_.model).attribute_use, take_off_.began);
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
    ExtendTrail(result, replied);
    if (result.end == RoundResult::End::kRetired) return Restart(result.floor);
    if (rounds_ == 1)
      path_.intake.Observe(result.queueing, tickets_.front().costly,
                           take_off_.queueing + (now - take_off_.began),
                           take_off_.queueing + result.waited + (now - replied));
    if (path_.audit != nullptr) path_.audit->Earn(result.cpu_us);
    if (result.end == RoundResult::End::kOverdue) return Shed(path_, TakeOpenTickets());
    if (result.end == RoundResult::End::kBehind) return GoOnWithoutSelections();
    behind_ |= result.behind;
    position_ = std::min(position_, PositionOf(result));
    if (rounds_ == 1 && !result.answers.empty()) path_.seen->Note(position_, now);
    SearchBatch::Setbacks setbacks;
    Answered answered;
    {
      Outcomes outcomes(path_.intake, path_.metrics);
      setbacks = search_->Merge(result.Replies(), [&](size_t query, const Answer& answer) {
        if (tickets_[query].found == nullptr) {
          ++answered.at_once;
        } else {
          answered.looked_up.push_back(take_off_.began - tickets_[query].call->arrived);
        }
        Verify(query, answer, now, outcomes);
      });
    }
    if (!awaiting_values_.empty()) AwaitValues(result);
    if (!early_.empty()) StartSoon(path_, std::exchange(early_, {}), 0);
    const Instant merged = BootClock::now();
    path_.metrics.Time(Step::kMerge, merged - replied);
    if (path_.priority == Priority::kOrdinary) NoteJourney(result, replied, merged, answered);
    if (search_->finished()) return;
    path_.metrics.CountSetbacks(setbacks);
    path_.workers.PostShort(path_.priority, [self = shared_from_this(), merged, missing = result.missing] {
      self->Scatter(merged, missing);
    });
  }

  void ExtendTrail(const RoundResult& result, Instant replied) {
    trail_ = std::make_shared<Trail>(Trail::After(trail_.get(), take_off_.began, planned_, result, replied));
    for (Ticket& ticket : tickets_) {
      if (ticket.call != nullptr) ticket.trail = trail_;
    }
  }

  void NoteJourney(const RoundResult& result, Instant replied, Instant merged, const Answered& answered) {
    if (result.answers.empty()) return;
    if (rounds_ == 1) {
      first_merged_ = merged;
      journey_ = {.gather = take_off_.gathering,
                  .plan = planned_ - take_off_.began,
                  .join = result.departed - planned_,
                  .hedge = result.last_sent - result.departed,
                  .network = replied - result.last_sent - result.last_in_replica,
                  .replica = result.last_in_replica,
                  .merge = merged - replied};
    }
    journey_.later_rounds = merged - first_merged_;
    if (answered.at_once > 0) path_.metrics.tail.Note(journey_, answered.at_once);
    for (Journey own = journey_; const Duration before : answered.looked_up) {
      own.gather = {};
      own.look_up = before;
      path_.metrics.tail.Note(own, 1);
    }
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
    if (!ticket.request->return_attributes().empty())
      return awaiting_values_.push_back({std::move(ticket), request, KeptAnswer(answer)});
    Complete(ticket, request, answer, position_, outcomes);
  }

  void AwaitValues(const RoundResult& searched) {
    LookUpValues(path_, pin_, searched, position_, std::exchange(awaiting_values_, {}),
                 [self = shared_from_this(), position = position_](AwaitingValues& told, Outcomes& outcomes) {
                   self->Complete(told.ticket, told.query, told.answer.view(), position, outcomes);
                 });
  }

  // It takes the ticket. The flight may go on meanwhile, so from here on only what stays as it is is read.
  void Complete(Ticket& ticket, size_t request, const Answer& answer, uint64_t position, Outcomes& outcomes) {
    if (ticket.request->return_item_vectors() && !queries_[request].item_vectors && !answer.item_ids.empty())
      return RespondWithVectors(std::move(ticket), request, answer, position);
    Respond(ticket, queries_[request], answer, position, outcomes);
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

  void RespondWithVectors(Ticket asker, size_t request, const Answer& answer, uint64_t position) {
    Tickets asking;
    asking.push_back(std::move(asker));
    asking[0].wanted_vectors.assign(answer.item_ids.begin(), answer.item_ids.end());
    // The first look-up has decided which liked items are known.
    const auto first_found = std::exchange(asking[0].found, nullptr);
    if (first_found) position = std::min(position, first_found->position);
    const auto respond = [self = shared_from_this(), request, position, kept = KeptAnswer(answer)](
                             Tickets told, uint64_t floor) {
      if (told.empty()) return;  // It was refused.
      Ticket& ticket = told[0];
      const std::vector<int64_t> ids = std::exchange(ticket.wanted_vectors, {});
      const std::optional<std::vector<float>> vectors =
          ticket.found ? ticket.found->VectorsOf(ids) : std::nullopt;
      if (!vectors || ticket.found->position < ticket.request->min_position() ||
          BootClock::now() >= ticket.deadline)
        return StartRequests(self->path_, std::move(told), floor);
      Answer whole = kept.view();
      whole.item_vectors = *vectors;
      Outcomes outcomes(self->path_.intake, self->path_.metrics);
      self->Respond(ticket, self->queries_[request], whole, position, outcomes);
    };
    LookUpItems(path_, pin_, asking, respond);
  }

  // Only a selection goes by attributes, so the requests that have shared its frame start again.
  void GoOnWithoutSelections() {
    std::vector<Ticket> tickets = TakeOpenTickets();
    const absl::Status why = BehindAttributes(pin_.item_position);
    Refuse(path_, tickets,
           [&](const Ticket& ticket) { return HasSelection(*ticket.request) ? why : absl::OkStatus(); });
    StartRequests(path_, std::move(tickets), 0);
  }

  // A retired generation is never a reason for a partial answer.
  void Restart(uint64_t floor) {
    std::vector<Ticket> tickets = TakeOpenTickets();
    path_.metrics.restarts.Increment(static_cast<double>(tickets.size()));
    path_.node.HintFloor(floor);
    StartRequests(path_, std::move(tickets), floor);
  }

  const RequestPath& path_;
  const Pin pin_;
  const GatewayGeneration& generation_;
  std::vector<Ticket> tickets_;  // after Embed, numbered as `queries_`
  const TakeOff take_off_;
  RequestVectors vectors_{generation_};
  Selections selections_{generation_.searcher->schema(), generation_.required_filters};
  std::vector<Query> queries_;
  std::optional<SearchBatch> search_;
  uint64_t position_ = UINT64_MAX;  // of the item log; the lowest of any round
  bool behind_ = false;        // a shard is missing for that, and requests without a selection can have it
  std::vector<Ticket> early_;  // for that, or for their `min_position`; they start again
  std::vector<AwaitingValues> awaiting_values_;  // of the round that is being merged
  int rounds_ = 0;
  Instant planned_;  // the latest round
  Journey journey_;
  std::shared_ptr<const Trail> trail_;
  Instant first_merged_ = take_off_.began;
};

}  // namespace

void Fly(const RequestPath& path, Pin pin, Tickets tickets, const TakeOff& take_off,
         std::shared_ptr<const BatchToken> batch) {
  path.metrics.Time(Step::kGather, take_off.gathering);
  std::make_shared<Flight>(path, std::move(pin), std::move(tickets), take_off)->Start(std::move(batch));
}

}  // namespace genpin
