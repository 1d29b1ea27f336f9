// A replica's network thread. It checks each frame's names, queues its scan, and sends the reply.
#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <string>

#include "io/net/event_loop.h"
#include "roles/replica/frame_listener.h"
#include "roles/replica/scan_queue.h"
#include "search/cpu/cpu_back_end.h"

namespace genpin {

struct ScanServiceOptions {
  // Thread-safe, and as those of Node. What `find` gives is a ServedShard.
  std::function<std::shared_ptr<const Resident>(uint64_t generation, uint32_t shard)> find;
  std::function<uint64_t(uint64_t generation)> floor;  // as Node::FloorBeside
  std::function<bool()> has_shards = [] { return true; };
  std::function<std::string()> cluster_id;
  std::function<Takedowns()> takedowns;
  boost::asio::ssl::context* tls = nullptr;     // must outlive the service
  const ScanBackEnd* back_end = &CpuBackEnd();  // the one that has loaded the shards
  size_t cores = 1;
  std::function<size_t()> scan_memory = [] { return SIZE_MAX; };  // bytes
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
  // Frees what it keeps only for speed.
  void FreeIdleMemory() { queue_.FreeScanners(); }
  Duration queueing() const { return queue_.queueing(); }

 private:
  void OnFrame(const std::shared_ptr<Channel>& channel, const Frame& request);
  // Adds targets for the items that were added to those of `scan`. Returns the position that all have
  // reached.
  uint64_t AddAddedItems(const Frame& request, const Takedowns& takedowns, QueuedScan& scan);
  void NoteRestoration(const Frame& inquiry);
  ServedShard::Mask MaskFor(const ServedShard& shard, const ScanTerms& scan) const;
  void Answer(Channel& channel, Frame reply, QueuedScan& scan, HitsForm form);
  void Send(Channel& channel, Frame reply);

  const ScanServiceOptions options_;
  const Sections core_pool_;
  ReplicaMetrics& metrics_;
  std::atomic<bool> draining_ = false;
  std::atomic<Instant> last_scan_;

  EventLoop loop_{"frames"};
  EventLoop hider_{"takedowns"};
  FrameListener listener_;
  std::string cluster_id_;                // the loop's
  std::deque<Restoration> restorations_;  // likewise; the newest first
  ScanQueue queue_;
};

}  // namespace genpin
