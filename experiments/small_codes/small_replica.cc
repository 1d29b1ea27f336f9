#include "small_codes/small_replica.h"

#include <Eigen/Core>
#include <algorithm>
#include <cmath>

#include "absl/log/check.h"
#include "index/geometry.h"

namespace genpin {
namespace {

using Row = Eigen::RowVector<float, kDim>;

Row Decode(const ShardFile& file, size_t place, float scale) {
  Row row;
  for (size_t i = 0; i < kDim; ++i) {
    const int fine = file.nibbles[place * kDim / 2 + i % (kDim / 2)] >> (i / (kDim / 2) * 4) & 15;
    const int steps = (file.codes[place * kDim + i] - kCodeBias) * kFineSteps + fine - kFineSteps / 2;
    row.data()[i] = static_cast<float>(steps);
  }
  return row * (scale / kFineSteps);
}

// Follows ScanPass, and trusts its requests.
class SmallPass {
 public:
  ScanStats Run(const SmallShard& shard, Rescoring rescoring, std::string_view request, std::string& reply) {
    shard_ = &shard;
    rescoring_ = rescoring;
    stats_ = {};
    Parse(request);
    for (size_t list = 0; list < shard.file.lists.size(); ++list) SieveList(list);
    Rescore();
    reply.clear();
    Append(reply, &kReplyMark);
    for (size_t job = 0; job < jobs_.size(); ++job) Reply(job, reply);
    stats_.queries = jobs_.size();
    return stats_;
  }

 private:
  static constexpr size_t kQueriesAtOnce = 32;
  static constexpr size_t kCandidatesAtOnce = 1024;
  static constexpr size_t kRoom = kCandidatesAtOnce + kQueriesAtOnce * kMaxListSize + Candidates::kSlack;

  struct Job {
    QueryHeader header;
    const char* body;
  };
  struct Visit {
    uint32_t label;
    float base;
  };
  struct alignas(64) Codes {
    std::array<int8_t, kDim> values;
  };
  struct Queue {
    std::vector<uint32_t> storage = std::vector<uint32_t>(3 * kRoom);
    Candidates items{storage.data(), &storage[kRoom], reinterpret_cast<int32_t*>(&storage[2 * kRoom])};
  };

  void Parse(std::string_view bytes) {
    jobs_.clear();
    codes_.clear();
    queries_.clear();
    tables_.clear();
    visits_.resize(std::max(visits_.size(), shard_->file.lists.size()));
    for (auto& visits : visits_) visits.clear();
    for (const char* at = bytes.data(); at != bytes.data() + bytes.size();) {
      const Job job{Load<QueryHeader>(at), at + sizeof(QueryHeader)};
      at = job.body + QueryBodyBytes(kDim, job.header.precise != 0);
      for (uint32_t i = 0; i < job.header.probes; ++i, at += sizeof(Probe)) {
        const auto probe = Load<Probe>(at);
        visits_[probe.list()].emplace_back(jobs_.size() << 8 | probe.tag(), probe.base);
      }
      jobs_.push_back(job);
      Codes weighted = codes_.emplace_back(Load<Codes>(job.body));
      const auto weight = static_cast<int16_t>(shard_->tail_step * 256);
      const uint8_t head = shard_->file.head_width[0];
      for (uint8_t i = 0; i < kDim; ++i)
        weighted.values[i] = static_cast<int16_t>(weighted.values[i] * (i < head ? 256 : weight) + 128) >> 8;
      queries_.emplace_back(shard_->coding, weighted.values, rescoring_.margin);
      if (shard_->coding.lookup) tables_.emplace_back(queries_.back());
    }
    hits_.resize(std::max(hits_.size(), jobs_.size()));
  }

  SieveVisit Prepare(const ListHeader& list, Visit visit) const {
    const size_t job = visit.label >> 8;
    const QueryHeader& query = jobs_[job].header;
    const float margin = query.margin * kRoundingError;
    const float bar = query.threshold - visit.base - margin * query.scale * list.reach;
    const float row = (query.threshold - margin * (list.row_scale + query.scale * list.longest)) /
                          (query.scale * list.row_scale) +
                      kCodeBias * static_cast<float>(query.sum);
    return {shard_->coding.lookup ? tables_[job].entries.data() : queries_[job].codes.data(),
            queries_[job].start, bar / (query.scale * queries_[job].unit),
            static_cast<int32_t>(std::clamp(row - 1, -1e9F, 1e9F)), visit.label};
  }

  void SieveList(size_t number) {
    const ListHeader& list = shard_->file.lists[number];
    const size_t block_bytes = shard_->coding.block_bytes();
    const Blocks blocks{&shard_->codes[list.first_block * block_bytes],
                        &shard_->factors[list.first_block * kBlockSize], BlocksFor(list.size)};
    size_t next = std::min(number + 1, shard_->file.lists.size() - 1);
    while (!visits_[number].empty() && next + 1 < shard_->file.lists.size() && visits_[next].empty()) ++next;
    std::array<SieveVisit, kQueriesAtOnce> prepared;
    for (std::span rest = visits_[number]; !rest.empty();) {
      const size_t count = std::min(kQueriesAtOnce, rest.size());
      for (size_t i = 0; i < count; ++i) prepared[i] = Prepare(list, rest[i]);
      Sieve(shard_->coding, blocks, list.first_block * kBlockSize, {prepared.data(), count},
            &shard_->codes[shard_->file.lists[next].first_block * block_bytes], candidates_.items);
      stats_.items_scanned += count * list.size;
      if (candidates_.items.size >= kCandidatesAtOnce) Rescore();
      rest = rest.subspan(count);
    }
  }

  void Rescore() {
    constexpr size_t kAhead = 8;
    const ShardFile& file = shard_->file;
    stats_.candidates += candidates_.items.size;
    Candidates& items = rescoring_.from_file ? candidates_.items : finalists_.items;
    if (!rescoring_.from_file && !jobs_.empty())
      FilterRows(file.codes.data(), codes_[0].values.data(), kDim, true, candidates_.items, items);
    for (size_t i = 0; i < items.size; ++i) __builtin_prefetch(&file.tags[items.places[i]]);
    for (size_t i = 0; i < items.size + kAhead; ++i) {
      if (i < items.size && rescoring_.from_file) {
        for (size_t at = 0; at < kDim; at += 16) __builtin_prefetch(&file.Row(items.places[i])[at]);
      } else if (i < items.size) {
        __builtin_prefetch(&file.nibbles[items.places[i] * kDim / 2]);
      }
      if (i >= kAhead) Score(items.places[i - kAhead], items.labels[i - kAhead], items.values[i - kAhead]);
    }
    items.size = 0;
  }

  void Score(size_t place, uint32_t label, int32_t sum) {
    const ShardFile& file = shard_->file;
    const auto& [query, body] = jobs_[label >> 8];
    float score = 0;
    float error = 0;
    if (!rescoring_.from_file) {
      const ListHeader& list = file.lists[file.tags[place].list];
      const int64_t fine =
          DotFine(&file.codes[place * kDim], &file.nibbles[place * kDim / 2],
                  codes_[label >> 8].values.data(), reinterpret_cast<const uint8_t*>(body) + kDim, kDim) -
          int64_t{kCodeBias} * query.fine_sum - int64_t{kFineSteps / 2} * query.sum;
      const int64_t coarse = sum - int64_t{kCodeBias} * query.sum;
      score = static_cast<float>(coarse * kFineSteps + fine) * (query.scale / kFineSteps) * list.row_scale;
      error = kRoundingError / kFineSteps * (list.row_scale + query.scale * list.longest);
      if (score + query.margin * error < query.threshold) return;
    }
    if (query.precise != 0) {
      const auto vector = Load<std::array<float, kDim>>(body + QueryBodyBytes(kDim, false));
      score = Dot(vector.data(), file.Row(place).data(), kDim);
      error = 0;
      if (score < query.threshold) return;
    }
    hits_[label >> 8].push_back({file.tags[place].id, score, Hit::Pack(error, label & 0xff)});
  }

  void Reply(size_t job, std::string& reply) {
    std::vector<Hit>& hits = hits_[job];
    if (hits.empty()) return;
    const QueryHeader& query = jobs_[job].header;
    HitsHeader header{query.query, std::min<uint32_t>(hits.size(), query.limit), query.threshold};
    if (hits.size() > header.hits) {
      std::ranges::nth_element(hits, hits.begin() + header.hits - 1, std::greater(), &Hit::score);
      header.threshold = std::max(header.threshold, hits[header.hits - 1].score);
    }
    Append(reply, &header);
    Append(reply, hits.data(), header.hits);
    hits.clear();
  }

  const SmallShard* shard_ = nullptr;
  Rescoring rescoring_;
  ScanStats stats_;
  // One of each for a query.
  std::vector<Job> jobs_;
  std::vector<Codes> codes_;
  std::vector<SieveQuery> queries_;
  std::vector<LookupTable> tables_;
  std::vector<std::vector<Hit>> hits_;
  std::vector<std::vector<Visit>> visits_;  // by list
  Queue candidates_;
  Queue finalists_;
};

}  // namespace

SmallShard::SmallShard(const MappedIndex& index, size_t shard, Coding of, Arena& arena)
    : coding(of), file(index.Assemble(index.AsBuilt(shard), arena)) {
  const RoutingTable& table = index.table();
  CHECK_EQ(table.dim, kDim);
  codes = arena.Take<uint8_t>(file.tags.size() / kBlockSize * coding.block_bytes());
  factors = arena.Take<float>(file.tags.size());
  std::ranges::fill(codes, 0);
  std::ranges::fill(factors, std::numeric_limits<float>::quiet_NaN());
  const Row mean = Row::Map(table.mean.data()) * Matrix::Map(table.rotation.data(), kDim, kDim);
  const auto centre = [&](size_t list) -> Row {
    return mean + Row::Map(index.Centroid(table.first_lists[shard] + list).data());
  };

  const Eigen::Index head = file.head_width[0];
  const Eigen::Index tail = kDim - head;
  Row squares = Row::Zero();
  for (size_t i = 0; const ListHeader& list : file.lists) {
    squares += (Decode(file, list.first_block * kBlockSize + list.size / 2, list.row_scale) - centre(i++))
                   .cwiseAbs2();
  }
  tail_step = std::clamp(
      std::round(256 * std::sqrt(squares.tail(tail).mean() / squares.head(head).mean())) / 256, 0.1F, 1.F);

  for (size_t i = 0; const ListHeader& list : file.lists) {
    const Row offset = centre(i++);
    const size_t first = list.first_block * kBlockSize;
    for (size_t place = first; place < first + list.size; ++place) {
      Row residual = Decode(file, place, list.row_scale) - offset;
      residual.tail(tail) /= tail_step;
      factors[place] = Encode(coding, {residual.data(), kDim}, place % kBlockSize,
                              &codes[place / kBlockSize * coding.block_bytes()]);
    }
  }
}

ScanStats SmallShard::Scan(Rescoring rescoring, std::string_view request, std::string& reply) const {
  thread_local SmallPass pass;
  return pass.Run(*this, rescoring, request, reply);
}

}  // namespace genpin
