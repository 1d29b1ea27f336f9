#include "roles/gateway/request/ranked_response.h"

#include "io/sections/position.h"
#include "roles/gateway/generation.h"
#include "roles/gateway/request/explanation.h"
#include "roles/gateway/request/item_look_up.h"
#include "roles/gateway/request/outcomes.h"

namespace genpin {
namespace {

template <class T>
std::vector<T> CopyOf(std::span<const T> values) {
  return {values.begin(), values.end()};
}

// With sources, the rank is among the items that are left to the source that the explanation tells of.
CountRequest PlanRank(const Ticket& ticket, const Searched& searched) {
  const FoundItem& item = *ticket.found->Find(ticket.request->explain_item_id());
  const Query& query = searched.query;
  const auto plan = [&](const Query& own) {
    return PlanCount(searched.searcher, own, item.id, item.vector,
                     own.selection == nullptr ? 0 : BoostOf(own.selection->boosts, item));
  };
  if (query.sources.empty()) return plan(query);
  const uint32_t number = Explain(*ticket.request, searched, &item, {}).source_index();
  Query own = QueryOf(query, *std::ranges::find(query.sources, number, &Source::number));
  std::vector<int64_t> excluded = CopyOf(query.excluded);
  for (size_t i = 0; i < searched.answer.item_ids.size() && searched.answer.source_index[i] < number; ++i)
    excluded.push_back(searched.answer.item_ids[i]);
  own.excluded = excluded;
  return plan(own);
}

Round RoundFor(const Ticket& ticket, const Pin& pin, const Query& query, const Answer& answer,
               uint64_t position) {
  CountRequest count =
      PlanRank(ticket, {*GatewayGeneration::Of(pin).searcher, pin.taken_down, query, answer});
  Round round = GatewayGeneration::EmptyRound(pin);
  round.request = std::move(count.bytes);
  round.queries = count.queries;
  round.sections = WithPosition(std::move(count.sections), SectionId::kLeastPosition,
                                std::max(position, query.selection == nullptr ? 0 : pin.item_position));
  round.give_up = round.deadline = GiveUpTime(round.planned, ticket.deadline);
  return round;
}

}  // namespace

KeptAnswer::KeptAnswer(const Answer& answer)
    : item_ids_(CopyOf(answer.item_ids)),
      scores_(CopyOf(answer.scores)),
      missing_shards_(CopyOf(answer.missing_shards)),
      vector_index_(CopyOf(answer.vector_index)),
      item_vectors_(CopyOf(answer.item_vectors)),
      hits_(CopyOf(answer.hits)),
      source_index_(CopyOf(answer.source_index)) {}

bool NeedsRank(const Ticket& ticket, const Pin& pin, const Query& query, const Answer& answer) {
  if (!ticket.request->has_explain_item_id()) return false;
  const FoundItem* const item = ticket.found->Find(ticket.request->explain_item_id());
  const Searched searched{*GatewayGeneration::Of(pin).searcher, pin.taken_down, query, answer};
  return item != nullptr && Explain(*ticket.request, searched, item, {}).rank() > 0;
}

void RespondWithRank(const RequestPath& path, Ticket ticket, const Pin& pin,
                     std::shared_ptr<const Query> query, const Answer& answer, uint64_t position) {
  Round round = RoundFor(ticket, pin, *query, answer, position);
  round.priority = path.priority;
  round.skipped = CopyOf(answer.missing_shards);
  const size_t shards = round.shards - round.skipped.size();
  auto respond = [&path, ticket = std::move(ticket), pin, query = std::move(query), kept = KeptAnswer(answer),
                  position](const ItemsAhead& ahead) mutable {
    Outcomes outcomes(path.intake, path.metrics);
    if (const absl::Status late = WhyTooLate(ticket.deadline, BootClock::now()); !late.ok())
      return outcomes.Refuse(ticket, late);
    outcomes.Respond(ticket, pin, *query, kept.view(), position, ahead);
  };
  round.done = [&path, shards, position, respond = std::move(respond)](const RoundResult& result) mutable {
    ItemsAhead ahead = SumCounts(result.Replies(), shards);
    ahead.other_items |= PositionOf(result) < position;
    path.workers.PostShort(path.priority, std::bind_front(std::move(respond), ahead));
  };
  path.scatter.Submit(std::move(round));
}

}  // namespace genpin
