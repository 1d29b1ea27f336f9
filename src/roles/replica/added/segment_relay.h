// Keeps the item log's load on the store from growing with the fleet.
//
// The leader names a few replicas as relays, and each segment's position picks one of them. That one reads
// the segment once, verifies it, and gives every replica the items of its own shards. So a replica gets a
// part of each segment, and goes on following the log while it is cut off from the store. If relays fail it,
// it reads the store itself.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "absl/synchronization/mutex.h"
#include "io/call_queue/call_queue.h"
#include "io/grpc/client_connection.h"
#include "io/net/event_loop.h"
#include "io/tls/asio.h"
#include "roles/node/loading/ledger.h"
#include "rollout/items/item_log.h"

namespace genpin {

inline constexpr char kReadSegmentMethod[] = "/genpin.pb.ItemRelay/ReadSegment";

// Ends each call with what `serve` makes of its request, as a stream of pb::FileChunk.
void ReplyInChunks(const std::function<absl::StatusOr<std::string>(std::string_view)>& serve,
                   const CallQueue::Calls& calls);

// Thread-safe. It must outlive the server that has its calls.
class SegmentRelay {
 public:
  // While memory is short it passes nothing on, and readers go to other relays or to the store.
  explicit SegmentRelay(ItemLog log, std::shared_ptr<MemoryLedger> ledger = std::make_shared<MemoryLedger>());

  std::shared_ptr<rpc::ServerCall> NewCall() { return calls_.NewCall(); }
  // Frees the segments that all have read by now. Call now and then.
  void Upkeep();

 private:
  struct Cached {
    absl::Mutex mutex;  // held while it is read
    std::shared_ptr<const pb::ItemSegment> segment ABSL_GUARDED_BY(mutex);
  };
  struct Arrival {
    std::string name;
    size_t bytes = 0;
    Instant at;
  };

  absl::StatusOr<std::string> Serve(std::string_view request);
  absl::StatusOr<std::shared_ptr<const pb::ItemSegment>> Get(std::string_view run, const SegmentName& name);

  const ItemLog log_;
  const std::shared_ptr<MemoryLedger> ledger_;
  absl::Mutex mutex_;
  std::map<std::string, std::shared_ptr<Cached>> cache_ ABSL_GUARDED_BY(mutex_);  // by name
  std::deque<Arrival> arrivals_ ABSL_GUARDED_BY(mutex_);
  size_t bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  CallQueue calls_;
};

// Thread-safe.
class SegmentReader {
 public:
  SegmentReader(ItemLog log, TlsContext tls) : log_(log), tls_(std::move(tls)) {}
  ~SegmentReader();

  const ItemLog& log() const { return log_; }
  void SetRelays(std::vector<std::string> addresses);

  // It has the items whose home is one of `shards`, of `shard_count`. With a count of 0, it has all.
  absl::StatusOr<pb::ItemSegment> Read(std::string_view run, const SegmentName& name,
                                       uint32_t shard_count = 0, const std::vector<uint32_t>& shards = {});
  // Calls another method of a peer that replies in chunks, and waits for all of them.
  absl::StatusOr<std::string> Call(const std::string& peer, const char* method,
                                   const google::protobuf::MessageLite& request);

 private:
  std::vector<std::string> RelaysFor(const SegmentName& name);
  // Takes the first sound reply. A relay that is cut off from the store says nothing, so none is waited out.
  std::optional<pb::ItemSegment> AskInTurn(std::span<const std::string> relays,
                                           const pb::ReadSegmentRequest& request, Duration hedge_delay);
  // Unless this fails, `done` gets the reply, on another thread.
  absl::Status Ask(const std::string& relay, const char* method, const google::protobuf::MessageLite& request,
                   std::chrono::milliseconds timeout, std::function<void(absl::StatusOr<std::string>)> done);
  void Shun(std::span<const std::string> relays, std::string_view why);

  const ItemLog log_;
  const TlsContext tls_;
  absl::Mutex mutex_;
  std::vector<std::string> relays_ ABSL_GUARDED_BY(mutex_);
  std::map<std::string, Instant> shunned_until_ ABSL_GUARDED_BY(mutex_);
  std::optional<EventLoop> loop_;  // started under the lock, with the first call
  std::map<std::string, std::shared_ptr<rpc::ClientConnection>> connections_;  // the loop's
};

}  // namespace genpin
