#include "index/scan_pass.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

namespace genpin {
namespace {

constexpr size_t kMaxJobs = 1 << 24;
constexpr size_t kQueriesAtOnce = 64;
// A sieve waits for this many items, so that it can fetch them from memory well ahead.
constexpr size_t kCandidatesAtOnce = 1024;
constexpr size_t kFinalistsAtOnce = 256;
constexpr size_t kMostCandidates = kCandidatesAtOnce + kQueriesAtOnce * kMaxListSize + kRowLookahead;

// float32 rounding, as a share of a score.
constexpr float kFloatError = 2e-7F;

}  // namespace

ScanStats ScanPass::Run(const ShardFile& shard, std::span<const std::string_view> requests,
                        std::span<std::string> replies) {
  shard_ = &shard;
  width_ = CodeWidth(shard.dim);
  stats_ = {};
  jobs_.clear();
  found_.clear();
  probe_count_ = 0;
  places_.resize(kMostCandidates);
  labels_.resize(kMostCandidates);
  finalists_.resize(kFinalistsAtOnce + kCandidatesAtOnce);
  candidates_ = {places_.data(), labels_.data()};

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
  sieves_.clear();
  for (const Job& job : jobs_) sieves_.push_back(SieveOf(job));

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
    jobs_.emplace_back(header, bytes.data() + sizeof header, request);
    bytes.remove_prefix(size);
  }
  return true;
}

// Rounding to 8 bits errs by kRoundingError * (the item's scale + the query's * the item's length),
// and an item's length is at most its scale * kMaxCode * sqrt(dim), though usually under half that.
ScanPass::Sieve ScanPass::SieveOf(const Job& job) const {
  const QueryHeader& query = job.header;
  const float length = kMaxCode * std::sqrt(static_cast<float>(width_)) * (query.precise != 0 ? 1 : 0.4F);
  return {
      job.codes(),
      query.margin * kRoundingError * (1 / query.scale + length) - kCodeBias * static_cast<float>(query.sum),
      query.threshold / query.scale};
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
  constexpr float kFarthest = 1e9F;  // beyond any sum, yet safe to add to one
  const ListHeader list = shard_->lists[number];
  std::array<HeadQuery, kQueriesAtOnce> queries;  // NOLINT(*-member-init): filled before use
  for (size_t first = number == 0 ? 0 : ends_[number - 1]; first < ends_[number]; first += kQueriesAtOnce) {
    const size_t count = std::min<size_t>(kQueriesAtOnce, ends_[number] - first);
    for (size_t i = 0; i < count; ++i) {
      const Visit visit = visits_[first + i];
      const Job& job = jobs_[visit.label >> 8];
      const QueryHeader& query = job.header;
      const float error =
          kRoundingError * (list.head_scale + query.scale * list.reach) + kFloatError * std::abs(visit.base);
      const float tail =
          std::min(query.tail_reach * list.typical_tail, query.tail_length * list.longest_tail);
      const float bar =
          (query.threshold - visit.base - tail - query.margin * error) / (query.scale * list.head_scale) +
          kCodeBias * static_cast<float>(query.head_sum);
      // The order of the arguments turns NaN into the lowest bar.
      queries[i] = {job.codes(), static_cast<int32_t>(std::min(kFarthest, std::max(-kFarthest, bar - 1))),
                    visit.label};
      __builtin_prefetch(job.body);
    }
    FilterHeads(shard_->HeadsOf(list), list.first_block * kBlockSize, {queries.data(), count}, next,
                candidates_);
    stats_.items_scanned += count * list.size;
    if (candidates_.size >= kCandidatesAtOnce) SieveCandidates();
  }
}

void ScanPass::SieveCandidates() {
  const size_t total = std::exchange(candidates_.size, 0);
  if (total == 0) return;
  std::fill_n(&places_[total], kRowLookahead, places_[total - 1]);
  std::fill_n(&labels_[total], kRowLookahead, labels_[total - 1]);
  std::array<const int8_t*, kCandidatesAtOnce + kRowLookahead> queries;  // NOLINT(*-member-init)
  std::array<int32_t, kCandidatesAtOnce + kRowLookahead> sums;           // NOLINT(*-member-init)
  const float* scales = shard_->scales.data();
  const Sieve* sieves = sieves_.data();
  for (size_t first = 0; first < total; first += kCandidatesAtOnce) {
    const size_t count = std::min(kCandidatesAtOnce, total - first);
    const uint32_t* places = &places_[first];
    const uint32_t* labels = &labels_[first];
    for (size_t i = 0; i < count + kBlockSize; ++i) {
      queries[i] = sieves[labels[i] >> 8].codes;
      __builtin_prefetch(scales + places[i]);
    }
    DotRows(shard_->codes.data(), width_, places, queries.data(), count, sums.data());
    Finalist* out = &finalists_[finalist_count_];
    for (size_t i = 0; i < count; ++i) {
      const Sieve& sieve = sieves[labels[i] >> 8];
      *out = {places[i], labels[i], sums[i]};
      out += (static_cast<float>(sums[i]) + sieve.start) * scales[places[i]] >= sieve.bar ? 1 : 0;
    }
    finalist_count_ = out - finalists_.data();
    if (finalist_count_ >= kFinalistsAtOnce) ScoreFinalists();
  }
}

void ScanPass::ScoreFinalists() {
  constexpr size_t kAhead = 16;
  const size_t count = std::exchange(finalist_count_, 0);
  for (size_t i = 0; i < count + kAhead; ++i) {
    if (i < count) {
      const size_t place = finalists_[i].place;
      __builtin_prefetch(&shard_->nibbles[place * width_ / 2]);
      __builtin_prefetch(&shard_->tags[place]);
      __builtin_prefetch(sieves_[finalists_[i].label >> 8].codes + width_ * 3 / 2 - 1);
    }
    if (i >= kAhead) Score(finalists_[i - kAhead]);
  }
}

void ScanPass::Score(const Finalist& finalist) {
  const size_t place = finalist.place;
  Job& job = jobs_[finalist.label >> 8];
  const QueryHeader& query = job.header;
  const ItemTag& tag = shard_->tags[place];
  const float scale = shard_->scales[place];
  const int64_t fine =
      DotFine(&shard_->codes[place * width_], &shard_->nibbles[place * width_ / 2], job.codes(), width_) -
      int64_t{kCodeBias} * query.fine_sum - int64_t{kFineSteps / 2} * query.sum;
  const int64_t coarse = finalist.sum - int64_t{kCodeBias} * query.sum;
  float score = static_cast<float>(coarse * kFineSteps + fine) * (query.scale / kFineSteps) * scale;
  float error = kRoundingError / kFineSteps * (scale + query.scale * tag.length);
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
  found_.emplace_back(Hit{tag.id, score, Hit::Pack(error, finalist.label & 0xff)}, job.last_hit);
  job.last_hit = found_.size() - 1;
  if (++job.hits == 2U * query.limit) KeepBest(finalist.label >> 8);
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
  sieves_[number] = SieveOf(job);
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
