#include "roles/gateway/request/item_look_up.h"

#include <algorithm>
#include <limits>

#include "absl/container/flat_hash_set.h"
#include "io/sections/position.h"
#include "roles/gateway/generation.h"
#include "roles/gateway/request/outcomes.h"
#include "roles/gateway/request/request_vectors.h"
#include "roles/gateway/request/selections.h"
#include "search/lookup/item_values.h"

namespace genpin {
namespace {

bool NeedsAttributes(const Ticket& ticket) {
  return ticket.request->has_explain_item_id() && HasSelection(*ticket.request);
}

// Their values come with the items, so this is only for their texts.
ValuesWanted ValuesToExplain(const Pin& pin, const Tickets& tickets) {
  ValuesWanted wanted;
  for (uint64_t bit = 1; const pb::Attribute& attribute : GatewayGeneration::Of(pin).searcher->schema()) {
    if (attribute.type() == pb::Attribute::STRING) wanted.attributes |= bit;
    bit <<= 1U;
  }
  for (const Ticket& ticket : tickets) {
    if (NeedsAttributes(ticket)) wanted.ids.push_back(ticket.request->explain_item_id());
  }
  return wanted;
}

Texts TextsIn(const RoundResult& result, const ValuesWanted& wanted) {
  TextsBuilder texts;
  for (const RoundResult::Answered& answer : result.answers) {
    for (QueryEntry entry : answer.sections.Entries(SectionId::kValues)) {
      if (const auto found = FoundValues::Consume(entry.bytes, wanted)) texts.Add(found->texts);
    }
  }
  return texts.Build();
}

bool NeedsLookUp(const Ticket& ticket, const Pin& pin) {
  const v1::CandidatesRequest& request = *ticket.request;
  if (!LikesItems(request) && !request.has_explain_item_id() && ticket.wanted_vectors.empty()) return false;
  return ticket.found == nullptr || ticket.found->generation != pin.generation->key.id ||
         ticket.found->position < request.min_position();
}

// It has one query that no item reaches. So it is routed, hedged and checked as any scan is, though only a
// replica of 0.7.0 scans for it.
Round RoundFor(const Pin& pin, const Tickets& tickets) {
  absl::flat_hash_set<int64_t> ids;
  bool needs_attributes = false;
  for (const Ticket& ticket : tickets) {
    const v1::CandidatesRequest& request = *ticket.request;
    ids.insert(request.like_item_ids().begin(), request.like_item_ids().end());
    for (const v1::Source& source : request.sources())
      ids.insert(source.like_item_ids().begin(), source.like_item_ids().end());
    ids.insert(ticket.wanted_vectors.begin(), ticket.wanted_vectors.end());
    if (request.has_explain_item_id()) ids.insert(request.explain_item_id());
    needs_attributes |= NeedsAttributes(ticket);
  }
  std::string bytes;
  for (const int64_t id : ids) Append(bytes, &id);
  SectionsBuilder sections;
  sections.AddEntry(SectionId::kLookUp, {0, bytes});
  if (needs_attributes) {
    bytes.clear();
    ValuesToExplain(pin, tickets).AppendTo(bytes);
    sections.AddEntry(SectionId::kValuesIfKnown, {0, bytes});
  }

  Round round = RoundToLookUp(pin, std::move(sections).Build(), needs_attributes ? pin.item_position : 0);
  const ShardGuide& guide = GatewayGeneration::Of(pin).searcher->shard_guide();
  round.skipped = guide.ShardsWithout(std::vector(ids.begin(), ids.end()), round.shards);
  const auto [earliest, latest] = std::ranges::minmax_element(tickets, {}, &Ticket::deadline);
  round.give_up = GiveUpTime(round.planned, earliest->deadline);
  round.deadline = latest->deadline;
  return round;
}

FoundItems Read(const Pin& pin, const Tickets& tickets, const RoundResult& result) {
  const Searcher& searcher = *GatewayGeneration::Of(pin).searcher;
  const CatalogShape shape{searcher.dim(), static_cast<size_t>(searcher.schema().size()), searcher.shards()};
  FoundItems found{pin.generation->key.id, result.answers.empty() ? UINT64_MAX : PositionOf(result),
                   result.missing};
  found.texts = TextsIn(result, ValuesToExplain(pin, tickets));
  std::vector<FoundItem> items;
  for (const RoundResult::Answered& answer : result.answers) {
    for (const QueryEntry& entry : answer.sections.Entries(SectionId::kFoundItems)) {
      if (!ReadFoundItems(entry.bytes, shape, items))
        std::ranges::copy(answer.shards, std::back_inserter(found.missing_shards));
    }
  }
  for (FoundItem& item : items) {
    const int64_t id = item.id;
    found.items.emplace(id, std::move(item));
  }
  return found;
}

// Those that go by attributes. The tickets that are left have merely shared their frame, and can ask again.
void RefuseExplanations(const RequestPath& path, Tickets& tickets, const absl::Status& why) {
  Outcomes outcomes(path.intake, path.metrics);
  for (Ticket& ticket : tickets) {
    if (NeedsAttributes(ticket)) outcomes.Refuse(ticket, why);
  }
  std::erase_if(tickets, [](const Ticket& ticket) { return ticket.call == nullptr; });
}

}  // namespace

Round RoundToLookUp(const Pin& pin, Sections sections, uint64_t position) {
  Round round = GatewayGeneration::EmptyRound(pin);
  const QueryHeader header{.threshold = std::numeric_limits<float>::max(),
                           .limit = 1,
                           .caution = GatewayGeneration::Of(pin).searcher->first_caution()};
  const std::span any_direction = GatewayGeneration::Of(pin).searcher->sample().tie_breaker();
  Append(round.request, &header);
  Append(round.request, any_direction.data(), any_direction.size());
  round.queries = 1;
  round.sections = WithPosition(std::move(sections), SectionId::kLeastPosition, position);
  return round;
}

const FoundItem* FoundItems::Find(int64_t id) const {
  const auto item = items.find(id);
  return item == items.end() ? nullptr : &item->second;
}

std::optional<std::vector<float>> FoundItems::VectorsOf(std::span<const int64_t> ids) const {
  std::vector<float> vectors;
  for (const int64_t id : ids) {
    const FoundItem* const item = Find(id);
    if (item == nullptr) return std::nullopt;
    vectors.insert(vectors.end(), item->vector.begin(), item->vector.end());
  }
  return vectors;
}

void LookUpItems(const RequestPath& path, const Pin& pin, Tickets& tickets, Resume resume) {
  Tickets asking;
  for (Ticket& ticket : tickets) {
    if (NeedsLookUp(ticket, pin)) asking.push_back(std::move(ticket));
  }
  if (asking.empty()) return;
  std::erase_if(tickets, [](const Ticket& ticket) { return ticket.call == nullptr; });

  Round round = RoundFor(pin, asking);
  round.priority = path.priority;
  round.done = [&path, pin, asking = std::move(asking), skipped = round.skipped,
                resume = std::move(resume)](RoundResult result) mutable {
    // They hold none of the items.
    std::erase_if(result.missing, [&](uint32_t shard) { return std::ranges::binary_search(skipped, shard); });
    path.workers.PostShort(path.priority, [&path, pin, asking = std::move(asking), resume = std::move(resume),
                                           result = std::move(result)]() mutable {
      if (result.end == RoundResult::End::kOverdue) return Shed(path, std::move(asking));
      if (result.end == RoundResult::End::kRetired) {
        path.node.HintFloor(result.floor);
      } else if (result.end == RoundResult::End::kBehind) {
        RefuseExplanations(path, asking, BehindAttributes(pin.item_position));
      } else {
        const auto found = std::make_shared<const FoundItems>(Read(pin, asking, result));
        if (!result.answers.empty()) path.seen->Note(found->position, BootClock::now());
        for (Ticket& ticket : asking) {
          if (!result.behind || NeedsAttributes(ticket)) ticket.found = found;
        }
      }
      resume(std::move(asking), result.floor);
    });
  };
  path.scatter.Submit(std::move(round));
}

}  // namespace genpin
