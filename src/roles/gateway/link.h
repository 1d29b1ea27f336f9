// One lane's connection to one replica, and what it has learnt about that replica.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "io/frames/channel.h"
#include "roles/gateway/division.h"
#include "roles/node/node.h"

namespace genpin {

// What the links of a lane share.
struct LinkContext {
  boost::asio::io_context& io;
  boost::asio::ssl::context* tls;
  std::shared_ptr<ByteBudget> budget;
  std::string cluster_id;
  uint64_t changes = 0;  // rises whenever the work should be divided anew
};

// Use only on its lane's thread.
class ReplicaLink {
 public:
  static constexpr Duration kUpkeepPeriod = std::chrono::milliseconds(100);

  // Gets a kAnswer that matches its request, or else null. Never called from within Send.
  using OnReply = std::function<void(const Frame*)>;

  ReplicaLink(LinkContext& context, ReplicaEntry entry);
  ReplicaLink(const ReplicaLink&) = delete;
  ReplicaLink& operator=(const ReplicaLink&) = delete;
  ~ReplicaLink();

  const ReplicaEntry& entry() const { return entry_; }
  // Takes a newer entry with the same address.
  void Update(const ReplicaEntry& entry);
  // Fails what is under way.
  void Disconnect();
  // Drops its callbacks uncalled, since they may be all that keeps their exchange, and so this link, alive.
  void Abandon() { sent_.clear(); }
  // Call every kUpkeepPeriod, with the median latency() of the links in use.
  void Upkeep(Duration usual);

  // What it can scan of a generation of so many shards. The directory lags, and stands still while etcd is
  // out of reach, so the replica itself is asked in the background, and has the last word.
  Division::Replica Describe(const DataName& name, uint32_t shards);
  // Whether we shall know in a moment what it holds.
  bool Unproven(uint64_t generation) const;
  // Asks again, unless it did so lately.
  void Inquire(const DataName& name, uint32_t shards);
  // If it has retired `generation`, the floor that it named. Otherwise 0.
  uint64_t FloorPast(uint64_t generation) const;

  // The running 95th percentile of its replies' latency, without the time that they were paced on purpose.
  Duration latency() const { return latency_; }
  bool InUse(Instant now) const { return now - timed_ < std::chrono::seconds(1); }
  // When a frame counts as overdue.
  Duration Patience(Priority priority) const;
  // Notes an overdue frame. If nothing else has come meanwhile, it sends an inquiry, which even a busy
  // replica answers at once. If that is overdue too, the replica is silent until anything comes.
  void Suspect(Instant now);
  // Whether it is still working through the frames from before one that was `sent` then. Such a frame is not
  // lost, and a hedge would only add to the load that it waits behind.
  bool Behind(Instant sent, Instant now) const {
    return !AnsweredSince(sent) && now - timed_ < Patience(Priority::kUrgent);
  }
  // Whether it has answered a frame that was `sent` then or later.
  bool AnsweredSince(Instant sent) const { return newest_answered_ >= sent; }
  Standing standing() const;
  // Silent for so long that load does not explain it.
  bool gone() const { return silent_upkeeps_ >= 2; }

  // Only to a link that Describe gave shards for, within the same task.
  void Send(Frame frame, OnReply on_reply);

 private:
  struct Sent {
    Instant at;
    FrameHeader header;
    std::vector<Part> parts;
    OnReply on_reply;
  };
  struct Holdings {
    std::vector<uint32_t> shards;
    bool told = false;   // by the replica
    uint64_t floor = 0;  // that it named then
    Instant asked;
  };

  void Connect();
  void OnClose(const absl::Status& status);
  void OnFrame(const Frame& reply);
  void Learn(const Sent& sent, const Frame& reply);
  void Ping();
  template <typename T>
  void Change(T& field, T value) {
    if (std::exchange(field, value) != value) ++context_.changes;
  }

  LinkContext& context_;
  ReplicaEntry entry_;

  std::shared_ptr<Channel> channel_;
  bool greeted_ = false;
  int failures_ = 0;  // connections in a row that never got a greeting, or have ended
  // Counted in upkeeps and not in time, so that our own pause is not taken for the replica's.
  int quiet_upkeeps_ = 0;  // while it owes a reply
  int silent_upkeeps_ = 0;
  int upkeeps_until_retry_ = 0;

  uint32_t last_id_ = 0;
  std::map<uint32_t, Sent> sent_;
  std::map<uint64_t, Holdings> holdings_;  // by generation
  FrameHeader report_;                     // of its last reply
  Instant heard_;
  Instant suspected_;
  Instant timed_;            // when it last gave a sample of its latency
  Instant newest_answered_;  // when the latest ordinary frame that it has answered was sent
  Duration latency_{};
  bool late_ = false;
  bool silent_ = false;
};

}  // namespace genpin
