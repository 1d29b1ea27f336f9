// Gives one index's lists to shards in several ways, and measures the product's search on each.
#include <cmath>
#include <numeric>

#include "absl/container/flat_hash_map.h"
#include "absl/log/check.h"
#include "absl/strings/str_format.h"
#include "dealing/rig.h"
#include "dealing/workload.h"
#include "index/clustering.h"

namespace genpin {
namespace {

struct Layout {
  std::string name;
  std::vector<std::vector<Piece>> shards;
  uint32_t ways = 1;  // neighbouring shards that share their lists, and get the same request
};

Layout Dealt(const MappedIndex& index) {
  Layout layout{"dealt"};
  for (size_t shard = 0; shard < index.table().shards(); ++shard)
    layout.shards.push_back(index.AsBuilt(shard));
  return layout;
}

// Lists are dealt to groups of `ways` shards. A list's items go round its group, from where the
// last list stopped.
Layout SplitUp(const MappedIndex& index, uint32_t ways) {
  const size_t shards = index.table().shards();
  CHECK_EQ(shards % ways, 0U) << "--ways must divide the number of shards";
  Layout layout{absl::StrFormat("split %d ways", ways), std::vector<std::vector<Piece>>(shards), ways};
  for (size_t shard = 0, next = 0; shard < shards; ++shard) {
    const auto group = std::span(layout.shards).subspan(shard / ways * ways, ways);
    for (const Piece& whole : index.AsBuilt(shard)) {
      for (uint32_t i = 0; i < ways; ++i) group[(next + i) % ways].push_back({whole.list, i, ways});
      next += index.Tags(whole.list).size();
    }
  }
  return layout;
}

// Runs of about `length` similar lists. All runs hold as many items, and all shards as many runs.
Layout Runs(const MappedIndex& index, size_t length) {
  const RoutingTable& table = index.table();
  Points centroids(table.lists(), table.dim);
  Lists order;
  for (uint32_t list = 0; list < table.lists(); ++list) {
    centroids.Set(list, index.Centroid(list));
    order.push_back({list});
  }
  OrderBySimilarity(centroids, order);
  const size_t runs =
      table.shards() * std::max(1L, std::lround(1.0 * table.lists() / length / table.shards()));
  Layout layout{absl::StrFormat("runs of %d", table.lists() / runs)};
  layout.shards.resize(table.shards());
  size_t items = 0;
  for (const auto& list : order) {
    layout.shards[items * runs / index.items() % table.shards()].push_back({list[0]});
    items += index.Tags(list[0]).size();
  }
  return layout;
}

// The built routing table, with its lists renumbered for a layout.
class Routes {
 public:
  Routes(const MappedIndex& index, const Layout& layout) : centroids_(CodeWidth(index.table().dim)) {
    const RoutingTable& built = index.table();
    std::vector<int8_t> codes(CodeWidth(built.dim));
    for (size_t shard = 0; shard < layout.shards.size(); shard += layout.ways) {
      for (const Piece& piece : layout.shards[shard]) {
        centroids_.Add(codes.data(), Quantize(index.Centroid(piece.list), codes.data()).scale);
        head_spreads_.push_back(built.head_spreads[piece.list]);
        tail_spreads_.push_back(built.tail_spreads[piece.list]);
        sizes_.push_back(built.sizes[piece.list]);
      }
      first_lists_.push_back(sizes_.size());
    }
    for (auto* array : {&head_spreads_, &tail_spreads_, &sizes_}) array->resize(built.sizes.size());
    const auto aligned = arena_.Take<uint8_t>(centroids_.codes().size());
    std::ranges::copy(centroids_.codes(), aligned.begin());
    table_ = std::make_shared<RoutingTable>(RoutingTable{{},
                                                         built.dim,
                                                         built.head_width,
                                                         built.mean,
                                                         built.rotation,
                                                         built.covariance,
                                                         first_lists_,
                                                         aligned,
                                                         centroids_.scales(),
                                                         head_spreads_,
                                                         tail_spreads_,
                                                         sizes_});
  }

  // Lasts as long as this object.
  const std::shared_ptr<const RoutingTable>& table() const { return table_; }

 private:
  Arena arena_;
  BlockWriter centroids_;
  std::vector<uint32_t> first_lists_{0};
  std::vector<float> head_spreads_;
  std::vector<float> tail_spreads_;
  std::vector<float> sizes_;
  std::shared_ptr<const RoutingTable> table_;
};

double Busiest(std::span<const double> work) {
  return 100 * std::ranges::max(work) / std::reduce(work.begin(), work.end());
}

void ShowCost(std::string_view traffic, const Measured& cost) {
  absl::PrintF(
      "  %-6s %.1f shards, %.1f KB, gateway %.1f us, replicas %.1f us, second rounds %.1f%%; "
      "busiest shard %.2f%% of items scanned, %.2f%% of CPU\n",
      traffic, cost.shards_asked, cost.bytes / 1000, cost.gateway_us, cost.replica_us,
      100 * cost.second_rounds, Busiest(cost.scanned_by_shard), Busiest(cost.seconds_by_shard));
}

// The share of a full answer that lies on one shard, over every pair of a user and a shard.
void ShowLoss(const MappedIndex& index, const Layout& layout, std::span<const Found> answers) {
  absl::flat_hash_map<int64_t, size_t> homes;
  for (const Found& answer : answers) {
    for (const int64_t id : answer.ids) homes[id] = 0;
  }
  for (size_t shard = 0; shard < layout.shards.size(); ++shard) {
    for (const auto& [list, first, step] : layout.shards[shard]) {
      const auto tags = index.Tags(list);
      for (size_t i = first; i < tags.size(); i += step) {
        if (const auto home = homes.find(tags[i].id); home != homes.end()) home->second = shard;
      }
    }
  }
  std::vector<double> losses;
  for (const Found& answer : answers) {
    losses.resize(losses.size() + layout.shards.size());
    for (const int64_t id : answer.ids) ++std::span(losses).last(layout.shards.size())[homes[id]];
  }
  for (double& loss : losses) loss *= 100.0 / kCount;
  std::ranges::sort(losses);
  absl::PrintF("  a lost shard takes: mean %.2f%%, p99 %.1f%%, worst %.1f%%; over half for %.3f%% of users\n",
               std::reduce(losses.begin(), losses.end()) / losses.size(), losses[losses.size() * 99 / 100],
               losses.back(), 100.0 * (losses.end() - std::ranges::upper_bound(losses, 50)) / losses.size());
}

void Show(const MappedIndex& index, const Layout& layout, std::span<const Scenario> scenarios) {
  const Routes routes(index, layout);
  const auto results =
      Measure(routes.table(), layout.shards.size(), scenarios, [&](size_t shard, Arena& arena) {
        return ProductReplica(index.Assemble(layout.shards[shard], arena));
      });
  absl::PrintF("%s: %.0f bytes an item\n", layout.name, results[0].memory_bytes / index.items());
  ShowCost("normal", results[0]);
  ShowCost("trend", results[1]);
  ShowCost("lost", results[2]);
  ShowLoss(index, layout, results[0].answers);
  if (results.size() > 3) {
    const Recall recall = Judge(results[2], results[3]);
    absl::PrintF("  recall over the other shards: mean %.4f, worst %.3f\n", recall.mean, recall.worst);
  }
}

}  // namespace
}  // namespace genpin

int main(int argc, char** argv) {
  genpin::Workload workload;
  std::vector<size_t> lengths{16, 128};
  std::vector<uint32_t> ways{4, 64};
  bool check = false;
  int repeats = 1;
  CLI::App app(
      "Compares ways to give lists to shards: in normal traffic, in a trend, and with shard 0 lost.");
  workload.AddFlags(app);
  app.add_option("--runs", lengths, "Lengths of runs of similar lists")->check(CLI::PositiveNumber);
  app.add_option("--ways", ways, "Numbers of shards to split each list over")->check(CLI::PositiveNumber);
  app.add_flag("--check", check, "Also measure recall with the shard lost, by exact search");
  app.add_option("--repeats", repeats, "The first measurement pays for growing the heap");
  CLI11_PARSE(app, argc, argv);

  const std::vector<float> normal = workload.Users(false);
  const std::vector<float> trend = workload.Users(true);
  std::vector<genpin::Scenario> scenarios{{normal, workload.Settings(), workload.batch},
                                          {trend, workload.Settings(), workload.batch},
                                          {normal, workload.Settings(), workload.batch, 0}};
  if (check) scenarios.push_back(scenarios.back().Exact());
  const genpin::MappedIndex index(workload.index);
  absl::PrintF("%d items in %d lists\n", index.items(), index.table().lists());
  for (int i = 0; i < repeats; ++i) {
    genpin::Show(index, genpin::Dealt(index), scenarios);
    for (const uint32_t count : ways) genpin::Show(index, genpin::SplitUp(index, count), scenarios);
    for (const size_t length : lengths) genpin::Show(index, genpin::Runs(index, length), scenarios);
  }
}
