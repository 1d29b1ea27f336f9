#include "search/plan/page.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace genpin {

Query QueryOf(const Query& whole, const Source& source) {
  return {.vector = source.vector,
          .count = source.count,
          .excluded = whole.excluded,
          .selection = source.selection,
          .from_tower = false};
}

Page::Page(const Query& query, MakeSearch make_search) {
  parts_.reserve(query.sources.size());
  for (uint32_t before = 0; const Source& source : query.sources) {
    Query own = QueryOf(query, source);
    if (before > 0) own.earlier = {&earlier_, before};
    parts_.push_back({&source, make_search(own)});
    before += source.count;
  }
}

void Page::Plan(absl::FunctionRef<void(QuerySearch&)> plan) {
  planned_vectors_ = 0;
  for (size_t i = 0; Part& part : parts_) {
    part.planned = i++ >= settled_ && !part.replies;
    if (!part.planned) {
      part.search.SitOut();
      continue;
    }
    plan(part.search);
    planned_vectors_ += part.search.directions().sent().size();
    if (i == parts_.size()) break;
    // A short source is planned as a longer one, and takes only the beginning of that.
    const std::span finds = part.search.finds();
    earlier_.Expect(
        finds.first(finds.size() * std::min<size_t>(part.source->count, kLeastAnswer) / kLeastAnswer));
  }
  earlier_.ExpectNothing();
}

std::optional<ScanPrice> Page::Price() const {
  std::optional<ScanPrice> sum;
  for (const Part& part : parts_) {
    const std::optional<ScanPrice> own = part.planned ? part.search.Price() : std::nullopt;
    if (own) sum = {sum.value_or(ScanPrice()).seconds + own->seconds, own->plain_seconds};
  }
  return sum;
}

std::optional<Setback> Page::Settle(std::span<std::string_view> replies, uint32_t shards,
                                    std::span<const uint32_t> missing) {
  if (!std::ranges::equal(missing, missing_)) ForgetWhatWasFound();
  missing_.assign(missing.begin(), missing.end());
  for (Part& part : parts_) {
    if (!part.planned) continue;
    part.replies.emplace();
    for (std::string_view& reply : replies)
      part.replies->push_back(TakeReply(reply, part.search.directions().sent().size()).value_or(""));
  }

  thread_local std::vector<Hit> hits;
  std::optional<Setback> setback;
  while (!settled() && parts_[settled_].replies) {
    Part& part = parts_[settled_];
    std::vector<std::string_view> own = *std::exchange(part.replies, {});
    setback = part.search.Settle(own, shards - missing.size(), hits);
    if (!setback) Take(part, hits);
  }
  for (Part& part : parts_) {
    if (part.planned && part.replies) KeepReplies(part);
  }
  return setback;
}

void Page::ForgetWhatWasFound() {
  earlier_ = {};
  settled_ = 0;
  hits_.clear();
  ids_.clear();
  scores_.clear();
  source_index_.clear();
  vector_index_.clear();
  for (Part& part : parts_) part.replies.reset();
}

void Page::Take(Part& part, std::span<const Hit> hits) {
  if (++settled_ < parts_.size()) earlier_.Add(hits);
  hits_.insert(hits_.end(), hits.begin(), hits.end());
  source_index_.resize(hits_.size(), part.source->number);
  for (const Hit& hit : hits) {
    ids_.push_back(hit.id);
    scores_.push_back(static_cast<float>(hit.score * part.search.directions().length()));
    vector_index_.push_back(part.source->vector_numbers[hit.vector]);
  }
}

void Page::KeepReplies(Part& part) {
  part.kept.clear();
  for (const std::string_view reply : *part.replies) part.kept += reply;
  for (size_t first = 0; std::string_view& reply : *part.replies) {
    reply = std::string_view(part.kept).substr(first, reply.size());
    first += reply.size();
  }
}

}  // namespace genpin
