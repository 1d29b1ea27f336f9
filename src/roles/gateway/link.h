// A gateway's connection to one replica, and what it has learnt about that replica.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>

#include "roles/gateway/lane.h"
#include "roles/node/node.h"

namespace genpin {

// Use only on its lane's thread.
class ReplicaLink {
 public:
  static constexpr Duration kUpkeepPeriod = std::chrono::milliseconds(100);

  // Whether to send a scan here, best first.
  enum class Standing : uint8_t {
    kGood,
    kSlow,      // its last replies were late, or it is about to stop
    kSilent,    // it owes a reply, and has sent nothing since
    kUnproven,  // do not send, but we shall know in a moment
    kUnusable,
  };

  // Gets a kAnswer that matches its request, or else null. Never called from within Send.
  using OnReply = std::function<void(const Frame*)>;

  // `on_good_news` is called when the link may have become usable.
  ReplicaLink(ShardLane& lane, ReplicaEntry entry, std::function<void()> on_good_news);
  ReplicaLink(const ReplicaLink&) = delete;
  ReplicaLink& operator=(const ReplicaLink&) = delete;
  ~ReplicaLink();

  const ReplicaEntry& entry() const { return entry_; }
  // Takes a newer entry with the same address.
  void Update(const ReplicaEntry& entry);
  // Fails what is under way.
  void Disconnect();
  // Call every kUpkeepPeriod.
  void Upkeep();

  // Asks the replica, in the background, if the directory does not list the generation as ready.
  Standing StandingFor(const ShardName& name, Instant now);
  // Whether a slow replica is due a copy of a real frame, to show that it has recovered.
  bool WantsProbe(Instant now) const;
  // A running mean of its replies' latency, or zero before the first.
  Duration latency() const { return latency_; }
  // This gateway's number among the replica's many busy ones, or 0 if it has few.
  uint8_t seat() const { return seat_; }
  Instant last_heard() const { return last_heard_; }
  // The floor that came with the last kRetired, or 0.
  uint64_t retired_below() const { return retired_below_; }

  // The standing must be kSilent or better.
  void Send(Frame frame, OnReply on_reply);

 private:
  struct Sent {
    Instant at;
    ShardName name;
    size_t sections;
    OnReply on_reply;
  };
  // What the replica itself has said about a generation, which overrules the directory.
  struct Verdict {
    enum : uint8_t { kAwaited, kHeld, kNotHeld } state = kAwaited;
    Instant asked;
  };

  void Connect();
  void OnClose(const absl::Status& status);
  void OnFrame(const Frame& reply);
  void Learn(const Sent& sent, const FrameHeader& reply, bool answered);
  Standing Holds(const ShardName& name, Instant now);

  ShardLane& lane_;
  ReplicaEntry entry_;
  const std::function<void()> on_good_news_;

  std::shared_ptr<Channel> channel_;
  bool greeted_ = false;
  int failures_ = 0;  // connections in a row that never got a greeting, or have ended
  // Counted in upkeeps and not in time, so that our own pause is not taken for the replica's.
  int silent_upkeeps_ = 0;
  int upkeeps_until_retry_ = 0;

  uint64_t last_id_ = 0;
  std::map<uint64_t, Sent> scans_;  // oldest first
  std::map<uint64_t, Sent> audits_;
  Instant last_heard_;
  Instant last_sent_;
  Duration latency_{};
  int late_replies_ = 0;  // in a row
  uint8_t seat_ = 0;
  bool draining_ = false;
  uint64_t retired_below_ = 0;
  std::map<uint64_t, Verdict> verdicts_;  // by generation
};

}  // namespace genpin
