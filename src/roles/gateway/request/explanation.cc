#include "roles/gateway/request/explanation.h"

#include <algorithm>
#include <format>
#include <ranges>

#include "absl/strings/escaping.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "base/text.h"
#include "search/filter/unreadable.h"

namespace genpin {
namespace {

std::string Shown(Value value, const pb::Attribute& attribute, const Texts& texts) {
  constexpr size_t kLongestText = 100;
  if (attribute.type() == pb::Attribute::INT64) return absl::StrCat(value);
  if (attribute.type() == pb::Attribute::FLOAT) return std::format("{}", FloatOf(value));
  const std::optional<std::string_view> text = texts.Find(value);
  if (!text) return "a string of which only a hash is known";
  return absl::StrCat("\"", absl::Utf8SafeCEscape(ValidUtf8(text->substr(0, kLongestText))),
                      text->size() > kLongestText ? "\"..." : "\"");
}

std::string Shown(std::span<const Value> values, const pb::Attribute& attribute, const Texts& texts) {
  constexpr size_t kMostMembers = 20;
  if (IsUnreadable(values)) return "a value that this generation's type cannot hold";
  if (values.empty()) return "no value";
  if (!attribute.list()) return Shown(values[0], attribute, texts);
  const auto append = [&](std::string* out, Value value) { out->append(Shown(value, attribute, texts)); };
  return absl::StrCat("[", absl::StrJoin(values.first(std::min(values.size(), kMostMembers)), ", ", append),
                      values.size() > kMostMembers ? ", ...]" : "]");
}

using v1::Explanation;

class Explainer {
 public:
  // `searched` may be one source's part, and `earlier` are then the items of those before it.
  Explainer(const v1::CandidatesRequest& request, const Searched& searched, std::span<const Hit> earlier = {})
      : request_(request),
        searched_(searched),
        query_(searched.query),
        answer_(searched.answer),
        earlier_(earlier) {}

  Explanation Of(const FoundItem* item, std::span<const uint32_t> unasked) && {
    if (item != nullptr) Describe(*item);
    const auto place = std::ranges::find(answer_.item_ids, request_.explain_item_id());
    if (place != answer_.item_ids.end()) {
      const size_t ahead = place - answer_.item_ids.begin();
      it_.set_score(answer_.scores[ahead]);
      SetRank(ahead);
      Say(Explanation::RETURNED, "It is in the answer.");
      return std::move(it_);
    }
    if (item == nullptr && unasked.empty())
      Say(Explanation::UNKNOWN,
          "It is not in this generation's index, and was not added to its training run.");
    CheckId(request_.explain_item_id());
    if (item != nullptr) {
      CheckEligibility(*item);
      if (it_.reason() == Explanation::REASON_UNSPECIFIED) Rank(*item);
    } else if (!unasked.empty()) {
      Say(Explanation::MISSING_SHARD, "No shard that answered has it, so it may be on a missing one: %s.",
          absl::StrJoin(unasked, ", "));
    }
    return std::move(it_);
  }

 private:
  // The first reason stands, and the message tells of all.
  template <typename... Args>
  void Say(Explanation::Reason reason, const absl::FormatSpec<Args...>& format, const Args&... args) {
    if (it_.message().empty()) it_.set_reason(reason);
    absl::StrAppend(it_.mutable_message(), it_.message().empty() ? "" : " ",
                    absl::StrFormat(format, args...));
  }

  void Describe(const FoundItem& item) {
    it_.set_shard(item.shard);
    const size_t dim = item.vector.size();
    for (size_t i = 0; i < query_.vector.size() / dim; ++i) {
      const float score = Score(&query_.vector[i * dim], item.vector.data(), dim);
      if (i > 0 && score <= it_.score()) continue;
      it_.set_score(score);
      if (query_.vector.size() > dim) it_.set_vector_index(i);
    }
    if (boosts().empty()) return;
    const double boost = BoostOf(boosts(), item);
    it_.set_boost(static_cast<float>(boost));
    it_.set_score(BoostedScore(it_.score(), 1, boost));
  }

  void CheckId(int64_t id) {
    if (searched_.taken_down != nullptr && searched_.taken_down->contains(id))
      Say(Explanation::TAKEN_DOWN, "It is taken down.");
    if (std::ranges::count(request_.exclude_item_ids(), id) > 0)
      Say(Explanation::EXCLUDED, "It is in the request's exclude_item_ids.");
    if (std::ranges::count(request_.like_item_ids(), id) > 0)
      Say(Explanation::EXCLUDED, "It is one of the request's like_item_ids.");
    for (int place = 0; place < request_.sources_size(); ++place) {
      if (std::ranges::count(request_.sources(place).like_item_ids(), id) > 0)
        Say(Explanation::EXCLUDED, "It is one of sources[%d].like_item_ids.", place);
    }
    if (query_.selection != nullptr && query_.selection->seen.contains(id))
      Say(Explanation::EXCLUDED, "It is in the request's exclude_bloom, perhaps as a false positive.");
  }

  // Of each branch it names the first condition that fails.
  // NOLINTNEXTLINE(misc-no-recursion): branches are at most kMostNesting deep.
  std::string DescribeFailure(const Condition& failed, ItemValues values_of) const {
    if (failed.either.empty()) return OnValue(failed.attribute, values_of(failed.attribute));
    std::string text = "in every branch (";
    for (size_t i = 0; i < failed.either.size(); ++i) {
      const auto holds = [&](const Condition& inner) { return Admits({&inner, 1}, values_of); };
      const Condition& first = *std::ranges::find_if_not(failed.either[i], holds);
      absl::StrAppendFormat(&text, "%seither[%d] %s", i == 0 ? "" : "; ", i,
                            DescribeFailure(first, values_of));
    }
    return text + ")";
  }

  void CheckEligibility(const FoundItem& item) {
    const auto values_of = [&](uint32_t attribute) { return std::span<const Value>(item.values[attribute]); };
    for (size_t i = 0; query_.selection != nullptr && i < query_.selection->filter.size(); ++i) {
      const Condition& condition = query_.selection->filter[i];
      if (Admits({&condition, 1}, values_of)) continue;
      it_.add_failed_conditions(i);
      const size_t shared = request_.filter_size();
      Say(Explanation::FILTERED_OUT, "It fails %sfilter[%d], %s.", i < shared ? "" : "the source's ",
          i < shared ? i : i - shared, DescribeFailure(condition, values_of));
    }
    if (const std::optional<Cap> cap = query_.selection == nullptr ? std::nullopt : query_.selection->cap;
        cap && IsUnreadable(item.values[cap->attribute])) {
      Say(Explanation::CAPPED, "The cap is %s.", OnValue(cap->attribute, kUnreadable));
    }
    for (const Boost& boost : boosts()) {
      if (boost.attribute && IsUnreadable(item.values[*boost.attribute]))
        Say(Explanation::FILTERED_OUT, "It has no score, since a boost is %s.",
            OnValue(*boost.attribute, kUnreadable));
    }
    if (std::ranges::binary_search(answer_.missing_shards, item.shard))
      Say(Explanation::MISSING_SHARD, "Its shard, %d, is missing from the answer.", item.shard);
  }

  // Of an item that is eligible, and not in the answer.
  void Rank(const FoundItem& item) {
    constexpr float kTie = 1e-5F;
    const float margin = kTie * std::abs(it_.score());
    const float tie = it_.score() - margin;
    const size_t ahead = std::ranges::count_if(answer_.scores, [&](float score) { return score >= tie; });
    const std::span behind = answer_.hits.subspan(ahead);
    const size_t earlier = FellowsAmong(earlier_, item);
    const size_t capped = earlier + FellowsAmong(answer_.hits.first(ahead), item);
    if (answer_.hits.size() == query_.count && std::ranges::all_of(behind, &Hit::reserved)) {
      Say(Explanation::OUTSCORED, "The answer has %d items that score as high or higher%s.", ahead,
          behind.empty() ? "" : ", and min_per_vector took its other places");
    } else if (capped > 0 && capped >= request_.cap().most()) {
      Say(Explanation::CAPPED, "The answer already has %d %s ones with its value of \"%s\".", capped,
          earlier > 0 ? "earlier or better" : "better", request_.cap().attribute());
    } else {
      Say(Explanation::MISSED,
          "It belongs in the answer. The search missed it, as the promised recall allows, or it has only "
          "just "
          "been added or changed.");
    }
    SetRank(std::ranges::count_if(answer_.scores, [&](float score) { return score > it_.score() + margin; }));
  }

  // Those that have the item's value of the capped attribute.
  size_t FellowsAmong(std::span<const Hit> hits, const FoundItem& item) const {
    const std::optional<Cap> cap = query_.selection == nullptr ? std::nullopt : query_.selection->cap;
    if (!cap) return 0;
    return std::ranges::count_if(hits, [&own = item.values[cap->attribute]](const Hit& hit) {
      return hit.has_value && !own.empty() && hit.value == own[0];
    });
  }

  void SetRank(uint64_t ahead_in_answer) {
    const ItemsAhead& ahead = searched_.ahead;
    it_.set_rank(std::max(ahead.count, ahead_in_answer) + 1);
    it_.set_rank_is(ahead.other_items ? Explanation::ABOUT : Explanation::COUNTED);
    if (!ahead.whole) it_.set_rank_is(Explanation::BEYOND);
  }

  std::string OnValue(uint32_t number, std::span<const Value> values) const {
    const pb::Attribute& attribute = searched_.searcher.schema()[static_cast<int>(number)];
    return absl::StrFormat("on \"%s\", for which it has %s", attribute.name(),
                           Shown(values, attribute, searched_.texts));
  }

  std::span<const Boost> boosts() const {
    return query_.selection == nullptr ? std::span<const Boost>() : query_.selection->boosts;
  }

  const v1::CandidatesRequest& request_;
  const Searched& searched_;
  const Query& query_;
  const Answer& answer_;
  std::span<const Hit> earlier_;
  Explanation it_;
};

Explanation ExplainInSource(const v1::CandidatesRequest& request, const Searched& searched,
                            const Source& source, const FoundItem* item, std::span<const uint32_t> unasked) {
  const Query query = QueryOf(searched.query, source);
  const Answer part = PartOf(searched.answer, source);
  const std::span earlier(searched.answer.hits.begin(), part.hits.begin());
  Explanation it =
      Explainer(request,
                {searched.searcher, searched.taken_down, query, part, searched.ahead, searched.texts},
                earlier)
          .Of(item, unasked);
  it.set_source_index(source.number);
  if (it.has_vector_index() || (it.has_score() && request.sources(source.number).like_item_ids_size() > 1))
    it.set_vector_index(source.vector_numbers[it.vector_index()]);
  return it;
}

// How near an item came to being taken.
int NearnessOf(const Explanation& it) {
  if (it.reason() == Explanation::MISSED) return 2;
  return it.rank() > 0 || it.reason() == Explanation::MISSING_SHARD ? 1 : 0;
}

// Tells of the source that took the item, or else of the first that came nearest to it.
Explanation ExplainInSources(const v1::CandidatesRequest& request, const Searched& searched,
                             const FoundItem* item, std::span<const uint32_t> unasked) {
  if (searched.query.sources.front().count == 0) {
    Explanation none;
    none.set_reason(Explanation::NO_VECTOR);
    none.set_message("No source has a vector, since this generation knows none of their like_item_ids.");
    return none;
  }
  std::vector<Explanation> all;
  for (const Source& source : searched.query.sources) {
    all.push_back(ExplainInSource(request, searched, source, item, unasked));
    if (all.back().reason() == Explanation::RETURNED) return all.back();
  }
  Explanation nearest = std::ranges::max(all, {}, NearnessOf);
  if (std::ranges::count(all, nearest.message(), &Explanation::message) == std::ssize(all)) return nearest;
  nearest.set_message(absl::StrJoin(all, " ", [](std::string* out, const Explanation& it) {
    absl::StrAppend(out, "In source ", it.source_index(), ": ", it.message());
  }));
  return nearest;
}

}  // namespace

Explanation Explain(const v1::CandidatesRequest& request, const Searched& searched, const FoundItem* item,
                    std::span<const uint32_t> unasked) {
  if (!searched.query.sources.empty()) return ExplainInSources(request, searched, item, unasked);
  return Explainer(request, searched).Of(item, unasked);
}

}  // namespace genpin
