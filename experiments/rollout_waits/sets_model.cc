// As ../rollout_cost/fetch_model.cc for 16 sets of 12 with four shards of 250 MB, where links may be slower
// than the orders allow. The gateways keep one of the store's turns for 20 s. See journal/rollout-waits.md.
//
//   sets_model STORE_MB_A_SECOND COPY_MB_A_SECOND LOAD_SECONDS wall|rate [READERS]
#include <deque>
#include <random>
#include <ranges>

#include "absl/log/check.h"
#include "absl/strings/str_format.h"
#include "roles/controller/placement/fetch_plan.h"
#include "testing/sample_cluster.h"

namespace genpin {
namespace {

using State = pb::GenerationStatus;

constexpr double kTick = 0.1;
constexpr size_t kTicksUntilAnOrderArrives = 3;

double store_rate = 0;
double copy_rate = 0;
bool rests_by_rate = false;
uint32_t readers = 8;

class Replica {
 public:
  Replica(pb::NodeStatus& node, double bytes, double load_seconds)
      : node_(node), bytes_(bytes), load_seconds_(load_seconds) {}

  void Step(const pb::NodePlan& plan, double now, std::mt19937& random) {
    if (busy_ != nullptr && now < until_) {
      busy_->set_bytes_done(busy_->bytes_done() + 1);
      return;
    }
    if (busy_ != nullptr) {
      const bool loaded = busy_->state() == State::LOADING;
      busy_->set_state(loaded ? State::READY : State::FETCHED);
      const double cost = rests_by_rate ? cost_ : took_;
      if (!loaded)
        rest_until_ =
            now - took_ + cost + std::min(8., std::uniform_real_distribution(1., 4.)(random) * cost);
      busy_ = nullptr;
    }
    luck_ = std::lognormal_distribution(0., 0.3)(random);
    if (!BeginFetch(plan, now, /*from_store=*/true) && !BeginLoad(now) && now >= rest_until_)
      BeginFetch(plan, now, /*from_store=*/false);
  }

 private:
  bool BeginFetch(const pb::NodePlan& plan, double now, bool from_store) {
    for (const pb::FetchOrder& order : plan.orders()) {
      for (State& held : *node_.mutable_generations()) {
        if (held.state() == State::WAITING && held.shard() == order.shard() &&
            order.peer_address().empty() == from_store) {
          cost_ = bytes_ / static_cast<double>(order.bytes_per_second());
          const double link = luck_ * bytes_ / (from_store ? store_rate : copy_rate);
          return Begin(held, State::FETCHING, now, std::max(cost_, link));
        }
      }
    }
    return false;
  }
  bool BeginLoad(double now) {
    for (State& held : *node_.mutable_generations()) {
      if (held.state() == State::FETCHED) return Begin(held, State::LOADING, now, luck_ * load_seconds_);
    }
    return false;
  }
  bool Begin(State& held, State::State state, double now, double seconds) {
    held.set_state(state);
    busy_ = &held;
    took_ = seconds;
    until_ = now + seconds;
    return true;
  }

  pb::NodeStatus& node_;
  double bytes_;
  double load_seconds_;
  State* busy_ = nullptr;
  double luck_ = 1;
  double cost_ = 0;
  double took_ = 0;
  double until_ = 0;
  double rest_until_ = 0;
};

void Run(int sets, int copies, int each, double bytes, double load_seconds, int seed) {
  SampleCluster cluster(sets * each, copies);
  for (int replica = 0; replica < sets * copies; ++replica) {
    const int first = replica % sets * each;
    pb::NodeStatus& node = cluster.AddReplica(absl::StrCat("r", replica), first);
    for (int shard = first + 1; shard < first + each; ++shard)
      node.mutable_member()->mutable_assignment()->mutable_layouts(0)->add_shards(shard);
  }
  cluster.AddGateway("g");
  cluster.Serve(1);
  *cluster.record.mutable_staged() = cluster.Generation(2);
  cluster.SetAll(2, State::WAITING);
  std::map<std::string, Replica> replicas;
  Plans plans;
  for (auto& [name, node] : cluster.nodes) {
    for (State& held : *node.mutable_generations()) held.set_bytes_total(static_cast<uint64_t>(bytes));
    if (!IsGateway(node)) replicas.try_emplace(name, node, bytes, load_seconds);
    plans[name];
  }
  std::mt19937 random(seed);
  FetchPlanner planner({.readers = readers});
  std::deque<Plans> on_the_way(kTicksUntilAnOrderArrives, plans);
  double each_somewhere = 0;
  for (double now = 0;; now += kTick, cluster.now += std::chrono::milliseconds(100)) {
    cluster.Set("g", 2, now < 20 ? State::FETCHING : State::FETCHED)
        .set_bytes_done(static_cast<uint64_t>(now));
    planner.Update(Records(cluster.record), cluster.nodes, cluster.now, plans);
    on_the_way.push_back(plans);
    for (auto& [name, replica] : replicas) replica.Step(on_the_way.front().at(name), now, random);
    on_the_way.pop_front();
    std::multiset<uint32_t> ready;
    for (const pb::NodeStatus& node : std::views::values(cluster.nodes)) {
      for (const State& held : node.generations()) {
        if (held.generation().id() == 2 && held.state() == State::READY) ready.insert(held.shard());
      }
    }
    if (std::ssize(std::set(ready.begin(), ready.end())) < sets * each) each_somewhere = now;
    if (std::ssize(ready) < sets * each * copies) continue;
    absl::PrintF("%.0f/%.0f  ", each_somewhere, now);  // each shard is ready somewhere, and everywhere
    return;
  }
}

}  // namespace
}  // namespace genpin

int main(int count, char** words) {
  CHECK_GE(count, 5) << "give STORE_MB_A_SECOND COPY_MB_A_SECOND LOAD_SECONDS wall|rate [READERS]";
  genpin::store_rate = 1e6 * std::stod(words[1]);
  genpin::copy_rate = 1e6 * std::stod(words[2]);
  genpin::rests_by_rate = std::string_view(words[4]) == "rate";
  if (count > 5) genpin::readers = std::stoi(words[5]);
  for (int seed = 0; seed < 3; ++seed) genpin::Run(16, 12, 4, 250e6, std::stod(words[3]), seed);
  absl::PrintF("\n");
}
