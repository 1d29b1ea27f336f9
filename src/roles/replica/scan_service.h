// A replica's serving thread. It reads frames, scans all that are waiting in one pass, and replies,
// with no hand-off to another thread.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "io/net/event_loop.h"
#include "io/net/timer.h"
#include "prometheus/counter.h"
#include "roles/node/latency_metric.h"
#include "roles/replica/frame_listener.h"
#include "roles/replica/scanner.h"
#include "roles/replica/stragglers.h"

namespace genpin {

struct ReplicaMetrics {
  explicit ReplicaMetrics(prometheus::Registry& registry);

  LatencyMetric latency;
  prometheus::Counter& scans;
  prometheus::Counter& queries;
  prometheus::Counter& items;
  prometheus::Counter& rows;
  prometheus::Counter& unanswered;
};

struct ScanServiceOptions {
  // Thread-safe, and as those of Node. What `find` gives is a ReplicaGeneration.
  std::function<std::shared_ptr<const Resident>(uint64_t)> find;
  std::function<uint64_t()> floor;
  std::function<std::string()> cluster_id;
  boost::asio::ssl::context* tls = nullptr;  // must outlive the service
  std::optional<Path> straggler_control;
};

class ScanService {
 public:
  ScanService(ScanServiceOptions options, ReplicaMetrics& metrics);
  ~ScanService();

  // Call once.
  absl::Status Listen(const std::string& address);
  uint16_t port() const { return listener_.port(); }

  // Tells gateways to go elsewhere, and goes on answering until they have, or for a few seconds.
  void Drain();

 private:
  struct Job {
    std::shared_ptr<Channel> channel;
    Frame request;
    std::shared_ptr<const Resident> generation;  // null unless it is exactly the one named
    Instant arrived;

    bool Expired(Instant now) const;
    const Shard& shard() const;
  };

  void OnFrame(const std::shared_ptr<Channel>& channel, Frame request);
  void Enqueue(Job job);
  void ScanSoon();
  void ScanAfterReads(int polls);
  void ScanWaiting();
  void ScanTogether(std::span<const Job> jobs);
  void Audit(Job job);
  uint8_t SeatOf(const Channel* sender) const;
  void Reply(const Job& job, FrameKind kind, Frame reply = {});

  const ScanServiceOptions options_;
  ReplicaMetrics& metrics_;
  std::atomic<bool> draining_ = false;
  std::atomic<Instant> last_scan_;

  // The rest belongs to the loop's thread.
  EventLoop loop_{"scan"};
  FrameListener listener_;
  FrameScanner scanner_;
  std::optional<Stragglers> stragglers_;
  std::string cluster_id_;

  std::vector<Job> waiting_;  // bounded by the listener's bytes
  bool scan_posted_ = false;
  Timer linger_;
  Duration usual_scan_{};
  // When each busy gateway last sent a frame. The keys are only compared.
  absl::flat_hash_map<const Channel*, Instant> senders_;

  EventLoop auditor_{"audit", 0};  // gets its thread on first need
  int audits_ = 0;
};

}  // namespace genpin
