// One lane's connection to one replica, and what that replica holds.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "io/frames/channel.h"
#include "roles/gateway/scatter/account.h"
#include "roles/gateway/scatter/log_front.h"
#include "roles/gateway/scatter/sightings.h"
#include "roles/node/node.h"

namespace genpin {

// What the links of a lane share.
struct LinkContext {
  boost::asio::io_context& io;
  boost::asio::ssl::context* tls;
  std::shared_ptr<ByteBudget> budget;
  Sightings& sightings;
  std::string cluster_id;
  Patience patience;
  UsualLatency usual;
  uint64_t changes = 0;  // rises whenever it changes who can be asked for what
  LogFront log_front;
};

// Use only on its lane's thread.
class ReplicaLink {
 public:
  static constexpr Duration kUpkeepPeriod = std::chrono::milliseconds(100);

  // Gets a kAnswer that matches its request, a kDropped, or else null. Never called from within Send.
  using OnReply = std::function<void(const Frame*)>;

  ReplicaLink(LinkContext& context, std::shared_ptr<const ReplicaEntry> entry);
  ReplicaLink(const ReplicaLink&) = delete;
  ReplicaLink& operator=(const ReplicaLink&) = delete;
  ~ReplicaLink();

  const ReplicaEntry& entry() const { return *entry_; }
  // Takes a newer entry with the same address.
  void Update(const std::shared_ptr<const ReplicaEntry>& entry);
  // Fails what is under way. With `redial`, its callbacks find a new connection on its way.
  void Disconnect(bool redial = false);
  // Dials again at once, if its connection is of no use and another lane hears the replica.
  void FollowOtherLanes();
  // Tells its present connection from the earlier ones.
  uint64_t connection() const { return connection_; }
  // Drops its callbacks uncalled, since they may be all that keeps their exchange, and so this link, alive.
  void Abandon() { sent_.clear(); }
  // Call every kUpkeepPeriod.
  void Upkeep();

  // What it can scan of a generation of so many shards. The directory does not follow rollouts, and stands
  // still while etcd is out of reach. So the replica itself is asked in the background, and has the last
  // word.
  std::vector<uint32_t> ShardsOf(const DataName& name, uint32_t shards);
  // Asks what it holds, unless it was asked lately. One that held nothing, or whose shards have just changed,
  // may be loading, so for it only an inquiry from `since` on counts.
  void Inquire(uint64_t generation, Instant since);
  // Whether we shall know that in a moment.
  bool Unproven(uint64_t generation, Instant since) const;
  // If it has retired `generation`, the floor that it named. Otherwise 0.
  uint64_t FloorPast(uint64_t generation) const;

  // Whether it has answered on the present connection.
  bool greeted() const { return greeted_; }
  // Whether that is yet to be seen.
  bool dialling() const { return !greeted_ && failures_ == 0; }
  // By its last reply. Releases before 0.7 never say so.
  bool has_no_shards() const { return has_no_shards_; }
  // Whether it has left an inquiry unanswered from one upkeep to the next. A busy replica answers those at
  // once.
  bool silent() const { return silent_; }
  // Whether the controller should hear that it is listed as live, but does not answer. So no shard is left to
  // a replica that only seems ready. A connection alone proves nothing, since a proxy accepts any.
  bool Unreached() const;
  // Gives an idle link something to answer, so that its silence would show.
  void Probe();
  // Whether it has lately replied to a scan. If not, its last queue says nothing.
  bool in_use() const { return upkeeps_in_use_ > 0; }
  // Whether it is behind in the item log. Its answers are right, but lack the newest items.
  bool lags() const { return lagging_generation_ != 0; }
  const CorePool& pool() const { return pool_; }
  Account& account() { return account_; }
  // The part of its cores that lies in the gateway's aperture.
  void SetShare(double share) { account_.SetCapacity(share * std::max(1U, entry_->cores)); }
  // How far it is behind, or zero. One that is about to stop counts as just behind, and a silent one as last.
  Duration Arrears(Instant now) const;
  // The same for a reader of a divided set, which is behind only once its frames are worth a hedge.
  Duration ArrearsAsReader(Instant now, bool pooled) const;
  // How long its last frame of that priority queued, or its arrears if those are more.
  Duration Queueing(Priority priority, Instant now) const;

  // Before a scan under that takedown list. Sends nothing if it has just been told.
  void TellRestored(uint64_t version, uint32_t check, const std::shared_ptr<const Restored>& restored);
  // Only to a link that ShardsOf gave shards for, within the same task.
  void Send(Frame frame, OnReply on_reply);

 private:
  struct Sent {
    Instant at;
    FrameHeader header;
    std::vector<uint32_t> shards;
    OnReply on_reply;
    bool needs_pass;
  };
  struct Holdings {
    DataName name;
    uint32_t shard_count = 0;
    std::vector<uint32_t> shards;
    uint64_t floor = 0;  // that it named last
    Instant routed;      // when routes were last made from it
    Instant asked;
    Instant told;           // when the last inquiry that it has answered was sent
    bool changing = false;  // its last word differed from the one before

    // From when on its word counts for a round that began at `since`.
    Instant FreshFrom(Instant since) const;
  };

  std::span<const uint32_t> ToHold(uint32_t shard_count) const;
  Duration LeastArrears() const;
  void Connect();
  int UpkeepsBetweenDials() const;
  // Whether another lane has heard from it since our connection ended, or began to leave frames unanswered.
  bool SeenSinceLost() const { return last_seen_->load() > lost_at_; }
  // Returns what was under way.
  [[nodiscard]] std::map<uint32_t, Sent> Close();
  static void Fail(const std::map<uint32_t, Sent>& under_way);
  void OnClose(const absl::Status& status);
  void OnFrame(const Frame& reply);
  void LearnHoldings(const Sent& sent, const Frame& reply);
  void LearnPosition(const Sent& sent, const Frame& reply);
  void Ping();

  LinkContext& context_;
  std::shared_ptr<const ReplicaEntry> entry_;
  const std::shared_ptr<Sightings::Last> last_seen_;
  Instant lost_at_;
  bool following_ = false;  // FollowOtherLanes made the present connection, and it is yet to be greeted

  std::shared_ptr<Channel> channel_;
  uint64_t connection_ = 0;
  bool redialled_ = false;  // since the last upkeep
  bool greeted_ = false;
  bool draining_ = false;
  bool has_no_shards_ = false;
  bool suspected_ = false;
  bool silent_ = false;
  int failures_ = 0;  // connections in a row that have ended, but for one that is redialled at once
  // Counted in upkeeps and not in time, so that our own pause is not taken for the replica's.
  int quiet_upkeeps_ = 0;  // while it owes a reply
  int upkeeps_until_ping_ = 0;
  int upkeeps_ungreeted_ = 0;
  int upkeeps_closed_ = 0;
  int upkeeps_in_use_ = 0;
  bool needed_ = false;   // a shard has been short of copies since it was closed
  bool reached_ = false;  // this incarnation has answered

  std::shared_ptr<const Restored> told_;  // on the present connection
  uint32_t last_id_ = 0;
  std::map<uint32_t, Sent> sent_;
  std::map<uint64_t, Holdings> holdings_;  // by generation
  uint64_t lagging_generation_ = 0;
  CorePool pool_;
  Account account_;
  std::array<Duration, kPriorities> queued_{};
};

}  // namespace genpin
