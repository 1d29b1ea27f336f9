#include "index/scan_pass.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

namespace genpin {
namespace {

constexpr size_t kMaxJobs = 1 << 24;
constexpr size_t kQueriesAtOnce = 32;
// A sieve waits for this many items, so that it can fetch them from memory well ahead.
constexpr size_t kCandidatesAtOnce = 1024;
constexpr size_t kFinalistsAtOnce = 128;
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

ScanPass::ScanPass() : candidates_(kMostCandidates), finalists_(kMostCandidates + kFinalistsAtOnce) {}

ScanStats ScanPass::Run(const ShardFile& shard, std::span<const std::string_view> requests,
                        std::span<std::string> replies) {
  shard_ = &shard;
  width_ = CodeWidth(shard.dim);
  stats_ = {};
  jobs_.clear();
  found_.clear();
  probe_count_ = 0;

  for (uint32_t i = 0; i < requests.size(); ++i) {
    replies[i].clear();
    const std::pair before(jobs_.size(), probe_count_);
    if (Parse(requests[i], i)) {
      Append(replies[i], &kReplyMark);
    } else {
      jobs_.resize(before.first);
      probe_count_ = before.second;
    }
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
  SieveCandidates();
  ScoreFinalists();
  for (uint32_t job = 0; job < jobs_.size(); ++job) Reply(job, replies[jobs_[job].request]);
  return stats_;
}

bool ScanPass::Parse(std::string_view bytes, uint32_t request) {
  if (const size_t most = probe_count_ + bytes.size() / sizeof(Probe); probes_.size() < most)
    probes_.resize(most);
  const size_t lists = shard_->lists.size();
  while (!bytes.empty()) {
    if (bytes.size() < sizeof(QueryHeader) || jobs_.size() == kMaxJobs) return false;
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
    jobs_.emplace_back(header, bytes.data() + sizeof header, 1 / header.scale, request);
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
  if (visits_.size() < total) visits_.resize(total);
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
      const Visit visit = visits_[first + i];
      const Job& job = jobs_[visit.label >> 8];
      const QueryHeader& query = job.header;
      const float margin = query.margin * kRoundingError;
      const float tail =
          std::min(query.tail_reach * list.typical_tail, query.tail_length * list.longest_tail);
      const float head = query.threshold - visit.base - tail -
                         margin * (list.head_scale + query.scale * list.reach) -
                         kFloatError * std::abs(visit.base);
      const float row = query.threshold - margin * (list.row_scale + query.scale * list.longest);
      queries[i] = {
          CodesOf(visit.label >> 8),
          Bar(head * job.inverse_scale * per_head_step + kCodeBias * static_cast<float>(query.head_sum)),
          Bar(row * job.inverse_scale * per_row_step + kCodeBias * static_cast<float>(query.sum)),
          visit.label};
      __builtin_prefetch(queries[i].codes);
    }
    FilterHeads(shard_->HeadsOf(list), list.first_block * kBlockSize, {queries.data(), count}, next,
                candidates_.items);
    stats_.items_scanned += count * list.size;
    if (candidates_.items.size >= kCandidatesAtOnce) SieveCandidates();
  }
}

void ScanPass::SieveCandidates() {
  stats_.candidates += candidates_.items.size;
  FilterRows(shard_->codes.data(), CodesOf(0), width_, candidates_.items, finalists_.items);
  if (finalists_.items.size >= kFinalistsAtOnce) ScoreFinalists();
}

void ScanPass::ScoreFinalists() {
  constexpr size_t kAhead = 16;
  const Candidates finalists = finalists_.items;
  finalists_.items.size = 0;
  for (size_t i = 0; i < finalists.size + kAhead; ++i) {
    if (i < finalists.size) {
      const size_t place = finalists.places[i];
      __builtin_prefetch(&shard_->nibbles[place * width_ / 2]);
      __builtin_prefetch(&shard_->tags[place]);
      const char* nibbles = jobs_[finalists.labels[i] >> 8].body + width_;
      __builtin_prefetch(nibbles);
      __builtin_prefetch(nibbles + width_ / 2 - 1);
    }
    if (i >= kAhead)
      Score(finalists.places[i - kAhead], finalists.labels[i - kAhead], finalists.values[i - kAhead]);
  }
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
  found_.emplace_back(Hit{tag.id, score, Hit::Pack(error, label & 0xff)}, job.last_hit);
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
  for (uint32_t i = 0, at = job.last_hit; i < job.hits; ++i, at = found_[at].earlier)
    found_[at].hit = best_[i];
  job.header.threshold = std::max(job.header.threshold, best_[job.hits - 1].score);
}

void ScanPass::Reply(uint32_t number, std::string& reply) {
  const Job& job = jobs_[number];
  if (job.hits == 0) return;
  if (job.hits > job.header.limit) KeepBest(number);
  char* out = Extend(reply, sizeof(HitsHeader) + job.hits * sizeof(Hit));
  out = Put(out, HitsHeader{job.header.query, job.hits, job.header.threshold});
  for (uint32_t i = 0, at = job.last_hit; i < job.hits; ++i, at = found_[at].earlier)
    out = Put(out, found_[at].hit);
}

}  // namespace genpin
