#include "search/codes/messages.h"

#include "hwy/contrib/sort/vqsort.h"
#include "search/codes/packed_hits.h"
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

size_t UnpackedBytes(const HitsHeader& header) {
  return header.hits * (sizeof(Scored) + (header.chances ? 1 : 0) + (header.values ? sizeof(Valued) : 0));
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

void AppendUnpacked(const HitsHeader& header, std::span<const Hit> hits, std::string& reply) {
  const size_t before = reply.size();
  reply.resize(before + UnpackedBytes(header));
  char* at = &reply[before];
  for (const Hit& hit : hits) Put(at, Scored{hit.id, hit.score});
  for (const Hit& hit : hits.first(header.chances ? hits.size() : 0)) Put(at, hit.chance);
  for (const Hit& hit : hits.first(header.values ? hits.size() : 0))
    Put(at, Valued{static_cast<uint8_t>(hit.has_value), hit.value});
}

void AppendPacked(const HitsHeader& header, std::span<const Hit> hits, std::string& reply) {
  const size_t before = reply.size();
  reply.resize(before + sizeof(uint32_t));
  PackHits(header, hits, reply);
  char* at = &reply[before];
  Put(at, static_cast<uint32_t>(reply.size() - before - sizeof(uint32_t)));
}

void ReadUnpacked(const HitsHeader& header, const char* at, std::span<Hit> hits) {
  const char* chances = at + (header.hits * sizeof(Scored));
  const char* values = chances + (header.chances ? header.hits : 0);
  for (Hit& hit : hits) {
    hit.id = Take<int64_t>(at);
    hit.score = Take<float>(at);
    if (header.chances) hit.chance = Take<ChanceCode>(chances);
    if (!header.values) continue;
    hit.has_value = Take<uint8_t>(values) != 0;
    hit.value = Take<int64_t>(values);
  }
}

// What a reply has for one query.
struct QueryReply {
  HitsHeader header;
  std::string_view hits;
  uint32_t passed_over = 0;
};

// Moves it from the front of `reply`. False if it is malformed.
bool TakeQueryReply(std::string_view& reply, QueryReply& own) {
  uint32_t packed_bytes = 0;
  if (!Consume(reply, &own.header) || (own.header.packed && !Consume(reply, &packed_bytes))) return false;
  const size_t bytes = own.header.packed ? packed_bytes : UnpackedBytes(own.header);
  if (reply.size() < bytes) return false;
  own.hits = reply.substr(0, bytes);
  reply.remove_prefix(bytes);
  return (!own.header.packed || MayUnpack(own.header, own.hits)) &&
         (!own.header.passed_over || Consume(reply, &own.passed_over));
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

void AppendHits(std::string& reply, std::span<const Hit> hits, const Extent& extent, HitsForm form) {
  const HitsHeader header{
      .threshold = extent.threshold,
      .hits = static_cast<uint32_t>(hits.size()),
      .packed = form == HitsForm::kPacked && hits.size() >= kLeastPackedHits,
      .chances = std::ranges::any_of(hits, [](const Hit& hit) { return hit.chance != kNoChance; }),
      .values = std::ranges::any_of(hits, &Hit::has_value),
      .passed_over = extent.passed_over > 0};
  Append(reply, &header);
  header.packed ? AppendPacked(header, hits, reply) : AppendUnpacked(header, hits, reply);
  const auto passed_over = static_cast<uint32_t>(std::min<uint64_t>(extent.passed_over, UINT32_MAX));
  if (header.passed_over) Append(reply, &passed_over);
}

Extent ConsumeHits(std::string_view& reply, std::vector<Hit>& hits) {
  QueryReply own;
  TakeQueryReply(reply, own);
  hits.resize(hits.size() + own.header.hits);
  const std::span added = std::span(hits).last(own.header.hits);
  own.header.packed ? UnpackHits(own.header, own.hits, added)
                    : ReadUnpacked(own.header, own.hits.begin(), added);
  return {own.header.threshold, own.passed_over};
}

std::optional<std::string_view> TakeReply(std::string_view& reply, size_t queries) {
  const std::string_view whole = reply;
  for (QueryReply own; queries > 0; --queries) {
    if (!TakeQueryReply(reply, own)) return std::nullopt;
  }
  return whole.substr(0, whole.size() - reply.size());
}

bool WellFormed(std::string_view reply, size_t queries) { return TakeReply(reply, queries) && reply.empty(); }

}  // namespace genpin
