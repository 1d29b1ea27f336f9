// The gRPC service Items. It is a client of the item log like any command, so a standby serves it too.
//
// A write passes through several queues. The first marks it with the log's position, and passes it on once
// its caller has shown that it still waits; see rollout/items/recent_writes.h. The second appends it. A
// change of attributes then waits in a third for its fence, marked with its own position.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "genpin/v1/items.pb.h"
#include "io/call_queue/call_queue.h"
#include "io/net/listener.h"
#include "roles/controller/items/joined_calls.h"
#include "roles/controller/items/repeat_finder.h"
#include "roles/controller/items/takedown_calls.h"
#include "rollout/items/attribute_fence.h"
#include "rollout/items/item_client.h"
#include "rollout/items/kept_runs.h"
#include "rollout/operator/operator.h"

namespace genpin {

// What it is given must outlive it.
class ItemService {
 public:
  ItemService(Etcd& etcd, Store& store, LastState last_state);
  ~ItemService();

  // Call once.
  absl::Status Listen(const std::string& address, const Security& security);

 private:
  using Calls = CallQueue::Calls;
  struct Kept {
    pb::Record record;
    std::vector<GenerationKey> in_use;  // by any model
    std::vector<KeptGeneration> generations;
    ClusterSchema schema;  // as it is stored
    Instant read_at;
  };
  using Checker = decltype(&CheckChange);

  Operator NewOperator(Environment& environment = RealEnvironment()) const;
  // As of now.
  absl::StatusOr<std::shared_ptr<const Kept>> ReadKept();
  // Declares the attributes that the calls are first to use, and ends the calls that fail.
  std::vector<CheckedCall> CheckAll(const Calls& calls, const Kept& kept, Checker check);
  void Begin(CallQueue& next, const Calls& calls) const;
  // Appends them as one change, and returns its position. Each call then has that as its mark, and its reply
  // so far in place of its request. Or else it has been ended or passed on: to `begin` if it needs a new
  // position, and to `again` if only others were refused.
  std::optional<uint64_t> Append(const JoinedCalls& joined, CallQueue& begin, CallQueue& again) const;
  void Add(const Calls& calls);
  // Gives the replies their ignored and unchecked ids. The log has the addition at `position`.
  void FindRepeats(const Kept& kept, const KeptGeneration& generation, uint64_t position,
                   JoinedCalls& joined);
  void Set(const Calls& calls);
  void Fence(const Calls& calls);
  void GetState(const Calls& calls);
  void ListMissing(const Calls& calls);
  // Each is told its mark as the position. `own` is what each is told besides.
  void Answer(const Calls& calls, std::vector<v1::ItemLogState> own = {});

  Etcd& etcd_;
  const StoreLayout catalog_;
  const ItemClient client_;
  const LastState last_state_;
  std::optional<RepeatFinder> repeat_finder_;
  absl::Mutex mutex_;
  std::shared_ptr<const Kept> kept_ ABSL_GUARDED_BY(mutex_);
  CallQueue additions_;
  CallQueue changes_;
  CallQueue new_additions_;
  CallQueue new_changes_;
  CallQueue fences_;
  CallQueue states_;
  CallQueue gaps_;
  TakedownCalls takedowns_;
  std::unique_ptr<net::Listener> listener_;
};

}  // namespace genpin
