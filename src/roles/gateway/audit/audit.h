// The live audit: a few served queries are searched again exactly, and their recall is reported.
// It is an alarm, and changes nothing.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <vector>

#include "absl/synchronization/mutex.h"
#include "roles/gateway/audit/recall_alarm.h"
#include "roles/gateway/metrics/metrics.h"
#include "roles/gateway/request/workers.h"
#include "roles/gateway/scatter/scatter.h"
#include "roles/node/node.h"

namespace genpin {

// The share of `exact` that `served` holds. Items that tie with the last one stand in for each other. Each
// item that only one of them has, and that has `changed` in between, accounts for one miss.
double AuditRecall(const Answer& served, const Answer& exact, const IdSet& changed = IdSet());

// Thread-safe. One batch of samples is gathered or searched at a time.
class Audit {
 public:
  // `workers` must stop before the audit is destroyed.
  Audit(Scatter& scatter, Workers& workers, GatewayMetrics& metrics);
  ~Audit();

  // Notes CPU that replicas spent on serving. Audits spend a small share of that.
  void Earn(uint64_t cpu_us);

  // May copy the query and its answer as a sample. Nearly always it returns at once.
  void Offer(const Pin& pin, const Query& query, const Answer& answer, uint64_t position = 0);

 private:
  struct Batch;

  void StartSearch(const std::shared_ptr<Batch>& batch);
  void Ask(const std::shared_ptr<Batch>& batch);
  void Merge(const std::shared_ptr<Batch>& batch, const RoundResult& result);
  void Judge(const Batch& batch);

  Scatter& scatter_;
  Workers& workers_;
  GatewayMetrics& metrics_;
  std::atomic<int64_t> credit_us_ = 0;
  std::atomic<bool> searching_ = false;
  std::atomic<Instant> next_sample_;
  RecallAlarm alarm_;  // belongs to the batch that is being searched

  absl::Mutex mutex_;
  std::shared_ptr<Batch> gathering_;
};

}  // namespace genpin
