#include "roles/gateway/audit.h"

#include <algorithm>
#include <numeric>
#include <optional>
#include <utility>

#include "absl/log/log.h"
#include "io/net/timer.h"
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
// Below this count the floor holds for the mean alone.
constexpr uint32_t kLeastCount = 200;

struct AuditedAnswer {
  std::vector<float> vector;
  uint32_t count;
  std::vector<int64_t> excluded;
  std::vector<int64_t> served;
};

}  // namespace

struct Audit::Batch {
  Pin pin;
  std::vector<AuditedAnswer> samples;
  std::vector<Query> queries;
  std::optional<SearchBatch> search;
  Instant give_up;
  std::vector<double> recalls;
};

Audit::Audit(Scatter& scatter, EventLoop& workers, GatewayMetrics& metrics)
    : scatter_(scatter), workers_(workers), metrics_(metrics) {}

Audit::~Audit() = default;

void Audit::Earn(uint64_t cpu_us) {
  // Credit is not saved up. An audit runs into debt, and the next waits until that is paid.
  if (credit_us_ < 0) credit_us_ += static_cast<int64_t>(kCpuShare * static_cast<double>(cpu_us));
}

void Audit::Offer(const Pin& pin, const Query& query, const Answer& answer) {
  if (credit_us_ < 0 || searching_ || query.count < kLeastCount || !answer.missing_shards.empty()) return;
  const Instant now = BootClock::now();
  if (now < next_sample_.load()) return;
  const absl::MutexLock lock(mutex_);
  if (searching_) return;
  next_sample_ = now + kSampleGap;
  if (!gathering_ || gathering_->pin.generation != pin.generation ||
      gathering_->pin.taken_down != pin.taken_down) {
    gathering_ = std::make_shared<Batch>();
    gathering_->pin = pin;
    RunAfter(workers_.io(), kLongestGathering, [this, batch = std::weak_ptr(gathering_)] {
      const absl::MutexLock lock(mutex_);
      if (gathering_ && gathering_ == batch.lock()) StartSearch(std::exchange(gathering_, nullptr));
    });
  }
  gathering_->samples.push_back({{query.vector.begin(), query.vector.end()},
                                 query.count,
                                 {query.excluded.begin(), query.excluded.end()},
                                 {answer.item_ids.begin(), answer.item_ids.end()}});
  if (gathering_->samples.size() == kBatchSamples) StartSearch(std::exchange(gathering_, nullptr));
}

void Audit::StartSearch(const std::shared_ptr<Batch>& batch) {
  searching_ = true;
  workers_.Post([this, batch] {
    for (const AuditedAnswer& sample : batch->samples)
      batch->queries.push_back({sample.vector, sample.count, sample.excluded});
    batch->search.emplace(*GatewayGeneration::Of(batch->pin).searcher, batch->queries, batch->pin.taken_down,
                          SearchBatch::Mode::kExact);
    batch->give_up = BootClock::now() + kLongestSearch;
    Ask(batch);
  });
}

void Audit::Ask(const std::shared_ptr<Batch>& batch) {
  scatter_.Submit(std::make_shared<SearchRound>(
      batch->pin.generation->key, batch->search->Plan(), batch->give_up,
      /*audit=*/true, [this, batch](std::vector<ShardResult> results) {
        workers_.Post([this, batch, results = std::move(results)] { Merge(batch, results); });
      }));
}

void Audit::Merge(const std::shared_ptr<Batch>& batch, const std::vector<ShardResult>& results) {
  std::vector<std::string_view> replies;
  uint32_t dearest = 0;
  for (const ShardResult& result : results) {
    replies.push_back(result.reply);
    dearest = std::max(dearest, result.cpu_us);
  }
  // A replica that did not answer in time may still have done the work.
  for (const ShardResult& result : results) credit_us_ -= result.lost ? dearest : result.cpu_us;
  if (std::ranges::none_of(results, &ShardResult::lost)) {
    batch->search->Merge(replies, [&](size_t query, const Answer& exact) {
      if (exact.missing_shards.empty())
        batch->recalls.push_back(AuditRecall(batch->samples[query].served, exact));
    });
    if (!batch->search->finished()) return Ask(batch);
    if (!batch->recalls.empty()) Judge(*batch);
  }
  searching_ = false;
}

void Audit::Judge(const Batch& batch) {
  const auto count = static_cast<double>(batch.recalls.size());
  const RecallSummary recall{.mean = std::reduce(batch.recalls.begin(), batch.recalls.end()) / count,
                             .worst = std::ranges::min(batch.recalls)};
  const Searcher& searcher = *GatewayGeneration::Of(batch.pin).searcher;
  const absl::MutexLock lock(mutex_);
  const int boost = policy_.Next(searcher.boost(), recall, BootClock::now());
  LOG_IF(WARNING, boost > searcher.boost())
      << "live recall fell to " << recall.worst << " (mean " << recall.mean
      << "), so search effort rises to level " << boost
      << "; if this lasts, publish with histories that are more like today's traffic";
  searcher.set_boost(boost);
  metrics_.audited.Increment(count);
  metrics_.SetLiveRecall(recall.mean, recall.worst);
  metrics_.boost.Set(boost);
}

}  // namespace genpin
