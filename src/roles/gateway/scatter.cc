#include "roles/gateway/scatter.h"

#include <algorithm>
#include <map>
#include <utility>

#include "io/net/event_loop.h"
#include "io/net/timer.h"
#include "roles/gateway/exchange.h"

namespace genpin {
namespace {

constexpr size_t kMostShards = size_t{1} << 16;
constexpr int64_t kLaneBytes = int64_t{4} << 30;

std::vector<Wave> GroupIntoWaves(std::vector<std::shared_ptr<SearchRound>> rounds, const Pace& pace) {
  const Wave empty{.left = BootClock::now(), .turn = pace.Turn(), .on_beat = pace.on_beat()};
  std::vector<Wave> waves;
  for (std::shared_ptr<SearchRound>& round : rounds) {
    auto wave = std::ranges::find_if(waves, [&](const Wave& other) {
      const SearchRound& first = *other.rounds.front();
      return first.key == round->key && first.audit == round->audit && other.rounds.size() < kMaxSections &&
             first.requests.shards == round->requests.shards;
    });
    (wave == waves.end() ? waves.emplace_back(empty) : *wave).rounds.push_back(std::move(round));
  }
  return waves;
}

}  // namespace

// Serves the shards whose number leaves `index` when divided by the number of lanes.
class Scatter::LaneThread {
 public:
  LaneThread(Scatter& scatter, size_t index, GatewayMetrics& metrics)
      : scatter_(scatter),
        index_(index),
        lane_{.io = loop_.io(),
              .metrics = metrics,
              .tls = scatter.options_.tls,
              .budget = std::make_shared<ByteBudget>(kLaneBytes),
              .hedging = scatter.options_.hedging} {
    RunEvery(loop_.io(), ReplicaLink::kUpkeepPeriod, [this] {
      FollowDirectory();
      for (auto& [shard, replicas] : shards_) replicas.Upkeep();
    });
  }

  void Stop() { loop_.Stop(); }

  void Send(std::shared_ptr<const Wave> wave) {
    loop_.Post([this, wave = std::move(wave)] {
      FollowDirectory();
      const size_t shards = wave->rounds.front()->requests.shards;
      for (size_t shard = index_; shard < shards; shard += scatter_.options_.threads) {
        AskShard(lane_, ReplicasOf(shard), shard, *wave);
      }
    });
  }

 private:
  ReplicaSet& ReplicasOf(uint32_t shard) {
    return shards_.try_emplace(shard, lane_, scatter_.unreachable_[shard]).first->second;
  }

  void FollowDirectory() {
    if (lane_.cluster_id.empty()) lane_.cluster_id = scatter_.options_.cluster_id();
    auto latest = scatter_.options_.replicas();
    if (lane_.cluster_id.empty() || latest == directory_) return;
    directory_ = std::move(latest);
    std::map<uint32_t, std::vector<const ReplicaEntry*>> entries;
    for (const ReplicaEntry& entry : *directory_) {
      if (entry.shard >= kMostShards || entry.shard % scatter_.options_.threads != index_) continue;
      entries[entry.shard].push_back(&entry);
      ReplicasOf(entry.shard);
    }
    for (auto& [shard, replicas] : shards_) replicas.Update(entries[shard]);
    lane_.hedges.FitTo(shards_.size());
  }

  Scatter& scatter_;
  const size_t index_;
  EventLoop loop_{"lane"};
  ShardLane lane_;
  std::shared_ptr<const std::vector<ReplicaEntry>> directory_;
  std::map<uint32_t, ReplicaSet> shards_;  // never erased, as exchanges refer to them
};

Scatter::Scatter(ScatterOptions options, boost::asio::io_context& clock, const Pace& pace,
                 GatewayMetrics& metrics)
    : options_(std::move(options)), clock_(clock), pace_(pace), metrics_(metrics), unreachable_(kMostShards) {
  for (size_t i = 0; i < options_.threads; ++i)
    lanes_.push_back(std::make_unique<LaneThread>(*this, i, metrics));
}

Scatter::~Scatter() { Stop(); }

void Scatter::Stop() {
  for (const std::unique_ptr<LaneThread>& lane : lanes_) lane->Stop();
}

void Scatter::Submit(std::shared_ptr<SearchRound> round) {
  {
    const absl::MutexLock lock(mutex_);
    waiting_.push_back(std::move(round));
    if (waiting_.size() > 1) return;
  }
  const Duration wait = pace_.UntilNextTick();
  if (wait == Duration::zero()) return SendWaves();
  RunAfter(clock_, wait, [this] { SendWaves(); });
}

void Scatter::SendWaves() {
  std::vector<std::shared_ptr<SearchRound>> rounds;
  {
    const absl::MutexLock lock(mutex_);
    rounds.swap(waiting_);
  }
  for (Wave& grouped : GroupIntoWaves(std::move(rounds), pace_)) {
    const auto wave = std::make_shared<const Wave>(std::move(grouped));
    for (const auto& round : wave->rounds) metrics_.Time(Step::kTick, wave->left - round->planned);
    const size_t lanes = std::min<size_t>(lanes_.size(), wave->rounds.front()->requests.shards);
    for (size_t i = 0; i < lanes; ++i) lanes_[i]->Send(wave);
  }
}

}  // namespace genpin
