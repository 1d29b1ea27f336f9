#include "index/shard.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>
#include <vector>

#include "absl/strings/str_format.h"
#include "base/status.h"
#include "index/kernels.h"
#include "index/messages.h"
#include "index/query_code.h"

namespace genpin {
namespace {

// Queries filtered in one kernel call. It bounds the survivors, and lets thresholds rise in between.
constexpr size_t kQueriesAtOnce = 128;
// float32 rounding, as a share of a score.
constexpr float kFloatError = 2e-7F;
// The 12-bit query's error, as a share of the 8-bit one's. Clamping makes it more than 1 / 16.
constexpr float kFineError = 0.08F;

// A score must be within this share of |user| x |item|, at this many standard deviations of its error.
constexpr float kScoreTolerance = 0.005F;
constexpr float kScoreDeviations = 6.25F;

// One query of a request.
struct Job {
  QueryHeader header;
  const char* body = nullptr;
  uint32_t request = 0;
  float inverse_scale = 0;
  uint32_t hits = 0;
  uint32_t last_hit = 0;  // in Pass::found_

  bool precise() const { return header.precise != 0; }
};

// All jobs' hits go into one array, which is kinder to the cache than an array for each.
struct Found {
  uint32_t place;
  float score;
  uint32_t error_and_tag;  // as in Hit
  uint32_t earlier;        // the job's hit before this one
};

struct Visit {
  uint32_t job : 24;
  uint32_t tag : 8;
  float base;
};
constexpr size_t kMaxJobs = 1 << 24;

// What a query's last 4 bits add to a visit. Worked out at its first survivor.
struct Fine {
  bool ready = false;
  float base = 0;
};

// One pass over a shard. Each thread keeps one, for its buffers.
class Pass {
 public:
  ScanStats Run(const ShardFile& shard, std::span<const std::string_view> requests,
                std::span<std::string> replies) {
    shard_ = &shard;
    width_ = CodeWidth(shard.dim);
    fine_codes_.resize(kQueriesAtOnce * width_);
    stats_ = {};
    jobs_.clear();
    for (size_t i = 0; i < requests.size(); ++i) {
      replies[i].clear();
      const size_t before = jobs_.size();
      if (Parse(requests[i], i)) {
        Append(replies[i], &kReplyMark);
      } else {
        jobs_.resize(before);
      }
    }
    stats_.queries = jobs_.size();
    found_.clear();
    GroupByList();
    for (size_t i = 0; i < wanted_.size(); ++i) {
      const ListHeader& next = shard.lists[wanted_[std::min(i + 1, wanted_.size() - 1)]];
      Prefetch(next);
      ScanList(wanted_[i], shard.BlocksOf(next).heads.codes);
    }
    for (Job& job : jobs_) Reply(job, replies[job.request]);
    return stats_;
  }

 private:
  Probe ProbeOf(const Job& job, size_t i) const {
    return Load<Probe>(job.body + QueryBodyBytes(shard_->dim, job.precise()) + i * sizeof(Probe));
  }

  bool Possible(CodeSums sums) const {
    return std::abs(int64_t{sums.head}) + std::abs(int64_t{sums.tail}) <=
           static_cast<int64_t>(width_) * kMaxCode;
  }

  bool Parse(std::string_view bytes, uint32_t request) {
    while (!bytes.empty()) {
      if (bytes.size() < sizeof(QueryHeader) || jobs_.size() == kMaxJobs) return false;
      const Job job{Load<QueryHeader>(bytes.data()), bytes.data() + sizeof(QueryHeader), request};
      const QueryHeader& header = job.header;
      const size_t size =
          sizeof header + QueryBodyBytes(shard_->dim, job.precise()) + size_t{header.probes} * sizeof(Probe);
      if (size > bytes.size() || header.limit == 0 || header.limit > kMaxLimit || !Possible(header.sums) ||
          !Possible(header.fine_sums)) {
        return false;
      }
      // Ascending lists cannot repeat, which bounds the work that a request can ask for.
      for (size_t i = 0, least = 0; i < header.probes; ++i) {
        const size_t list = ProbeOf(job, i).list;
        if (list < least || list >= shard_->lists.size()) return false;
        least = list + 1;
      }
      jobs_.push_back(job);
      jobs_.back().inverse_scale = 1 / header.scale;
      bytes.remove_prefix(size);
    }
    return true;
  }

  // A counting sort of all probes. List l's visits end up from ends_[l - 1] to ends_[l].
  void GroupByList() {
    ends_.assign(shard_->lists.size(), 0);
    for (const Job& job : jobs_) {
      for (size_t i = 0; i < job.header.probes; ++i) ++ends_[ProbeOf(job, i).list];
    }
    wanted_.clear();
    uint32_t total = 0;
    for (uint32_t list = 0; list < ends_.size(); ++list) {
      if (ends_[list] > 0) wanted_.push_back(list);
      total += std::exchange(ends_[list], total);
    }
    if (visits_.size() < total) visits_.resize(total);
    for (uint32_t job = 0; job < jobs_.size(); ++job) {
      for (size_t i = 0; i < jobs_[job].header.probes; ++i) {
        const Probe probe = ProbeOf(jobs_[job], i);
        visits_[ends_[probe.list]++] = {job, probe.tag, probe.base};
      }
    }
  }

  // The kernel fetches the codes ahead itself.
  void Prefetch(const ListHeader& list) const {
    const float* scales = shard_->BlocksOf(list).heads.scales;
    for (size_t i = 0; i < list.size; i += kBlockSize) __builtin_prefetch(scales + i);
    __builtin_prefetch(&shard_->shortest[list.first_block]);
    const int8_t* centroid = &shard_->centroids[(&list - shard_->lists.data()) * width_];
    for (size_t i = 0; i < width_; i += 64) __builtin_prefetch(centroid + i);
  }

  void ScanList(uint32_t number, const uint8_t* next) {
    const ListHeader& list = shard_->lists[number];
    const ListBlocks blocks = shard_->BlocksOf(list);
    for (size_t first = number == 0 ? 0 : ends_[number - 1]; first < ends_[number]; first += kQueriesAtOnce) {
      const size_t count = std::min<size_t>(kQueriesAtOnce, ends_[number] - first);
      for (size_t i = 0; i < count; ++i) {
        const Visit& visit = visits_[first + i];
        const Job& job = jobs_[visit.job];
        const QueryHeader& query = job.header;
        const float error = kRoundingError * (list.max_scale + query.scale * list.longest) +
                            kFloatError * std::abs(visit.base);
        const float bar = query.threshold - query.margin * error - visit.base;
        rows_[i] = {reinterpret_cast<const int8_t*>(job.body), query.sums.head, query.scale};
        bars_[i] = {(bar - query.tail_reach * list.tail_length) * job.inverse_scale, bar * job.inverse_scale,
                    query.sums.tail};
        fines_[i].ready = false;
        __builtin_prefetch(job.body);
      }
      const size_t found = FilterList(blocks, {rows_.data(), count}, bars_.data(), next, survivors_.data());
      for (Survivor& survivor : std::span(survivors_).first(found)) {
        Refine(number, blocks, visits_[first + survivor.query], survivor);
      }
      stats_.items_scanned += count * list.size;
    }
  }

  // Scores a block's survivors with the query's last 4 bits too, or from their rows.
  void Refine(uint32_t number, const ListBlocks& blocks, const Visit& visit, Survivor& survivor) {
    const ListHeader& list = shard_->lists[number];
    Job& job = jobs_[visit.job];
    const QueryHeader& query = job.header;
    Fine& fine = fines_[survivor.query];
    int8_t* codes = &fine_codes_[survivor.query * width_];
    if (!std::exchange(fine.ready, true)) {
      UnpackNibbles(reinterpret_cast<const uint8_t*>(job.body) + width_, width_, codes);
      const auto centroid = static_cast<float>(DotCodes(codes, &shard_->centroids[number * width_], width_));
      fine.base = visit.base + query.scale / kFineSteps * list.centroid_scale * centroid;
    }
    AddBlockScores(blocks, survivor.block, codes, query.fine_sums, 1.0F / kFineSteps, survivor.scores.data());
    const float base = fine.base;
    const float shared_error =
        kRoundingError * kFineError * query.scale * list.longest + kFloatError * std::abs(base);

    for (uint32_t lanes = survivor.lanes; lanes != 0; lanes &= lanes - 1) {
      const size_t lane = std::countr_zero(lanes);
      if (survivor.block * kBlockSize + lane >= list.size) break;
      const size_t place = (list.first_block + survivor.block) * kBlockSize + lane;
      float score = base + query.scale * survivor.scores[lane];
      const float head_scale = shard_->head_scales[place];
      const float tail_scale = shard_->tail_scales[place];
      const float step_squared = head_scale * head_scale * query.head_share +
                                 tail_scale * tail_scale * std::abs(1 - query.head_share);
      float error = std::sqrt(kRoundingError * kRoundingError * step_squared + shared_error * shared_error);
      if (!(score + query.margin * error >= query.threshold)) continue;
      if (job.precise()) {
        score = ExactScore(job, place);
        error = 0;
        // Once the limit is full, a tie cannot improve the hits.
        if (!(score >= query.threshold) || (score == query.threshold && job.hits >= query.limit)) continue;
      } else if (!(kScoreDeviations * error < kScoreTolerance * shard_->shortest[place / kBlockSize])) {
        error = -error;
      }
      __builtin_prefetch(&shard_->ids[place]);
      found_.emplace_back(place, score, Hit::Pack(error, visit.tag), job.last_hit);
      job.last_hit = found_.size() - 1;
      if (++job.hits == 2 * query.limit) KeepBest(job);
    }
  }

  float ExactScore(const Job& job, size_t place) {
    vector_.resize(shard_->dim);
    std::memcpy(vector_.data(), job.body + QueryBodyBytes(shard_->dim, false),
                vector_.size() * sizeof(float));
    ++stats_.rows_read;
    return Dot(vector_.data(), shard_->Row(place).data(), vector_.size());
  }

  void KeepBest(Job& job) {
    best_.clear();
    for (uint32_t at = job.last_hit; best_.size() < job.hits; at = found_[at].earlier)
      best_.push_back(found_[at]);
    job.hits = job.header.limit;
    std::ranges::nth_element(best_, best_.begin() + job.hits - 1, std::greater(), &Found::score);
    job.header.threshold = std::max(job.header.threshold, best_[job.hits - 1].score);
    for (uint32_t i = 0, at = job.last_hit; i < job.hits; ++i, at = found_[at].earlier) {
      best_[i].earlier = found_[at].earlier;
      found_[at] = best_[i];
    }
  }

  void Reply(Job& job, std::string& reply) {
    if (job.hits == 0) return;
    if (job.hits > job.header.limit) KeepBest(job);
    char* out = Extend(reply, sizeof(HitsHeader) + job.hits * sizeof(Hit));
    out = Put(out, HitsHeader{job.header.query, job.hits, job.header.threshold});
    for (uint32_t i = 0, at = job.last_hit; i < job.hits; ++i, at = found_[at].earlier) {
      out = Put(out, Hit{shard_->ids[found_[at].place], found_[at].score, found_[at].error_and_tag});
    }
  }

  const ShardFile* shard_ = nullptr;
  size_t width_ = 0;
  ScanStats stats_;
  std::vector<Job> jobs_;
  std::vector<Found> found_;
  std::vector<Found> best_;
  std::vector<Visit> visits_;
  std::vector<uint32_t> ends_;
  std::vector<uint32_t> wanted_;  // the lists with visits
  std::array<CodeRow, kQueriesAtOnce> rows_;
  std::array<Bar, kQueriesAtOnce> bars_;
  std::array<Fine, kQueriesAtOnce> fines_;
  std::vector<Survivor> survivors_{kQueriesAtOnce * BlocksFor(kMaxListSize)};
  std::vector<int8_t> fine_codes_;  // [kQueriesAtOnce, width]
  std::vector<float> vector_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Shard>> Shard::Open(const Path& path) {
  ASSIGN_OR_RETURN(ShardFile file, ShardFile::Open(path));
  return std::make_unique<Shard>(std::move(file));
}

ScanStats Shard::Scan(std::span<const std::string_view> requests, std::span<std::string> replies) const {
  thread_local Pass pass;
  return pass.Run(file_, requests, replies);
}

pb::ShardAnswer Shard::Answer(std::span<const float> query) const {
  constexpr uint32_t kHits = 8;
  const QueryCode code(query, file_.head_width[0]);
  QueryHeader header = code.header;
  header.probes = file_.lists.size();
  header.limit = kHits;
  header.threshold = std::numeric_limits<float>::lowest();
  header.tail_reach = kWholeTail;
  std::string request;
  Append(request, &header);
  request += code.body;
  for (uint32_t list = 0; list < header.probes; ++list) {
    const Probe probe{list, 0, 0};
    Append(request, &probe);
  }
  const std::string_view view = request;
  std::string reply;
  Scan({&view, 1}, {&reply, 1});

  std::vector<Hit> hits;
  for (size_t at = sizeof kReplyMark + sizeof(HitsHeader); at < reply.size(); at += sizeof(Hit)) {
    hits.push_back(Load<Hit>(&reply[at]));
  }
  std::ranges::sort(hits, std::greater(), &Hit::score);
  pb::ShardAnswer answer;
  answer.mutable_query()->Assign(query.begin(), query.end());
  for (const Hit& hit : hits) {
    answer.add_item_ids(hit.id);
    answer.add_scores(hit.score);
  }
  return answer;
}

absl::Status Shard::Check(const pb::ShardAnswer& known) const {
  // Only scores are compared: another processor may round differently, and so break ties differently.
  const auto close = [&](float a, float b) {
    return std::abs(a - b) <= 1e-3F * std::max(std::abs(known.scores(0)), std::abs(*known.scores().rbegin()));
  };
  if (static_cast<size_t>(known.query_size()) == file_.dim &&
      std::ranges::equal(Answer(known.query()).scores(), known.scores(), close)) {
    return absl::OkStatus();
  }
  return absl::DataLossError(absl::StrFormat(
      "shard %d does not reproduce the answer recorded at publish; check this machine's memory and processor",
      number()));
}

}  // namespace genpin
