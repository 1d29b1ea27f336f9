#include "search/index/scan_pass.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "search/index/kernels.h"

namespace genpin {
namespace {

constexpr size_t kMaxJobs = 1 << 24;
// The sieves take turns this often, so that each works while the next one's items come from memory.
constexpr size_t kCandidatesAtOnce = 192;
constexpr size_t kMostCandidates = kCandidatesAtOnce + kMostCompany * kStripBlocks * kBlockSize;
constexpr size_t kStripsAhead = 2;
constexpr float kInfinity = std::numeric_limits<float>::infinity();

template <class T>
void GrowTo(std::vector<T>& buffer, size_t size) {
  if (buffer.size() < size) buffer.resize(size);
}

}  // namespace

ScanPass::Queue::Queue(size_t most) : storage(3 * (most + Candidates::kSlack)) {
  const size_t third = storage.size() / 3;
  items = {storage.data(), &storage[third], reinterpret_cast<int32_t*>(&storage[2 * third])};
}

ScanPass::ScanPass()
    : candidates_(kMostCandidates),
      finalists_(2 * kMostCandidates),
      products_(2 * kMostCandidates + kBlockSize) {}

ScanStats ScanPass::Run(const ShardFile& shard, std::span<const std::string_view> requests,
                        std::span<std::string> replies) {
  shard_ = &shard;
  width_ = CodeWidth(shard.dim);
  jobs_.clear();
  nibbles_.clear();
  request_ends_.clear();
  for (uint32_t i = 0; i < requests.size(); ++i) {
    replies[i].clear();
    const size_t before = jobs_.size();
    if (Parse(requests[i])) {
      Append(replies[i], &kReplyMark);
    } else {
      jobs_.resize(before);
      nibbles_.resize(before);
    }
    request_ends_.push_back(jobs_.size());
  }
  stats_ = {.queries = jobs_.size()};
  if (jobs_.empty()) return stats_;
  LayOutQueries();

  hits_.Start(jobs_);
  for (size_t first = 0; first < shard.lists.size(); first += kListsAtOnce) {
    ScanLists(first, std::min(kListsAtOnce, shard.lists.size() - first));
  }
  SieveCandidates(true);
  ScoreFinalists(finalists_.items.size);
  hits_.Write(request_ends_, replies);
  return stats_;
}

bool ScanPass::Parse(std::string_view bytes) {
  while (!bytes.empty()) {
    if (bytes.size() < sizeof(QueryHeader) || jobs_.size() == kMaxJobs) return false;
    const auto header = Load<QueryHeader>(bytes.data());
    const size_t size = sizeof header + QueryBodyBytes(shard_->dim, header.precise != 0);
    if (size > bytes.size() || header.limit == 0 || header.limit > kMaxLimit) return false;
    jobs_.emplace_back(header);
    nibbles_.push_back(reinterpret_cast<const uint8_t*>(bytes.data()) + sizeof header + width_);
    bytes.remove_prefix(size);
  }
  return true;
}

void ScanPass::LayOutQueries() {
  const size_t lines = width_ / sizeof(Line);
  lanes_.resize(BlocksFor(jobs_.size()));
  lanes_.back() = {};
  lanes_.back().threshold.fill(std::numeric_limits<float>::quiet_NaN());
  GrowTo(codes_, jobs_.size() * lines);
  GrowTo(code_blocks_, lanes_.size() * kBlockSize * lines);
  for (size_t job = 0; job < jobs_.size(); ++job) {
    const auto* codes = reinterpret_cast<const char*>(nibbles_[job]) - width_;
    for (size_t line = 0; line < lines; ++line)
      codes_[job * lines + line] = Load<Line>(codes + line * sizeof(Line));
    const size_t lane = job % kBlockSize;
    PutInBlock(CodesOf(job), width_, kCodeBias, lane, code_blocks_[(job - lane) * lines].bytes.data());
    const QueryHeader& header = jobs_[job].header;
    QueryLanes& lanes = lanes_[job / kBlockSize];
    lanes.threshold[lane] = header.threshold;
    lanes.depth[lane] = header.depth;
    lanes.head_unit[lane] = header.head_unit;
    lanes.tail_unit[lane] = header.tail_unit;
    lanes.offset[lane] = header.offset;
    lanes.scale[lane] = header.scale;
  }
}

void ScanPass::ScanLists(size_t first, size_t count) {
  const size_t room = (lanes_.size() + 1) * kBlockSize;
  GrowTo(visitor_queries_, kListsAtOnce * room);
  GrowTo(visitor_scores_, 2 * kListsAtOnce * room);
  std::array<Visitors, kListsAtOnce> visitors{};
  for (size_t i = 0; i < count; ++i) {
    visitors[i] = {&visitor_queries_[i * room], &visitor_scores_[2 * i * room],
                   &visitor_scores_[(2 * i + 1) * room]};
  }
  ChooseLists(*shard_, first, code_blocks_[0].bytes.data(), lanes_, {visitors.data(), count});

  size_t most = 0;
  for (const Visitors& of_list : visitors)
    most += of_list.size + (of_list.size / kMostCompany + 1) * kBlockSize;
  GrowTo(visits_, most);
  GrowTo(visit_numbers_, most);
  GrowTo(visit_limits_, most);
  visit_count_ = 0;
  companies_.clear();
  strips_.clear();
  for (size_t i = 0; i < count; ++i) {
    for (size_t done = 0; done < visitors[i].size; done += kMostCompany) {
      AddVisits(shard_->lists[first + i], visitors[i], done, std::min(kMostCompany, visitors[i].size - done));
    }
  }

  for (size_t i = 0; i < strips_.size(); ++i) {
    const Strip strip = strips_[i];
    const Strip& ahead = strips_[std::min(i + kStripsAhead, strips_.size() - 1)];
    Company& company = companies_[strip.company];
    FilterHeads(*shard_, strip.block, BlocksFor(strip.items), shard_->HeadsAt(ahead.block), company,
                candidates_.items);
    stats_.items_scanned += company.size * strip.items;
    if (candidates_.items.size >= kCandidatesAtOnce) SieveCandidates(false);
  }
}

// Makes a company of some visitors, and notes the strips that any of them scans.
void ScanPass::AddVisits(const ListHeader& header, const Visitors& visitors, size_t first, size_t count) {
  const ListHeader list = header;
  Visit* const visits = &visits_[visit_count_];
  const Company company{visits, &visit_numbers_[visit_count_], &visit_limits_[visit_count_], count};
  float farthest = 0;
  for (size_t i = 0; i < count; ++i) {
    const uint32_t number = visitors.queries[first + i];
    const float cosine = visitors.cosines[first + i];
    const float deviation = visitors.deviations[first + i];
    const QueryHeader& query = jobs_[number].header;
    const float per_step = 0.5F / (query.scale * list.scale);  // of a head's product
    const float rounding =
        query.margin * (kRoundingError * (2 * list.scale + query.scale * list.reach) + kFloatError);
    const float tail = std::min(query.tail_reach * list.tail_spread, query.tail_length * list.longest_tail);
    // Below a threshold of zero, being short is no drawback.
    const bool whole = query.threshold <= 0 || query.depth == kEveryList;
    const float per_threshold = 1 / query.threshold;
    const float limit = whole ? kInfinity : (cosine + query.depth * deviation) * per_threshold;
    const float shallow = cosine + (query.depth - kEdge) * deviation;
    const bool at_edge =
        (shallow - list.handicap * deviation) * (query.threshold > 0 ? list.longest : list.shortest) <
        query.threshold;
    visits[i] = {CodesOf(number),
                 query.threshold * per_step,
                 kShortBias * static_cast<float>(query.head_sum) - (cosine + tail + rounding) * per_step,
                 kCodeBias * static_cast<float>(query.tail_sum) - 1 + 2 * tail * per_step,
                 at_edge ? 0
                 : whole ? kInfinity
                         : shallow * per_threshold,
                 number << 8};
    company.numbers[i] = i;
    company.limits[i] = limit;
    farthest = std::max(farthest, limit);
  }
  constexpr uint32_t kStripItems = kStripBlocks * kBlockSize;
  for (uint32_t item = 0; item < list.size; item += kStripItems) {
    const uint32_t block = list.first_block + item / kBlockSize;
    if (!(shard_->blocks[block].inverse_length <= farthest)) break;
    strips_.emplace_back(block, std::min(kStripItems, list.size - item), companies_.size());
  }
  companies_.push_back(company);
  visit_count_ += count + kBlockSize;
  stats_.visits += count;
}

void ScanPass::SieveCandidates(bool all) {
  Candidates& finalists = finalists_.items;
  const size_t fetched = finalists.size;
  stats_.candidates += candidates_.items.size;
  FilterTails(*shard_, CodesOf(0), all, candidates_.items, finalists);
  stats_.candidates -= candidates_.items.size;
  for (size_t i = fetched; i < finalists.size; ++i) {
    const size_t place = finalists.places[i];
    __builtin_prefetch(&shard_->codes[place * width_]);
    __builtin_prefetch(&shard_->nibbles[place * width_ / 2]);
    __builtin_prefetch(&shard_->tags[place]);
    const uint8_t* nibbles = nibbles_[finalists.labels[i] >> 8];
    __builtin_prefetch(nibbles);
    __builtin_prefetch(nibbles + width_ / 2 - 1);
  }
  ScoreFinalists(fetched);
}

void ScanPass::ScoreFinalists(size_t count) {
  Candidates& finalists = finalists_.items;
  ScoreRows(*shard_, CodesOf(0), nibbles_.data(), finalists, count, products_.data());
  for (size_t i = 0; i < count; ++i) Offer(finalists.places[i], finalists.labels[i], products_[i]);
  finalists.DropFirst(count);
}

void ScanPass::Offer(uint32_t place, uint32_t label, float product) {
  const ItemTag& tag = shard_->tags[place];
  if (tag.row == ItemTag::kPadding) return;
  const ListHeader& list = shard_->lists[shard_->blocks[place / kBlockSize].list];
  const uint32_t number = label >> 8;
  const ScanJob& job = jobs_[number];
  const QueryHeader& query = job.header;
  constexpr float kFineBias = kCodeBias * kFineSteps + kFineSteps / 2.F;
  const float sum = static_cast<float>(query.head_sum) + static_cast<float>(query.tail_sum);
  const float biases = list.scale * (kFineBias * sum + kCodeBias * static_cast<float>(query.fine_sum)) +
                       list.centroid_scale * kFineBias * static_cast<float>(list.centroid_sum);
  float score = tag.length * (query.offset + (product - biases) * (query.scale / kFineSteps));
  float error =
      tag.length * (kRoundingError / kFineSteps * (list.scale + query.scale * list.reach) + kFloatError);
  if (!(score + query.margin * error >= query.threshold)) return;
  if (query.precise != 0) {
    vector_.resize(shard_->dim);
    std::memcpy(vector_.data(), nibbles_[number] + width_ / 2, vector_.size() * sizeof(float));
    score = Dot(vector_.data(), shard_->Row(place).data(), vector_.size());
    error = 0;
    ++stats_.rows_read;
    // Once the limit is full, a tie cannot improve the hits.
    if (!(score >= query.threshold) || (score == query.threshold && job.hits >= query.limit)) return;
  }
  if (hits_.Add(number, {tag.id, score, Hit::Pack(error, label & 0xff)})) {
    lanes_[number / kBlockSize].threshold[number % kBlockSize] = query.threshold;
  }
}

}  // namespace genpin
