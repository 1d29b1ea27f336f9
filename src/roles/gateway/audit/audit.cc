#include "roles/gateway/audit/audit.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <utility>

#include "absl/random/random.h"
#include "io/net/timer.h"
#include "io/sections/position.h"
#include "roles/gateway/generation.h"

namespace genpin {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

// Audits cost at most this share of the replicas' serving CPU, and so less of the cluster's.
constexpr double kCpuShare = 0.02;
// An exact search reads every row once for the whole batch.
constexpr size_t kBatchSamples = 32;
// Samples are spread out, so that they do not all come from one caller.
constexpr Duration kSampleGap = milliseconds(5);
// A batch keeps its generation resident, so it does not wait long for samples, or for replicas.
constexpr Duration kLongestGathering = seconds(2);
constexpr Duration kLongestSearch = seconds(20);

struct AuditedAnswer {
  std::vector<float> vector;
  uint32_t count;
  std::vector<int64_t> excluded;
  std::vector<int64_t> served;
  std::vector<float> scores;
  std::optional<Selection> selection;  // without its Bloom filter, until the search
  std::string seen;
  uint32_t min_per_vector = 0;
  // If it is a source, the items that those before it took.
  EarlierItems earlier;
  uint32_t earlier_count = 0;
};

AuditedAnswer SampleOf(const Query& query, const Answer& answer) {
  AuditedAnswer sample{.vector = {query.vector.begin(), query.vector.end()},
                       .count = query.count,
                       .excluded = {query.excluded.begin(), query.excluded.end()},
                       .served = {answer.item_ids.begin(), answer.item_ids.end()},
                       .scores = {answer.scores.begin(), answer.scores.end()},
                       .min_per_vector = query.min_per_vector};
  if (query.selection == nullptr) return sample;
  sample.selection = {
      .filter = query.selection->filter, .cap = query.selection->cap, .boosts = query.selection->boosts};
  sample.seen = query.selection->seen.bitset();
  return sample;
}

// One of the sources, by chance. It is judged given what the earlier ones returned, as the promise is.
AuditedAnswer SampleOfASource(const Query& query, const Answer& answer) {
  const Source& source = query.sources[absl::Uniform(absl::InsecureBitGen(), 0U, query.sources.size())];
  const Answer part = PartOf(answer, source);
  AuditedAnswer sample = SampleOf(QueryOf(query, source), part);
  const std::span earlier(answer.hits.begin(), part.hits.begin());
  sample.earlier.Add(earlier);
  sample.earlier_count = earlier.size();
  return sample;
}

// Nothing if a replica cannot tell.
std::optional<IdSet> ChangedIds(const RoundResult& result) {
  std::vector<int64_t> ids;
  for (const RoundResult::Answered& answer : result.answers) {
    std::optional<std::string_view> bytes = answer.sections.Find(SectionId::kChangedIds);
    if (!bytes && PositionIn(answer.sections, SectionId::kPosition) > 0) return std::nullopt;
    for (int64_t id = 0; bytes && Consume(*bytes, &id);) ids.push_back(id);
  }
  return IdSet(ids);
}

}  // namespace

double AuditRecall(const Answer& served, const Answer& exact, const IdSet& changed) {
  constexpr float kTie = 1e-5F;
  if (exact.item_ids.empty()) return 1;
  const IdSet found(served.item_ids);
  const float last = exact.scores.back();
  const float tie = kTie * std::abs(last);
  double clearly_missed = 0;
  for (size_t i = 0; i < exact.item_ids.size(); ++i) {
    if (exact.scores[i] > last + tie && !found.contains(exact.item_ids[i])) ++clearly_missed;
  }
  const auto good = std::ranges::count_if(served.scores, [&](float score) { return score >= last - tie; });
  const double missed = std::max(clearly_missed, static_cast<double>(std::ssize(exact.item_ids) - good));
  const IdSet due(exact.item_ids);
  const auto changed_in = [&](const Answer& answer, const IdSet& other) {
    return std::ranges::count_if(answer.item_ids,
                                 [&](int64_t id) { return changed.contains(id) && !other.contains(id); });
  };
  const auto excused = static_cast<double>(changed_in(exact, found) + changed_in(served, due));
  return 1 - std::max(0., missed - excused) / static_cast<double>(exact.item_ids.size());
}

struct Audit::Batch {
  Pin pin;
  std::vector<uint32_t> missing_shards;  // of all its answers
  uint64_t position = UINT64_MAX;        // the lowest of those
  std::vector<AuditedAnswer> samples;
  std::vector<Query> queries;
  std::optional<SearchBatch> search;
  Instant give_up;
  std::vector<RecallAlarm::Finding> recalls;
};

Audit::Audit(Scatter& scatter, Workers& workers, GatewayMetrics& metrics)
    : scatter_(scatter), workers_(workers), metrics_(metrics) {}

Audit::~Audit() = default;

void Audit::Earn(uint64_t cpu_us) {
  // Credit is not saved up. An audit runs into debt, and the next waits until that is paid.
  if (credit_us_ < 0) credit_us_ += static_cast<int64_t>(kCpuShare * static_cast<double>(cpu_us));
}

void Audit::Offer(const Pin& pin, const Query& query, const Answer& answer, uint64_t position) {
  if (credit_us_ < 0 || searching_ || (!query.sources.empty() && query.sources.front().count == 0)) return;
  const Instant now = BootClock::now();
  if (now < next_sample_.load()) return;
  const absl::MutexLock lock(mutex_);
  if (searching_) return;
  next_sample_ = now + kSampleGap;
  if (!gathering_ || gathering_->pin.generation != pin.generation ||
      gathering_->pin.taken_down != pin.taken_down ||
      !std::ranges::equal(gathering_->missing_shards, answer.missing_shards)) {
    gathering_ = std::make_shared<Batch>();
    gathering_->pin = pin;
    gathering_->missing_shards.assign(answer.missing_shards.begin(), answer.missing_shards.end());
    RunAfter(workers_.io(), kLongestGathering, [this, batch = std::weak_ptr(gathering_)] {
      const absl::MutexLock lock(mutex_);
      if (gathering_ && gathering_ == batch.lock()) StartSearch(std::exchange(gathering_, nullptr));
    });
  }
  gathering_->position = std::min(gathering_->position, position);
  gathering_->samples.push_back(query.sources.empty() ? SampleOf(query, answer)
                                                      : SampleOfASource(query, answer));
  if (gathering_->samples.size() == kBatchSamples) StartSearch(std::exchange(gathering_, nullptr));
}

void Audit::StartSearch(const std::shared_ptr<Batch>& batch) {
  searching_ = true;
  workers_.Post(Priority::kAudit, [this, batch] {
    for (AuditedAnswer& sample : batch->samples) {
      Query& query = batch->queries.emplace_back(sample.vector, sample.count, sample.excluded);
      query.min_per_vector = sample.min_per_vector;
      query.earlier = {&sample.earlier, sample.earlier_count};
      if (!sample.selection) continue;
      sample.selection->seen = BloomFilter(sample.seen);
      query.selection = &*sample.selection;
    }
    batch->search.emplace(*GatewayGeneration::Of(batch->pin).searcher, batch->queries, batch->pin.taken_down,
                          SearchBatch::Mode::kExact);
    batch->give_up = BootClock::now() + kLongestSearch;
    Ask(batch);
  });
}

void Audit::Ask(const std::shared_ptr<Batch>& batch) {
  Round round = GatewayGeneration::PlanRound(batch->pin, *batch->search, batch->missing_shards, 0);
  round.sections = WithPosition(round.sections, SectionId::kChangedFrom, batch->position + 1);
  round.priority = Priority::kAudit;
  round.give_up = round.deadline = batch->give_up;
  round.done = [this, batch](RoundResult result) {
    workers_.Post(Priority::kAudit, [this, batch, result = std::move(result)] { Merge(batch, result); });
  };
  scatter_.Submit(std::move(round));
}

void Audit::Merge(const std::shared_ptr<Batch>& batch, const RoundResult& result) {
  credit_us_ -= static_cast<int64_t>(result.cpu_us);
  const std::optional<IdSet> changed = ChangedIds(result);
  if (result.end == RoundResult::End::kScanned && result.missing == batch->missing_shards && changed) {
    batch->search->Merge(result.Replies(), [&](size_t query, const Answer& exact) {
      const AuditedAnswer& sample = batch->samples[query];
      if (std::ranges::equal(exact.missing_shards, batch->missing_shards))
        batch->recalls.push_back(
            {AuditRecall({sample.served, sample.scores, {}}, exact, *changed), sample.count});
    });
    if (!batch->search->finished()) return Ask(batch);
    if (!batch->recalls.empty()) Judge(*batch);
  }
  searching_ = false;
}

void Audit::Judge(const Batch& batch) {
  const auto count = static_cast<double>(batch.recalls.size());
  double sum = 0;
  double worst = 1;
  for (const RecallAlarm::Finding& finding : batch.recalls) {
    sum += finding.recall;
    worst = std::min(worst, finding.recall);
  }
  const size_t under =
      alarm_.Judge(batch.pin.generation->key.id, GatewayGeneration::Of(batch.pin).mean_recall, batch.recalls);
  metrics_.audited.Increment(count);
  metrics_.answers_under_floor.Increment(static_cast<double>(under));
  metrics_.live_recall.Set(batch.pin.generation->key.id, sum / count, worst, BootClock::now());
}

}  // namespace genpin
