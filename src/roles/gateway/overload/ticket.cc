#include "roles/gateway/overload/ticket.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/request_limits.h"
#include "search/codes/bars.h"
#include "search/filter/from_request.h"

namespace genpin {
namespace {

using std::chrono::milliseconds;

size_t SizeOf(const v1::CandidatesRequest& request, size_t dim) {
  size_t values = request.item_ids_size() + request.exclude_item_ids_size();
  for (const auto& [name, feature] : request.features()) {
    values += 1 + feature.ints_size() + std::max(feature.floats_size(), feature.doubles_size());
    for (const std::string& text : feature.strings()) values += 1 + (text.size() / sizeof(int64_t));
  }
  constexpr size_t kTypical = 256;
  // Each replica reads a filter's lists, and a string is hashed first.
  const auto add_filter = [&](const auto& asked) {
    values += asked.boosts_size() * kTypical / 2;
    ForEachConditionOf(asked, [&](const v1::Condition& condition) {
      values += (kTypical / 8) + ((condition.any_of_ints_size() + condition.none_of_ints_size()) / 4);
      for (const auto* texts : {&condition.any_of(), &condition.none_of()}) {
        for (const std::string& text : *texts) values += 1 + (text.size() / 64);
      }
    });
  };
  add_filter(request);
  // The search looks past the items that are capped or seen.
  values += (request.has_cap() ? kTypical : 0) + (request.exclude_bloom().size() / 48);
  // Each further vector is most of a search. A caller sends as many for each training run.
  size_t vectors = std::max(1, request.like_item_ids_size());
  if (const auto& own = request.query_vectors(); !own.empty())
    vectors = std::ranges::count(own, own[0].training_run(), &v1::Vector::training_run);
  values += (std::min(vectors, kMaxRequestVectors) - 1) * kTypical * 3 / 4;
  // Each source is a search with the request's filter and cap.
  size_t source_items = 0;
  for (const v1::Source& source : request.sources() | std::views::take(kMaxRequestSources)) {
    const size_t own = source.like_item_ids().empty() ? vectors : source.like_item_ids_size();
    add_filter(source);
    source_items += std::min(source.count(), 2000U);
    if (&source == &request.sources(0) && source.like_item_ids().empty()) continue;  // It is counted above.
    add_filter(request);
    values += (request.has_cap() ? kTypical : 0) + (std::min(own, kMaxRequestVectors) * kTypical * 3 / 4);
  }
  values += source_items;
  constexpr size_t kReturnedForOne = 64;
  // Replicas send a vector with each hit, and no search is for fewer than kLeastAnswer.
  if (request.return_item_vectors())
    values += std::clamp<size_t>(request.count() + source_items, kLeastAnswer, 2000) * dim / kReturnedForOne;
  // Each value is looked up, and becomes a message of its own.
  constexpr size_t kValuesForOne = 4;
  values += std::min<size_t>(request.return_attributes_size(), kMostAttributes) *
            std::clamp<size_t>(request.count() + source_items, kLeastAnswer, 2000) / kValuesForOne;
  if (request.return_user_vector()) values += std::min(vectors, kMaxRequestVectors) * dim / kReturnedForOne;
  if (request.has_explain_item_id()) values += 8 * kTypical * std::min(vectors, kMaxRequestVectors);
  return 1 + values / kTypical + std::min<size_t>(request.count(), 2048) / kTypical;
}

Instant DeadlineOf(const v1::CandidatesRequest& request, const Call& call, Duration life) {
  if (request.timeout_ms() != 0) life = std::min<Duration>(life, milliseconds(request.timeout_ms()));
  return std::min(call.deadline, call.arrived - call.doubt + life);
}

uint8_t KindOf(const v1::CandidatesRequest& request, size_t size) {
  constexpr size_t kLarge = 4;
  return (size >= kLarge ? 1 : 0) + (request.filter().empty() ? 0 : 2) + (request.has_cap() ? 4 : 0) +
         (request.exclude_bloom().empty() ? 0 : 8);
}

}  // namespace

Ticket::Ticket(std::shared_ptr<Call> its_call, const v1::CandidatesRequest* its_request, Duration life,
               size_t dim)
    : call(std::move(its_call)),
      request(its_request),
      deadline(DeadlineOf(*request, *call, life)),
      size(SizeOf(*request, dim)),
      kind(KindOf(*request, size)) {}

}  // namespace genpin
