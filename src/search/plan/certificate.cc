#include "search/plan/certificate.h"

namespace genpin {

// Above the last item that a bad answer lost, it has at most its length less the fatal number. But under a
// cap, others of a lost item's value can take its place.
Certificate::Certificate(const RoundTerms& terms, uint32_t count, uint32_t cap)
    : terms_(terms),
      count_(count),
      cap_(cap),
      counts_spares_(cap > 0 && terms.exclusions && terms.caution == Caution::kLoose && !terms.ranks_capped),
      fatal_(FatalFor(std::max<uint32_t>(count, kLeastAnswer))),
      tallied_(std::max<uint32_t>(count, kLeastAnswer) - (cap > 0 ? 0 : fatal_)),
      head_(terms.passed_over + fatal_),
      mean_loss_each_(kMostMeanLoss - ChanceOf(terms.worst)) {
  counts_[terms.worst] = fatal_;
}

void Certificate::PassOver(const Hit& hit) {
  if (counts_spares_ && hit.has_value) {
    OfAValue& own = values_[hit.value];
    // The places of a value that earlier sources have taken are further spares.
    const uint32_t earlier = terms_.earlier.WithValue(hit.value);
    // It lies outside such a round's ranking.
    if (++own.passed_over > SpareOfAValue(cap_) + earlier) {
      spares_suffice_ &= own.taken + earlier == cap_;
      return;
    }
  }
  ++head_;
  Tally(hit);
}

void Certificate::PassOverAll(std::span<const Hit> hits, std::span<const uint32_t> places,
                              std::span<const Hit> answer) {
  const auto at = [&](size_t rank) {
    return rank < answer.size() ? answer[rank] : Hit{INT64_MAX, kNoThreshold};
  };
  const auto above = [](const Hit& hit, const Hit& other) {
    return static_cast<uint32_t>(hit.score > other.score) |
           (static_cast<uint32_t>(hit.score == other.score) & static_cast<uint32_t>(hit.id <= other.id));
  };
  const size_t whole = std::max<uint32_t>(count_, kLeastAnswer);
  const Hit last = at(whole - 1);
  const Hit last_tallied = at(std::min<size_t>(tallied_, whole - 1));
  uint64_t head = 0;
  for (const uint32_t place : places) {
    const Hit& hit = hits[place];
    head += above(hit, last);
    counts_[hit.chance] += above(hit, last_tallied);
  }
  head_ += head;
}

bool Certificate::Shallow() const {
  if (terms_.caution == Caution::kExact) return true;
  // Each ranking has a fixed part, or exclusions could choose which one is deep.
  const uint64_t heads = own_heads_ == 0 ? head_ : 2 * std::max(head_, own_heads_);
  if (terms_.on_ladder) return heads <= MostRungHead(count_);
  return heads <= (terms_.caution == Caution::kAnyLook ? terms_.most_head : kMostFirstHead);
}

bool Certificate::Tallies() const {
  if (terms_.caution != Caution::kLoose) return true;
  // All these counts accept the same rounds, so that each answer is the head of the longer ones.
  if (count_ <= kLeastAnswer && !heads_hold_) return false;
  // The chances of what replicas passed over are not known.
  return terms_.passed_over == 0 && own_heads_ == 0 && spares_suffice_ &&
         LossBoundWithin(counts_, fatal_, terms_.groups,
                         terms_.on_ladder ? kRungChance : LooseChanceFor(count_));
}

}  // namespace genpin
