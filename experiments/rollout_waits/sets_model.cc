// As ../rollout_cost/fetch_model.cc for 192 replicas and 16 GB, where links may be slower than the orders
// allow. The gateways keep one of the store's turns for 20 s. See journal/rollout-waits.md.
//
//   sets_model STORE_MB_A_SECOND COPY_MB_A_SECOND LOAD_SECONDS wall|rate [READERS [SETS [SHARDS_EACH]]]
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
const bool fetches_beside_loads = std::getenv("BESIDE") != nullptr;  // which the keeper cannot

// What each replica has of each shard.
std::map<std::pair<std::string, uint32_t>, double> arrived;

class Replica {
 public:
  Replica(pb::NodeStatus& node, double bytes, double load_seconds)
      : node_(node), bytes_(bytes), load_seconds_(load_seconds) {}

  void Step(const pb::NodePlan& plan, double now, std::mt19937& random) {
    if (loading_ != nullptr && now >= loaded_at_) std::exchange(loading_, nullptr)->set_state(State::READY);
    if (fetching_ != nullptr) Fetch(plan, now, random);
    const auto is_free = [&](const State* own) {
      return own == nullptr && (fetches_beside_loads || (fetching_ == nullptr && loading_ == nullptr));
    };
    const double luck = std::lognormal_distribution(0., 0.3)(random);
    if (is_free(fetching_)) BeginFetch(plan, now, luck, /*from_store=*/true);
    for (State& held : *node_.mutable_generations()) {
      if (held.state() != State::FETCHED || !is_free(loading_)) continue;
      (loading_ = &held)->set_state(State::LOADING);
      loaded_at_ = now + (luck * load_seconds_);
    }
    if (is_free(fetching_) && now >= rest_until_) BeginFetch(plan, now, luck, /*from_store=*/false);
  }

 private:
  void BeginFetch(const pb::NodePlan& plan, double now, double luck, bool from_store) {
    for (const pb::FetchOrder& order : plan.orders()) {
      for (State& held : *node_.mutable_generations()) {
        if (held.state() != State::WAITING || held.shard() != order.shard() ||
            order.peer_address().empty() != from_store)
          continue;
        (fetching_ = &held)->set_state(State::FETCHING);
        order_ = order;
        rate_ = std::min<double>(order.bytes_per_second(), (from_store ? store_rate : copy_rate) / luck);
        began_ = now;
        return;
      }
    }
  }

  void Fetch(const pb::NodePlan& plan, double now, std::mt19937& random) {
    double& own = arrived[{node_.member().name(), order_.shard()}];
    const double most =
        order_.peer_address().empty() ? bytes_ : arrived[{order_.peer_address(), order_.shard()}];
    own = std::max(own, std::min(own + (rate_ * kTick), most));
    fetching_->set_bytes_done(static_cast<uint64_t>(own));
    if (own >= bytes_) {
      std::exchange(fetching_, nullptr)->set_state(State::FETCHED);
      const double cost = rests_by_rate ? bytes_ / order_.bytes_per_second() : now - began_;
      rest_until_ = began_ + cost + std::min(8., std::uniform_real_distribution(1., 4.)(random) * cost);
    } else if (own >= most && std::ranges::none_of(plan.orders(), [&](const pb::FetchOrder& one) {
                 return one.shard() == order_.shard() && one.peer_address() == order_.peer_address();
               })) {
      std::exchange(fetching_, nullptr)->set_state(State::WAITING);
    }
  }

  pb::NodeStatus& node_;
  double bytes_;
  double load_seconds_;
  State* fetching_ = nullptr;
  State* loading_ = nullptr;
  pb::FetchOrder order_;
  double rate_ = 0;
  double began_ = 0;
  double loaded_at_ = 0;
  double rest_until_ = 0;
};

void Run(int sets, int copies, int each, double bytes, double load_seconds, int seed) {
  arrived.clear();
  SampleCluster cluster(sets * each, copies);
  for (int replica = 0; replica < sets * copies; ++replica) {
    const int first = replica % sets * each;
    pb::NodeStatus& node = cluster.AddReplica(absl::StrCat("r", replica), first);
    node.mutable_member()->mutable_release()->set_version("0.8.0");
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
  CHECK_GE(count, 5)
      << "give STORE_MB_A_SECOND COPY_MB_A_SECOND LOAD_SECONDS wall|rate [READERS [SETS [SHARDS_EACH]]]";
  genpin::store_rate = 1e6 * std::stod(words[1]);
  genpin::copy_rate = 1e6 * std::stod(words[2]);
  genpin::rests_by_rate = std::string_view(words[4]) == "rate";
  if (count > 5) genpin::readers = std::stoi(words[5]);
  const int sets = count > 6 ? std::stoi(words[6]) : 16;
  const int each = count > 7 ? std::stoi(words[7]) : 4;
  for (int seed = 0; seed < 3; ++seed)
    genpin::Run(sets, 192 / sets, each, 16e9 / (sets * each), std::stod(words[3]), seed);
  absl::PrintF("\n");
}
