#include "roles/controller/items/repeat_finder.h"

#include <ranges>
#include <utility>

#include "absl/synchronization/mutex.h"
#include "rollout/items/vector_sketch.h"
#include "rollout/record/peer_methods.h"
#include "search/format/homes.h"

namespace genpin {
namespace {

// At once, so that one that is slow or dead delays no addition.
constexpr size_t kCopiesAsked = 2;

// What the replicas have said so far. Thread-safe.
class Findings {
 public:
  Findings(size_t ids, size_t calls) : effects_(ids), unchecked_(ids), calls_(calls) {}

  void Hear(std::span<const int> rows, const pb::FindRepeatsResponse& response) {
    const absl::MutexLock lock(mutex_);
    for (int index = 0; const int row : rows) {
      Effects& effects = effects_[row];
      if (effects.attributes == Effect::kUnchecked) --unchecked_;
      effects.attributes = response.ignored(index) ? Effect::kIgnored : Effect::kTaken;
      if (index < response.vectors_size() && response.vectors(index) != pb::FindRepeatsResponse::UNKNOWN)
        effects.vector =
            response.vectors(index) == pb::FindRepeatsResponse::SAME ? Effect::kTaken : Effect::kIgnored;
      ++index;
    }
  }
  void EndCall() {
    const absl::MutexLock lock(mutex_);
    --calls_;
  }
  std::vector<Effects> Await() {
    const absl::MutexLock lock(mutex_);
    mutex_.AwaitWithTimeout({this, &Findings::Done}, absl::FromChrono(kFindRepeatsTimeout));
    return effects_;
  }

 private:
  bool Done() const ABSL_SHARED_LOCKS_REQUIRED(mutex_) { return unchecked_ == 0 || calls_ == 0; }

  absl::Mutex mutex_;
  std::vector<Effects> effects_ ABSL_GUARDED_BY(mutex_);
  size_t unchecked_ ABSL_GUARDED_BY(mutex_);
  size_t calls_ ABSL_GUARDED_BY(mutex_);
};

// About some rows of an addition.
class Question final : public rpc::ClientCall {
 public:
  Question(const pb::FindRepeatsRequest& addition, std::vector<int> rows, std::shared_ptr<Findings> findings)
      : rows_(std::move(rows)), findings_(std::move(findings)) {
    request_.set_manifest(addition.manifest());
    request_.set_position(addition.position());
    for (const int row : rows_) {
      request_.add_ids(addition.ids(row));
      request_.add_digests(addition.digests(row));
      const float* const sketch = addition.sketches().data() + (row * VectorSketch().size());
      request_.mutable_sketches()->Add(sketch, sketch + VectorSketch().size());
    }
  }

  bool Pull(std::string& out, bool /*going_away*/) override {
    rpc::AppendMessage(request_, out);
    return true;
  }
  absl::Status OnMessage(std::string_view message) override {
    pb::FindRepeatsResponse response;
    if (!response.ParseFromString(message) || response.ignored_size() != request_.ids_size())
      return absl::DataLossError("its reply is malformed");
    findings_->Hear(rows_, response);
    return absl::OkStatus();
  }
  void OnDone(const absl::Status& /*status*/) override { findings_->EndCall(); }

 private:
  const std::vector<int> rows_;
  const std::shared_ptr<Findings> findings_;
  pb::FindRepeatsRequest request_;
};

}  // namespace

std::vector<Effects> RepeatFinder::Find(const LiveNodes& nodes, const pb::ClusterConfig& config,
                                        const pb::GenerationRef& generation,
                                        const pb::FindRepeatsRequest& addition) {
  const std::vector<Group> groups = GroupsOf(nodes, config, generation);
  std::map<uint32_t, std::vector<int>> by_shard;
  for (int row = 0; const int64_t id : addition.ids())
    by_shard[HomeShard(id, ShardGroups(groups).size())].push_back(row++);
  std::map<std::string, std::vector<int>> by_replica;
  for (const auto& [shard, rows] : by_shard) {
    const auto ready = [&](const pb::NodeStatus* node) { return IsReady(*node, generation, shard); };
    for (const auto* node : groups[shard] | std::views::filter(ready) | std::views::take(kCopiesAsked))
      std::ranges::copy(rows, std::back_inserter(by_replica[node->member().peer_address()]));
  }
  const auto findings = std::make_shared<Findings>(addition.ids_size(), by_replica.size());
  for (auto& [address, rows] : by_replica) {
    loop_.Post(std::bind_front(&RepeatFinder::Ask, this, address,
                               std::make_shared<Question>(addition, std::move(rows), findings)));
  }
  return findings->Await();
}

void RepeatFinder::Ask(const std::string& address, std::shared_ptr<rpc::ClientCall> call) {
  const absl::StatusOr<HostPort> server = HostPort::Parse(address);
  if (!server.ok()) return call->OnDone(server.status());
  std::erase_if(connections_, [](const auto& one) { return !one.second->TakesCalls(); });
  std::shared_ptr<rpc::ClientConnection>& connection = connections_[address];
  if (connection == nullptr)
    connection = rpc::ClientConnection::Open(loop_.io(), *server, tls_, Dialing::kAnyNode);
  connection->Begin(kFindRepeatsMethod, kFindRepeatsTimeout.count(), std::move(call));
}

}  // namespace genpin
