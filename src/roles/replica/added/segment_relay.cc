#include "roles/replica/added/segment_relay.h"

#include <algorithm>
#include <utility>

#include "absl/log/log.h"
#include "base/status.h"
#include "io/grpc/protocol.h"
#include "io/store/deadline.h"
#include "roles/replica/added/segment_shelf.h"
#include "rollout/items/batch_columns.h"
#include "search/format/homes.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;

constexpr size_t kThreads = 4;
constexpr size_t kMostCachedBytes = 32 << 20;
// For the cache, and for the copies of a large segment on its way out.
constexpr uint64_t kBytesToRelay = 3 * kMostCachedBytes;
constexpr Duration kCacheLife = 20s;
constexpr size_t kChunkBytes = 1 << 20;
constexpr size_t kRelaysTried = 6;
// Until the next relay is asked too. However slow the store is, only relays then read it.
constexpr Duration kHedgeDelay = 150ms;
constexpr std::chrono::milliseconds kCallTimeout = 1500ms;
constexpr std::chrono::milliseconds kCopyTimeout = 10s;
constexpr Duration kShunTime = 10s;

absl::StatusOr<pb::ItemSegment> PartOf(const pb::ItemSegment& whole, const pb::ReadSegmentRequest& request) {
  if (request.shard_count() == 0) return whole;
  pb::ItemSegment part;
  part.set_position(whole.position());
  for (const pb::ItemBatch& batch : whole.batches()) {
    std::vector<uint32_t> rows;
    for (uint32_t row = 0; const int64_t id : batch.ids()) {
      if (std::ranges::binary_search(request.shards(), HomeShard(id, request.shard_count())))
        rows.push_back(row);
      ++row;
    }
    if (rows.empty()) continue;
    pb::ItemBatch& some = *part.add_batches();
    some.set_position(batch.position());
    const std::span<const float> vectors = batch.vectors();
    const size_t dim = vectors.size() / batch.ids_size();
    for (const uint32_t row : rows) {
      some.add_ids(batch.ids(static_cast<int>(row)));
      const std::span vector = vectors.subspan(row * dim, dim);
      some.mutable_vectors()->Add(vector.begin(), vector.end());
    }
    ASSIGN_OR_RETURN(const Attributes attributes, ColumnsOf(batch));
    SetColumns(attributes.Select(rows), 0, some);
  }
  return part;
}

// What the relays have said of one segment. Thread-safe.
class Replies {
 public:
  struct Reply {
    size_t turn;  // of the relay
    absl::StatusOr<std::string> sealed;
  };

  void Add(Reply reply) {
    const absl::MutexLock lock(mutex_);
    unread_.push_back(std::move(reply));
  }
  std::optional<Reply> Next(Duration patience) {
    const absl::MutexLock lock(mutex_);
    if (!mutex_.AwaitWithTimeout({this, &Replies::Any}, absl::FromChrono(patience))) return std::nullopt;
    Reply reply = std::move(unread_.front());
    unread_.pop_front();
    return reply;
  }

 private:
  bool Any() const ABSL_SHARED_LOCKS_REQUIRED(mutex_) { return !unread_.empty(); }

  absl::Mutex mutex_;
  std::deque<Reply> unread_ ABSL_GUARDED_BY(mutex_);
};

class SegmentCall final : public rpc::ClientCall {
 public:
  SegmentCall(const google::protobuf::MessageLite& request,
              std::function<void(absl::StatusOr<std::string>)> done)
      : done_(std::move(done)) {
    rpc::AppendMessage(request, request_);
  }

  bool Pull(std::string& out, bool /*going_away*/) override {
    out += request_;
    return true;
  }
  absl::Status OnMessage(std::string_view message) override {
    pb::FileChunk chunk;
    if (!chunk.ParseFromString(message)) return absl::DataLossError("its reply is malformed");
    bytes_ += chunk.data();
    return absl::OkStatus();
  }
  void OnDone(const absl::Status& status) override { status.ok() ? done_(std::move(bytes_)) : done_(status); }

 private:
  std::string request_;
  const std::function<void(absl::StatusOr<std::string>)> done_;
  std::string bytes_;
};

}  // namespace

void ReplyInChunks(const std::function<absl::StatusOr<std::string>(std::string_view)>& serve,
                   const CallQueue::Calls& calls) {
  for (const auto& call : calls) {
    const absl::StatusOr<std::string> reply = serve(call->request());
    std::string messages;
    for (size_t first = 0; reply.ok() && first < reply->size(); first += kChunkBytes) {
      pb::FileChunk chunk;
      chunk.set_data(std::string_view(*reply).substr(first, kChunkBytes));
      rpc::AppendMessage(chunk, messages);
    }
    call->End(reply.status(), std::move(messages));
  }
}

SegmentRelay::SegmentRelay(ItemLog log, std::shared_ptr<MemoryLedger> ledger)
    : log_(log),
      ledger_(std::move(ledger)),
      calls_(kThreads, 0, std::bind_front(ReplyInChunks, std::bind_front(&SegmentRelay::Serve, this))) {}

absl::StatusOr<std::string> SegmentRelay::Serve(std::string_view bytes) {
  pb::ReadSegmentRequest request;
  const std::optional<SegmentName> name =
      request.ParseFromString(bytes) ? SegmentName::Parse(request.name()) : std::nullopt;
  if (!name) return absl::InvalidArgumentError("the request is malformed");
  if (ledger_->spare() < kBytesToRelay) return absl::ResourceExhaustedError("it is short of memory");
  // The segment, its part, and that once more when sealed.
  const std::unique_ptr<MemoryEntry> loan = ledger_->Borrow(3 * name->bytes);
  const StoreDeadline deadline(2 * kCallTimeout);
  ASSIGN_OR_RETURN(const auto whole, Get(request.training_run(), *name));
  ASSIGN_OR_RETURN(const pb::ItemSegment part, PartOf(*whole, request));
  return StoreLayout::Seal(part);
}

absl::StatusOr<std::shared_ptr<const pb::ItemSegment>> SegmentRelay::Get(std::string_view run,
                                                                         const SegmentName& name) {
  const std::string key = name.ToString();
  absl::ReleasableMutexLock finding(mutex_);
  const std::shared_ptr<Cached> cached = cache_.try_emplace(key, std::make_shared<Cached>()).first->second;
  finding.Release();
  const absl::MutexLock reading(cached->mutex);
  if (cached->segment != nullptr) return cached->segment;
  absl::StatusOr<pb::ItemSegment> segment = log_.ReadSegment(run, name);
  {
    const absl::MutexLock lock(mutex_);
    bytes_ += arrivals_.emplace_back(key, segment.ok() ? segment->ByteSizeLong() : 0, BootClock::now()).bytes;
  }
  Upkeep();
  RETURN_IF_ERROR(segment.status());
  return cached->segment = std::make_shared<const pb::ItemSegment>(*std::move(segment));
}

void SegmentRelay::Upkeep() {
  const absl::MutexLock lock(mutex_);
  const Instant old = BootClock::now() - kCacheLife;
  for (; !arrivals_.empty() &&
         (bytes_ > kMostCachedBytes || ledger_->spare() < kBytesToRelay || arrivals_.front().at < old);
       arrivals_.pop_front()) {
    bytes_ -= arrivals_.front().bytes;
    cache_.erase(arrivals_.front().name);
  }
}

SegmentReader::~SegmentReader() {
  if (loop_) loop_->Stop();
}

void SegmentReader::SetRelays(std::vector<std::string> addresses) {
  const absl::MutexLock lock(mutex_);
  if (addresses == relays_) return;
  relays_ = std::move(addresses);
  std::erase_if(shunned_until_, [](const auto& one) { return one.second < BootClock::now(); });
  if (!loop_) return;
  loop_->Post([this, relays = relays_] {
    std::erase_if(connections_, [&](const auto& one) {
      const bool gone = std::ranges::count(relays, one.first) == 0;
      if (gone) one.second->Close(absl::CancelledError("it is no relay any more"));
      return gone;
    });
  });
}

absl::StatusOr<pb::ItemSegment> SegmentReader::Read(std::string_view run, const SegmentName& name,
                                                    uint32_t shard_count,
                                                    const std::vector<uint32_t>& shards) {
  pb::ReadSegmentRequest request;
  request.set_training_run(run);
  request.set_name(name.ToString());
  request.set_shard_count(shard_count);
  request.mutable_shards()->Assign(shards.begin(), shards.end());
  // A pack of changes may be too large for a relay, and each reader needs all of it.
  if (name.is_pack() && run.empty()) return log_.ReadSegment(run, name);
  if (std::optional<pb::ItemSegment> segment =
          AskInTurn(RelaysFor(name), request, name.is_pack() ? 4 * kHedgeDelay : kHedgeDelay))
    return *std::move(segment);
  RETURN_IF_ERROR(StoreDeadline::Check());
  ASSIGN_OR_RETURN(const pb::ItemSegment whole, log_.ReadSegment(run, name));
  return PartOf(whole, request);
}

absl::StatusOr<std::string> SegmentReader::Call(const std::string& peer, const char* method,
                                                const google::protobuf::MessageLite& request) {
  const auto replies = std::make_shared<Replies>();
  const auto done = [replies](absl::StatusOr<std::string> bytes) { replies->Add({0, std::move(bytes)}); };
  RETURN_IF_ERROR(Ask(peer, method, request, kCopyTimeout, done));
  std::optional<Replies::Reply> reply = replies->Next(kCopyTimeout);
  return reply ? std::move(reply->sealed) : absl::UnavailableError("it does not answer");
}

std::vector<std::string> SegmentReader::RelaysFor(const SegmentName& name) {
  const absl::MutexLock lock(mutex_);
  const Instant now = BootClock::now();
  std::vector<std::string> chosen;
  for (size_t i = 0; i < relays_.size() && chosen.size() < kRelaysTried; ++i) {
    const std::string& relay = relays_[(Mix(name.position) % relays_.size() + i) % relays_.size()];
    const auto shunned = shunned_until_.find(relay);
    if (shunned == shunned_until_.end() || shunned->second < now) chosen.push_back(relay);
  }
  return chosen;
}

std::optional<pb::ItemSegment> SegmentReader::AskInTurn(std::span<const std::string> relays,
                                                        const pb::ReadSegmentRequest& request,
                                                        Duration hedge_delay) {
  const auto replies = std::make_shared<Replies>();
  size_t asked = 0;
  for (size_t failed = 0; failed < relays.size() && StoreDeadline::Check().ok();) {
    if (asked < relays.size()) {
      const auto done = [replies, turn = asked](absl::StatusOr<std::string> sealed) {
        replies->Add({turn, std::move(sealed)});
      };
      if (const absl::Status sent = Ask(relays[asked++], kReadSegmentMethod, request, kCallTimeout, done);
          !sent.ok())
        done(sent);
    }
    const std::optional<Replies::Reply> reply =
        replies->Next(asked < relays.size() ? hedge_delay : kCallTimeout);
    if (!reply && asked == relays.size()) break;
    if (!reply) continue;
    if (std::optional<pb::ItemSegment> segment =
            reply->sealed.ok() ? UnsealSegment(*reply->sealed) : std::nullopt) {
      Shun(relays.first(reply->turn), "another was faster");
      return segment;
    }
    Shun(relays.subspan(reply->turn, 1),
         reply->sealed.ok() ? "its reply is damaged" : reply->sealed.status().message());
    ++failed;
  }
  Shun(relays.first(asked), "it is too slow");
  return std::nullopt;
}

void SegmentReader::Shun(std::span<const std::string> relays, std::string_view why) {
  for (const std::string& relay : relays) {
    LOG_EVERY_N_SEC(INFO, 60) << "the relay " << relay << " has not passed on the item log: " << why;
    const absl::MutexLock lock(mutex_);
    shunned_until_[relay] = BootClock::now() + kShunTime;
  }
}

absl::Status SegmentReader::Ask(const std::string& relay, const char* method,
                                const google::protobuf::MessageLite& request,
                                std::chrono::milliseconds timeout,
                                std::function<void(absl::StatusOr<std::string>)> done) {
  ASSIGN_OR_RETURN(HostPort server, HostPort::Parse(relay));
  try {
    const absl::MutexLock lock(mutex_);
    if (!loop_) loop_.emplace("item-relays");
  } catch (const std::exception& error) {  // There is no thread or descriptor for it.
    return absl::UnavailableError(error.what());
  }
  const auto call = std::make_shared<SegmentCall>(request, std::move(done));
  loop_->Post([this, relay, method, timeout, server = std::move(server), call] {
    std::shared_ptr<rpc::ClientConnection>& connection = connections_[relay];
    if (connection == nullptr || !connection->TakesCalls())
      connection = rpc::ClientConnection::Open(loop_->io(), server, tls_, Dialing::kAnyNode);
    connection->Begin(method, timeout.count(), call);
  });
  return absl::OkStatus();
}

}  // namespace genpin
