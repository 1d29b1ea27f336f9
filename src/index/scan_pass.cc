#include "index/scan_pass.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

namespace genpin {
namespace {

constexpr size_t kMaxJobs = 1 << 24;
constexpr size_t kQueriesAtOnce = 32;
// The sieves take turns this often, so that each works while the next one's items come from memory.
constexpr size_t kCandidatesAtOnce = 192;
constexpr size_t kVisitsAhead = 24;
constexpr uint32_t kDropped = ~0U;
constexpr size_t kMostCandidates = kCandidatesAtOnce + kQueriesAtOnce * kMaxListSize;

// float32 rounding, as a share of a score.
constexpr float kFloatError = 2e-7F;

// Rounds down to a sum of products. NaN becomes the lowest.
int32_t Bar(float sum) {
  constexpr float kFarthest = 1e9F;  // beyond any sum, yet safe to add to one
  return static_cast<int32_t>(std::min(kFarthest, std::max(-kFarthest, sum - 1)));
}

}  // namespace

ScanPass::Queue::Queue(size_t most) : storage(3 * (most + Candidates::kSlack)) {
  const size_t third = storage.size() / 3;
  items = {storage.data(), &storage[third], reinterpret_cast<int32_t*>(&storage[2 * third])};
}

ScanPass::ScanPass() : candidates_(kMostCandidates), finalists_(2 * kMostCandidates) {}

ScanStats ScanPass::Run(const ShardFile& shard, std::span<const std::string_view> requests,
                        std::span<std::string> replies) {
  shard_ = &shard;
  width_ = CodeWidth(shard.dim);
  stats_ = {};
  jobs_.clear();
  request_ends_.clear();
  found_.clear();
  probe_count_ = 0;

  for (uint32_t i = 0; i < requests.size(); ++i) {
    replies[i].clear();
    const std::pair before(jobs_.size(), probe_count_);
    if (Parse(requests[i])) {
      Append(replies[i], &kReplyMark);
    } else {
      jobs_.resize(before.first);
      probe_count_ = before.second;
    }
    request_ends_.push_back(jobs_.size());
  }
  stats_.queries = jobs_.size();
  codes_.resize(std::max(codes_.size(), jobs_.size() * width_ / sizeof(Line)));
  for (size_t job = 0, line = 0; job < jobs_.size(); ++job) {
    for (size_t at = 0; at < width_; at += sizeof(Line)) codes_[line++] = Load<Line>(jobs_[job].body + at);
  }

  GroupByList();
  for (size_t i = 0; i < wanted_.size(); ++i) {
    SieveHeads(wanted_[i], shard.HeadsOf(shard.lists[wanted_[std::min(i + 1, wanted_.size() - 1)]]).codes);
  }
  SieveCandidates(true);
  ScoreFinalists(finalists_.items.size);
  Reply(replies);
  return stats_;
}

bool ScanPass::Parse(std::string_view bytes) {
  if (const size_t most = probe_count_ + bytes.size() / sizeof(Probe); probes_.size() < most)
    probes_.resize(most);
  const size_t lists = shard_->lists.size();
  while (!bytes.empty()) {
    if (bytes.size() < sizeof(QueryHeader) || jobs_.size() == kMaxJobs) return false;
    for (size_t ahead = 2048; ahead < 2304; ahead += 64) __builtin_prefetch(bytes.data() + ahead);
    const auto header = Load<QueryHeader>(bytes.data());
    const size_t first = sizeof header + QueryBodyBytes(shard_->dim, header.precise != 0);
    const size_t size = first + size_t{header.probes} * sizeof(Probe);
    if (size > bytes.size() || header.limit == 0 || header.limit > kMaxLimit) return false;
    const auto label = static_cast<uint32_t>(jobs_.size() << 8);
    // Ascending lists cannot repeat, which bounds the work that a request can ask for.
    for (size_t at = first, least = 0; at < size; at += sizeof(Probe)) {
      const auto probe = Load<Probe>(&bytes[at]);
      if (probe.list() < least || probe.list() >= lists) return false;
      least = probe.list() + 1;
      probes_[probe_count_++] = {probe.list(), {label | probe.tag(), probe.base}};
    }
    jobs_.emplace_back(header, bytes.data() + sizeof header);
    bytes.remove_prefix(size);
  }
  return true;
}

void ScanPass::GroupByList() {
  const auto probes = std::span(probes_).first(probe_count_);
  ends_.assign(shard_->lists.size(), 0);
  for (const auto& [list, visit] : probes) ++ends_[list];
  wanted_.clear();
  uint32_t total = 0;
  for (uint32_t list = 0; list < ends_.size(); ++list) {
    if (ends_[list] > 0) wanted_.push_back(list);
    total += std::exchange(ends_[list], total);
  }
  if (visits_.size() < total + kVisitsAhead) visits_.resize(total + kVisitsAhead);
  std::fill_n(&visits_[total], kVisitsAhead, Visit{});
  for (const auto& [list, visit] : probes) visits_[ends_[list]++] = visit;
}

void ScanPass::SieveHeads(uint32_t number, const uint8_t* next) {
  const ListHeader list = shard_->lists[number];
  const float per_head_step = 1 / list.head_scale;
  const float per_row_step = 1 / list.row_scale;
  std::array<HeadQuery, kQueriesAtOnce> queries;  // NOLINT(*-member-init): filled before use
  for (size_t first = number == 0 ? 0 : ends_[number - 1]; first < ends_[number]; first += kQueriesAtOnce) {
    const size_t count = std::min<size_t>(kQueriesAtOnce, ends_[number] - first);
    for (size_t i = 0; i < count; ++i) {
      const size_t later = visits_[first + i + kVisitsAhead].label >> 8;
      __builtin_prefetch(&jobs_[later]);
      __builtin_prefetch(CodesOf(later));
      __builtin_prefetch(CodesOf(later) + width_ - 1);
      const Visit visit = visits_[first + i];
      const Job& job = jobs_[visit.label >> 8];
      const QueryHeader& query = job.header;
      const float per_query_step = 1 / query.scale;
      const float margin = query.margin * kRoundingError;
      const float tail =
          std::min(query.tail_reach * list.typical_tail, query.tail_length * list.longest_tail);
      const float head = query.threshold - visit.base - tail -
                         margin * (list.head_scale + query.scale * list.reach) -
                         kFloatError * std::abs(visit.base);
      const float row = query.threshold - margin * (list.row_scale + query.scale * list.longest);
      queries[i] = {
          CodesOf(visit.label >> 8),
          Bar(head * per_query_step * per_head_step + kCodeBias * static_cast<float>(query.head_sum)),
          Bar(row * per_query_step * per_row_step + kCodeBias * static_cast<float>(query.sum)), visit.label};
    }
    FilterHeads(shard_->HeadsOf(list), list.first_block * kBlockSize, {queries.data(), count}, next,
                candidates_.items);
    stats_.items_scanned += count * list.size;
    if (candidates_.items.size >= kCandidatesAtOnce) SieveCandidates(false);
  }
}

void ScanPass::SieveCandidates(bool all) {
  Candidates& finalists = finalists_.items;
  const size_t fetched = finalists.size;
  stats_.candidates += candidates_.items.size;
  FilterRows(shard_->codes.data(), CodesOf(0), width_, all, candidates_.items, finalists);
  stats_.candidates -= candidates_.items.size;
  for (size_t i = fetched; i < finalists.size; ++i) {
    const size_t place = finalists.places[i];
    __builtin_prefetch(&shard_->nibbles[place * width_ / 2]);
    __builtin_prefetch(&shard_->tags[place]);
    const char* nibbles = jobs_[finalists.labels[i] >> 8].body + width_;
    __builtin_prefetch(nibbles);
    __builtin_prefetch(nibbles + width_ / 2 - 1);
  }
  ScoreFinalists(fetched);
}

void ScanPass::ScoreFinalists(size_t count) {
  Candidates& finalists = finalists_.items;
  for (size_t i = 0; i < count; ++i) Score(finalists.places[i], finalists.labels[i], finalists.values[i]);
  finalists.DropFirst(count);
}

void ScanPass::Score(uint32_t place, uint32_t label, int32_t sum) {
  const ItemTag& tag = shard_->tags[place];
  if (tag.list == ItemTag::kPadding) return;
  const ListHeader& list = shard_->lists[tag.list];
  Job& job = jobs_[label >> 8];
  const QueryHeader& query = job.header;
  const int64_t fine =
      DotFine(&shard_->codes[place * width_], &shard_->nibbles[place * width_ / 2], CodesOf(label >> 8),
              reinterpret_cast<const uint8_t*>(job.body) + width_, width_) -
      int64_t{kCodeBias} * query.fine_sum - int64_t{kFineSteps / 2} * query.sum;
  const int64_t coarse = sum - int64_t{kCodeBias} * query.sum;
  float score = static_cast<float>(coarse * kFineSteps + fine) * (query.scale / kFineSteps) * list.row_scale;
  float error = kRoundingError / kFineSteps * (list.row_scale + query.scale * list.longest);
  if (!(score + query.margin * error >= query.threshold)) return;
  if (query.precise != 0) {
    vector_.resize(shard_->dim);
    std::memcpy(vector_.data(), job.body + QueryBodyBytes(shard_->dim, false),
                vector_.size() * sizeof(float));
    score = Dot(vector_.data(), shard_->Row(place).data(), vector_.size());
    error = 0;
    ++stats_.rows_read;
    // Once the limit is full, a tie cannot improve the hits.
    if (!(score >= query.threshold) || (score == query.threshold && job.hits >= query.limit)) return;
  }
  found_.emplace_back(Hit{tag.id, score, Hit::Pack(error, label & 0xff)}, label >> 8, job.last_hit);
  job.last_hit = found_.size() - 1;
  if (++job.hits == 2U * query.limit) KeepBest(label >> 8);
}

// Cuts the job's hits down to its limit, and raises its threshold to the last of them.
void ScanPass::KeepBest(uint32_t number) {
  Job& job = jobs_[number];
  best_.clear();
  for (uint32_t at = job.last_hit; best_.size() < job.hits; at = found_[at].earlier)
    best_.push_back(found_[at].hit);
  job.hits = job.header.limit;
  std::ranges::nth_element(best_, best_.begin() + job.hits - 1, std::greater(), &Hit::score);
  for (uint32_t i = 0, at = job.last_hit; i < best_.size(); ++i, at = found_[at].earlier) {
    found_[at].hit = best_[i];
    if (i >= job.hits) found_[at].job = kDropped;
  }
  job.header.threshold = std::max(job.header.threshold, best_[job.hits - 1].score);
}

void ScanPass::Reply(std::span<std::string> replies) {
  cursors_.resize(jobs_.size());
  for (size_t request = 0, first = 0; request < replies.size(); first = request_ends_[request++]) {
    size_t bytes = 0;
    for (size_t number = first; number < request_ends_[request]; ++number) {
      const Job& job = jobs_[number];
      if (job.hits > job.header.limit) KeepBest(number);
      bytes += job.hits == 0 ? 0 : sizeof(HitsHeader) + job.hits * sizeof(Hit);
    }
    char* out = Extend(replies[request], bytes);
    for (size_t number = first; number < request_ends_[request]; ++number) {
      const Job& job = jobs_[number];
      if (job.hits == 0) continue;
      cursors_[number] = Put(out, HitsHeader{job.header.query, job.hits, job.header.threshold});
      out = cursors_[number] + job.hits * sizeof(Hit);
    }
  }
  for (const Found& found : found_) {
    if (found.job != kDropped) cursors_[found.job] = Put(cursors_[found.job], found.hit);
  }
}

}  // namespace genpin
