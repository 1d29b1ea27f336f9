#include "search/codes/messages.h"

#include "hwy/contrib/sort/vqsort.h"
#include "search/math/ranking.h"

namespace genpin {
namespace {

#pragma pack(push, 1)
struct Scored {
  int64_t id;
  float score;
};
struct Valued {
  uint8_t has_value;
  int64_t value;
};
#pragma pack(pop)

size_t BytesAfter(const HitsHeader& header) {
  const size_t each = sizeof(Scored) + (header.chances ? 1 : 0) + (header.values ? sizeof(Valued) : 0);
  return (header.hits * each) + (header.passed_over ? sizeof(uint32_t) : 0);
}

template <class T>
void Put(char*& at, const T& value) {
  std::memcpy(at, &value, sizeof value);
  at += sizeof value;
}

template <class T>
T Take(const char*& at) {
  T value;
  std::memcpy(&value, at, sizeof value);
  at += sizeof value;
  return value;
}

}  // namespace

void KeepBest(std::vector<Hit>& hits, size_t count) {
  thread_local Ranking ranking;
  thread_local std::vector<Hit> all;
  all = hits;
  const std::span order = ranking.Of(all, &Hit::score, &Hit::id);
  hits.resize(std::min(count, all.size()));
  for (size_t i = 0; i < hits.size(); ++i) hits[i] = all[order[i]];
}

Hit DropWorst(std::vector<Hit>& hits, size_t count) {
  thread_local std::vector<float> scores;
  thread_local std::vector<int64_t> tied;
  scores.resize(hits.size());
  std::ranges::transform(hits, scores.begin(), &Hit::score);
  hwy::VQSelect(scores.data(), scores.size(), count - 1, hwy::SortDescending());
  const float least = scores[count - 1];
  tied.resize(hits.size());
  size_t ties = 0;
  size_t room = count;  // for those
  for (const Hit& hit : hits) {
    tied[ties] = hit.id;
    ties += hit.score == least ? 1 : 0;
    room -= hit.score > least ? 1 : 0;
  }
  hwy::VQSelect(tied.data(), ties, room - 1, hwy::SortAscending());
  const int64_t last = tied[room - 1];
  size_t kept = 0;
  for (const Hit hit : hits) {
    hits[kept] = hit;
    kept += static_cast<size_t>(hit.score > least) |
            (static_cast<size_t>(hit.score == least) & static_cast<size_t>(hit.id <= last));
  }
  hits.resize(kept);
  return {last, least};
}

void AppendHits(std::string& reply, std::span<const Hit> hits, const Extent& extent) {
  const HitsHeader header{
      .threshold = extent.threshold,
      .hits = static_cast<uint32_t>(hits.size()),
      .chances = std::ranges::any_of(hits, [](const Hit& hit) { return hit.chance != kNoChance; }),
      .values = std::ranges::any_of(hits, &Hit::has_value),
      .passed_over = extent.passed_over > 0};
  const size_t before = reply.size();
  reply.resize(before + sizeof header + BytesAfter(header));
  char* at = &reply[before];
  Put(at, header);
  for (const Hit& hit : hits) Put(at, Scored{hit.id, hit.score});
  for (const Hit& hit : hits.first(header.chances ? hits.size() : 0)) Put(at, hit.chance);
  for (const Hit& hit : hits.first(header.values ? hits.size() : 0))
    Put(at, Valued{static_cast<uint8_t>(hit.has_value), hit.value});
  if (header.passed_over) Put(at, static_cast<uint32_t>(std::min<uint64_t>(extent.passed_over, UINT32_MAX)));
}

Extent ConsumeHits(std::string_view& reply, std::vector<Hit>& hits) {
  const char* at = reply.begin();
  const auto header = Take<HitsHeader>(at);
  reply.remove_prefix(sizeof header + BytesAfter(header));
  const char* chances = at + (header.hits * sizeof(Scored));
  const char* values = chances + (header.chances ? header.hits : 0);
  hits.resize(hits.size() + header.hits);
  for (Hit& hit : std::span(hits).last(header.hits)) {
    hit.id = Take<int64_t>(at);
    hit.score = Take<float>(at);
    if (header.chances) hit.chance = Take<ChanceCode>(chances);
    if (!header.values) continue;
    hit.has_value = Take<uint8_t>(values) != 0;
    hit.value = Take<int64_t>(values);
  }
  return {header.threshold, header.passed_over ? Take<uint32_t>(values) : 0};
}

std::optional<std::string_view> TakeReply(std::string_view& reply, size_t queries) {
  const std::string_view whole = reply;
  for (HitsHeader header; queries > 0; --queries) {
    if (!Consume(reply, &header) || reply.size() < BytesAfter(header)) return std::nullopt;
    reply.remove_prefix(BytesAfter(header));
  }
  return whole.substr(0, whole.size() - reply.size());
}

bool WellFormed(std::string_view reply, size_t queries) { return TakeReply(reply, queries) && reply.empty(); }

}  // namespace genpin
