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

// One query of a request. Until the reply is written, a hit's id is its place in the shard.
struct Job {
  QueryHeader header;
  const char* body = nullptr;
  uint32_t request = 0;

  bool precise() const { return (header.flags & QueryHeader::kPrecise) != 0; }
};

struct Visit {
  uint32_t job : 24;
  uint32_t tag : 8;
  float base;
};
constexpr size_t kMaxJobs = 1 << 24;

// One pass over a shard. Each thread keeps one, for its buffers.
class Pass {
 public:
  ScanStats Run(const ShardFile& shard, std::span<const std::string_view> requests,
                std::span<std::string> replies) {
    shard_ = &shard;
    width_ = CodeWidth(shard.dim);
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
    if (hits_.size() < jobs_.size()) hits_.resize(jobs_.size());
    GroupByList();
    for (size_t i = 0; i < wanted_.size(); ++i) {
      const ListHeader& next = shard.lists[wanted_[std::min(i + 1, wanted_.size() - 1)]];
      ScanList(wanted_[i], shard.BlocksOf(next).codes);
    }
    for (size_t job = 0; job < jobs_.size(); ++job) Reply(job, replies[jobs_[job].request]);
    return stats_;
  }

 private:
  Probe ProbeOf(const Job& job, size_t i) const {
    return Load<Probe>(job.body + QueryBodyBytes(shard_->dim, job.precise()) + i * sizeof(Probe));
  }

  bool Parse(std::string_view bytes, uint32_t request) {
    while (!bytes.empty()) {
      if (bytes.size() < sizeof(QueryHeader) || jobs_.size() == kMaxJobs) return false;
      const Job job{Load<QueryHeader>(bytes.data()), bytes.data() + sizeof(QueryHeader), request};
      const QueryHeader& header = job.header;
      const size_t size =
          sizeof header + QueryBodyBytes(shard_->dim, job.precise()) + size_t{header.probes} * sizeof(Probe);
      if (size > bytes.size() || header.limit == 0 || header.limit > kMaxLimit ||
          std::abs(int64_t{header.sum}) > static_cast<int64_t>(width_) * kMaxCode) {
        return false;
      }
      // Ascending lists cannot repeat, which bounds the work that a request can ask for.
      for (size_t i = 0, least = 0; i < header.probes; ++i) {
        const size_t list = ProbeOf(job, i).list;
        if (list < least || list >= shard_->lists.size()) return false;
        least = list + 1;
      }
      jobs_.push_back(job);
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

  void ScanList(uint32_t number, const uint8_t* next) {
    const ListHeader& list = shard_->lists[number];
    const Blocks blocks = shard_->BlocksOf(list);
    for (size_t first = number == 0 ? 0 : ends_[number - 1]; first < ends_[number]; first += kQueriesAtOnce) {
      const size_t count = std::min<size_t>(kQueriesAtOnce, ends_[number] - first);
      for (size_t i = 0; i < count; ++i) {
        const Visit& visit = visits_[first + i];
        const Job& job = jobs_[visit.job];
        const QueryHeader& query = job.header;
        const float error = kRoundingError * (list.max_scale + query.scale * list.longest) +
                            kFloatError * std::abs(visit.base);
        rows_[i] = {reinterpret_cast<const int8_t*>(job.body), query.sum, query.scale};
        thresholds_[i] = (query.threshold - query.margin * error - visit.base) / query.scale;
      }
      const size_t found =
          FilterBlocks(blocks, {rows_.data(), count}, thresholds_.data(), next, survivors_.data());
      for (Survivor& survivor : std::span(survivors_).first(found)) {
        Refine(number, visits_[first + survivor.query], survivor);
      }
      stats_.items_scanned += count * list.size;
    }
  }

  // Scores a block's survivors with the query's last 4 bits too, or from their rows.
  void Refine(uint32_t number, const Visit& visit, Survivor& survivor) {
    const ListHeader& list = shard_->lists[number];
    Job& job = jobs_[visit.job];
    const QueryHeader& query = job.header;
    fine_.resize(width_);
    const int32_t sum =
        UnpackNibbles(reinterpret_cast<const uint8_t*>(job.body) + width_, width_, fine_.data());
    AddBlockScores(shard_->BlocksOf(list).Slice(survivor.block, 1), fine_.data(), sum, 1.0F / kFineSteps,
                   survivor.scores.data());
    const auto centroid =
        static_cast<float>(DotCodes(fine_.data(), &shard_->centroids[number * width_], width_));
    const float base = visit.base + query.scale / kFineSteps * list.centroid_scale * centroid;
    const float shared_error =
        kRoundingError * kFineError * query.scale * list.longest + kFloatError * std::abs(base);

    for (uint32_t lanes = survivor.lanes; lanes != 0; lanes &= lanes - 1) {
      const size_t lane = std::countr_zero(lanes);
      if (survivor.block * kBlockSize + lane >= list.size) break;
      const size_t place = (list.first_block + survivor.block) * kBlockSize + lane;
      float score = base + query.scale * survivor.scores[lane];
      float error = kRoundingError * std::abs(shard_->scales[place]) + shared_error;
      if (!(score + query.margin * error >= query.threshold)) continue;
      if (job.precise()) {
        score = ExactScore(job, place);
        error = 0;
        if (!(score >= query.threshold)) continue;
      } else if (std::signbit(shard_->scales[place])) {
        error = -error;
      }
      __builtin_prefetch(&shard_->ids[place]);
      hits_[visit.job].push_back({static_cast<int64_t>(place), score, Hit::ErrorBits(error), visit.tag});
      if (hits_[visit.job].size() == 2 * size_t{query.limit}) KeepBest(visit.job);
    }
  }

  float ExactScore(const Job& job, size_t place) {
    vector_.resize(shard_->dim);
    std::memcpy(vector_.data(), job.body + QueryBodyBytes(shard_->dim, false),
                vector_.size() * sizeof(float));
    ++stats_.rows_read;
    return Dot(vector_.data(), shard_->Row(place).data(), vector_.size());
  }

  void KeepBest(size_t job) {
    std::vector<Hit>& hits = hits_[job];
    QueryHeader& query = jobs_[job].header;
    std::ranges::nth_element(hits, hits.begin() + query.limit - 1, std::greater(), &Hit::score);
    hits.resize(query.limit);
    query.threshold = std::max(query.threshold, hits.back().score);
  }

  void Reply(size_t job, std::string& reply) {
    std::vector<Hit>& hits = hits_[job];
    if (hits.empty()) return;
    const QueryHeader& query = jobs_[job].header;
    if (hits.size() > query.limit) KeepBest(job);
    for (Hit& hit : hits) hit.id = shard_->ids[hit.id];
    const HitsHeader header{query.query, static_cast<uint32_t>(hits.size()), query.threshold};
    Append(reply, &header);
    Append(reply, hits.data(), hits.size());
    hits.clear();
    if (hits.capacity() > kMaxListSize) hits.shrink_to_fit();
  }

  const ShardFile* shard_ = nullptr;
  size_t width_ = 0;
  ScanStats stats_;
  std::vector<Job> jobs_;
  std::vector<std::vector<Hit>> hits_;  // for each job; empty between passes
  std::vector<Visit> visits_;
  std::vector<uint32_t> ends_;
  std::vector<uint32_t> wanted_;  // the lists with visits
  std::array<CodeRow, kQueriesAtOnce> rows_;
  std::array<float, kQueriesAtOnce> thresholds_{};
  std::vector<Survivor> survivors_{kQueriesAtOnce * BlocksFor(kMaxListSize)};
  std::vector<int8_t> fine_;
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
  const QueryCode code(query);
  const QueryHeader header{.probes = static_cast<uint32_t>(file_.lists.size()),
                           .limit = kHits,
                           .threshold = std::numeric_limits<float>::lowest(),
                           .scale = code.scale,
                           .sum = code.sum};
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
