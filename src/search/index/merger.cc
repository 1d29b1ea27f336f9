#include "search/index/merger.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "hwy/contrib/sort/vqsort.h"

namespace genpin {

namespace {

constexpr uint32_t kNoEntry = ~0U;
// After this many rounds a query scans everything, in float32.
constexpr int kLastResort = 3;
// The share of an answer that may be within rounding error of its last place. A fifth of them are missed.
constexpr float kTieLimit = 0.04F;
// The share that may come from the deepest lists. A sixth as many lie beyond them.
constexpr float kEdgeLimit = 0.04F;
constexpr float kDeeper = 0.6F;

// Orders like the score, then by the opposite of `number`.
uint64_t SortKey(float score, uint32_t number) {
  const auto bits = std::bit_cast<uint32_t>(score);
  return uint64_t{bits ^ (static_cast<uint32_t>(static_cast<int32_t>(bits) >> 31) | 0x80000000U)} << 32 |
         ~number;
}

}  // namespace

void Merger::Clear(size_t queries) {
  entries_.clear();
  last_entries_.assign(queries, kNoEntry);
  judged_ = taken_down_ = 0;
}

bool Merger::Add(std::string_view reply) {
  if (reply.size() < sizeof kReplyMark || Load<uint32_t>(reply.data()) != kReplyMark) return false;
  reply.remove_prefix(sizeof kReplyMark);
  const size_t before = entries_.size();
  for (size_t least = 0; reply.size() >= sizeof(HitsHeader);) {
    __builtin_prefetch(reply.data() + 1024);
    __builtin_prefetch(reply.data() + 1088);
    const auto header = Load<HitsHeader>(reply.data());
    const size_t size = sizeof header + size_t{header.hits} * sizeof(Hit);
    if (header.query < least || header.query >= last_entries_.size() || size > reply.size() ||
        !std::isfinite(header.threshold)) {
      break;
    }
    entries_.emplace_back(reply.data(), header.query, last_entries_[header.query]);
    least = header.query + 1;
    reply.remove_prefix(size);
  }
  if (!reply.empty()) entries_.resize(before);
  for (size_t i = before; i < entries_.size(); ++i) last_entries_[entries_[i].query] = i;
  return reply.empty();
}

void Merger::Gather(uint32_t query, float threshold) {
  size_t count = 0;
  for (uint32_t at = last_entries_[query]; at != kNoEntry; at = entries_[at].earlier) {
    const auto header = Load<HitsHeader>(entries_[at].bytes);
    threshold = std::max(threshold, header.threshold);
    if (hits_.size() < count + header.hits) {
      hits_.resize(2 * (count + header.hits));
      keys_.resize(hits_.size());
    }
    const char* hit = entries_[at].bytes + sizeof header;
    for (const size_t end = count + header.hits; count < end; ++count, hit += sizeof(Hit)) {
      hits_[count] = hit;
      keys_[count] = SortKey(Load<Hit>(hit).score, count);
    }
  }
  hit_count_ = count;
  complete_above_ = threshold;
}

// Most of a long list of exclusions is not among the hits, and a bitmap of those says so for less than a set
// would.
bool Merger::NoteExclusions(std::span<const int64_t> ids) {
  if (ids.empty()) return false;
  const int bits = std::bit_width(hit_count_) + 6;
  const auto place = [&](int64_t id) {
    return static_cast<uint64_t>(id) * 0x9e3779b97f4a7c15U >> (64 - bits);
  };
  hit_bits_.assign(size_t{1} << (bits - 6), 0);
  for (const char* hit : std::span(hits_).first(hit_count_)) {
    const uint64_t at = place(Load<Hit>(hit).id);
    hit_bits_[at / 64] |= uint64_t{1} << at % 64;
  }
  excluded_.clear();
  for (const int64_t id : ids) {
    if ((hit_bits_[place(id) / 64] >> place(id) % 64 & 1) != 0) excluded_.insert(id);
  }
  return !excluded_.empty();
}

void Merger::Rank(const Search& search, const IdSet* taken_down) {
  hwy::VQSort(keys_.data(), hit_count_, hwy::SortDescending());
  const bool excluding = NoteExclusions(search.query.excluded);
  const auto hit_at = [&](size_t rank) { return Load<Hit>(hits_[~static_cast<uint32_t>(keys_[rank])]); };
  const size_t enough = search.wanted() + search.wanted() / 16;
  ids_.resize(enough);
  scores_.resize(enough);
  errors_and_tags_.resize(enough);
  if (taken_down != nullptr) {
    for (size_t i = 0; i < std::min(enough, hit_count_); ++i) taken_down->Prefetch(hit_at(i).id);
  }
  size_t ranked = 0;
  size_t rank = 0;
  excluded_hits_ = 0;
  for (; rank < hit_count_ && ranked < enough; ++rank) {
    const Hit hit = hit_at(rank);
    if (taken_down != nullptr && taken_down->contains(hit.id)) {
      ++taken_down_;
    } else if (excluding && excluded_.contains(hit.id)) {
      ++excluded_hits_;
    } else {
      ids_[ranked] = hit.id;
      scores_[ranked] = hit.score;
      errors_and_tags_[ranked++] = hit.error_and_tag;
    }
  }
  ranked_ = ranked;
  judged_ += rank;
}

Shortfall Merger::Judge(uint32_t query, Search& search, const IdSet* taken_down) {
  Gather(query, search.threshold);
  Rank(search, taken_down);
  const size_t wanted = search.wanted();
  Effort& effort = search.effort;
  // Nothing is left to ask for, whatever the replies claim.
  if (search.threshold == kNoThreshold && effort.limit == kMaxLimit && effort.precise)
    return Shortfall::kNone;

  Shortfall shortfall = Shortfall::kNone;
  if (ranked_ >= wanted ? !(scores_[wanted - 1] >= complete_above_) : complete_above_ != kNoThreshold) {
    AskForMore(search);
    shortfall = Shortfall::kTooFew;
  } else if (ranked_ >= wanted) {
    if (!effort.precise && TooManyTies(wanted)) {
      effort.precise = true;
      shortfall = Shortfall::kTooCoarse;
    }
    const auto at_edge = std::ranges::count(std::span(errors_and_tags_).first(wanted), kEdgeTag, Hit::TagOf);
    if (!search.scanned_all && static_cast<float>(at_edge) > kEdgeLimit * static_cast<float>(wanted)) {
      effort.depth += kDeeper;
      shortfall = Shortfall::kTooShallow;
    }
  }
  if (shortfall != Shortfall::kNone && ++search.round >= kLastResort) {
    effort.depth = kEveryList;
    effort.precise = true;
    if (shortfall == Shortfall::kTooFew) effort.items = std::numeric_limits<float>::infinity();
  }
  return shortfall;
}

void Merger::AskForMore(Search& search) const {
  Effort& effort = search.effort;
  if (complete_above_ > search.threshold || search.threshold == kNoThreshold) {
    effort.limit = std::min(kMaxLimit, 4 * effort.limit);
    return;
  }
  const auto found = static_cast<float>(std::ranges::count_if(
      std::span(scores_).first(ranked_), [&](float score) { return score >= complete_above_; }));
  const auto wanted = static_cast<float>(search.wanted());
  effort.items *= std::min(2 * wanted / (found + 1), search.round == 0 ? 16.F : 64.F);
  if (4 * excluded_hits_ > ranked_) {
    effort.items = std::max(effort.items, 2 * (wanted + static_cast<float>(search.query.excluded.size())));
  }
}

bool Merger::TooManyTies(size_t wanted) const {
  const float last = scores_[wanted - 1];
  size_t ties = 0;
  for (size_t i = 0; i < ranked_; ++i)
    ties += std::abs(scores_[i] - last) <= Hit::ErrorOf(errors_and_tags_[i]) ? 1 : 0;
  return static_cast<float>(ties) > kTieLimit * static_cast<float>(wanted);
}

Answer Merger::Write(const Search& search, std::span<const uint32_t> missing) {
  const size_t count = std::min<size_t>(search.query.count, ranked_);
  const std::span scores(scores_.data(), count);
  for (const double length = search.length; float& score : scores) score = static_cast<float>(score * length);
  return {{ids_.data(), count}, scores, missing};
}

}  // namespace genpin
