// Runs the real gateway against simulated replicas of a whole large catalog. See README.md.
//   ladder_lab dump INDEX USERS COUNT QUERIES FILE   keeps each query's best items, found by brute force
//   ladder_lab play INDEX USERS COUNT QUERIES FILE   plays them for each line of input, such as "HEAD=0.9"
#include <fstream>
#include <iostream>
#include <mutex>
#include <sstream>

#include "absl/strings/str_format.h"
#include "base/threads.h"
#include "hwy/targets.h"
#include "knob.h"
#include "requests.h"
#include "search/fit/fit.h"
#include "search/format/description.h"
#include "search/scan/selected_hits.h"

namespace genpin {
namespace {

struct Best {
  int64_t id;
  int32_t value;
  float score;
  float given;
  float reach;
};
using Heads = std::vector<std::vector<Best>>;

Heads Dump(const pb::IndexDescription& index, const Path& directory, const pb::SearchSettings& settings,
           const Searcher& searcher, std::span<const Query> queries) {
  constexpr size_t kAtOnce = 64;
  constexpr size_t kRows = 96;
  const size_t dim = index.dim();
  Matrix units(queries.size(), dim);
  std::vector<float> least(queries.size());
  for (size_t i = 0; i < queries.size(); ++i) {
    Query deep = queries[i];
    deep.count *= 7;
    deep.excluded = {};
    Selection filter{.filter = deep.selection == nullptr ? Filter() : deep.selection->filter};
    deep.selection = &filter;
    const std::string request = SearchBatch(searcher, {&deep, 1}, nullptr).Plan();
    std::string_view rest = request;
    QueryHeader header;
    Consume(rest, &header);
    Consume(rest, units.row(i).data(), dim);
    least[i] = header.threshold;
  }
  const Rotation rotation = Rotation::Make(dim, 1, settings).value();
  const Eigen::VectorXd lengths = rotation.Rotate(ViewOf(Flat(units), dim)).lengths;
  Heads heads(queries.size());
  for (int shard = 0; shard < index.shards_size(); ++shard) {
    if (!std::filesystem::exists(directory / index.shards(shard).name())) break;
    const Items items = LoadShardItems(index, shard, directory / index.shards(shard).name()).value();
    const std::vector<float> rows = items.rows.Copy();
    const MatrixView centroids = ViewOf(items.centroids, dim);
    std::vector<float> radii(items.size());
    ParallelFor(queries.size() / kAtOnce, [&](size_t block) {
      const PackedMatrix<float> packed(units.middleRows(block * kAtOnce, kAtOnce).transpose());
      const Eigen::Map<const Eigen::Array<float, 1, kAtOnce>> own_least(&least[block * kAtOnce]);
      RowMajor<float> scores(kRows, kAtOnce);
      for (size_t item = 0; item < items.size(); ++item) {
        if (item % kRows == 0)
          packed.Multiply(&rows[item * dim], std::min(kRows, items.size() - item), scores.data());
        const Eigen::Map<const Eigen::Array<float, 1, kAtOnce>> own(RowOf(scores, item % kRows).data());
        if (!((own - own_least).maxCoeff() > 0)) continue;
        for (size_t k = 0, i = block * kAtOnce; k < kAtOnce; ++k, ++i) {
          static const Selection kNone;
          const Selection& selection = queries[i].selection == nullptr ? kNone : *queries[i].selection;
          if (own[k] <= least[i] || !Admits(selection.filter, items.attributes, item)) continue;
          if (radii[item] == 0) {
            const RowMajor<double> residual =
                (ViewOf({&rows[item * dim], dim}, dim) - centroids.row(items.runs[item])).cast<double>();
            radii[item] = rotation.Map(residual).norm();
          }
          const auto values = selection.cap ? items.attributes.columns[selection.cap->attribute][item]
                                            : std::span<const Value>();
          heads[i].push_back({items.ids[item], static_cast<int32_t>(values.empty() ? 0 : values[0]), own[k],
                              units.row(i).dot(centroids.row(items.runs[item])),
                              static_cast<float>(radii[item] * lengths[i])});
        }
      }
    });
    std::cerr << shard << ' ';
  }
  return heads;
}

ChanceCode ChanceOf(const Best& best, const QueryHeader& header, const LossTable& table) {
  if (header.caution != Caution::kLoose) return kNoChance;
  const auto depth = [](double value) { return -kLevelsPerE * std::log(std::max(value, 1e-30)); };
  const double need = std::ceil(depth(header.threshold - best.given)) + std::ceil(-depth(best.reach));
  const double has = 1 + depth((best.score - best.given) / std::max(best.reach, 1e-30F));
  return table.Code(std::clamp<double>(need + header.extra_depth, 0, kDepths - 1),
                    std::clamp<double>(has, 0, kDepths - 1));
}

// About an hour's. They are ids of no item, so they only cost their look-ups.
std::shared_ptr<const IdSet> TakenDown() {
  std::vector<int64_t> ids(18'000);
  std::iota(ids.begin(), ids.end(), -1'000'000);
  return std::make_shared<const IdSet>(ids);
}

// The first round of each query, from 16 replicas.
void Play(const Searcher& searcher, std::span<const Query> queries, const Heads& heads) {
  constexpr size_t kReplicas = 16;
  std::array<std::vector<uint32_t>, kReplicas> shards;
  for (uint32_t shard = 0; shard < searcher.shards(); ++shard) shards[shard % kReplicas].push_back(shard);
  std::map<std::string, double> sums;
  std::mutex mutex;
  const auto taken_down = TakenDown();
  ParallelFor(queries.size(), [&](size_t i) {
    const double began = ThreadCpuSeconds();
    SearchBatch batch(searcher, queries.subspan(i, 1), taken_down);
    const std::string request = batch.Plan();
    const double planned = ThreadCpuSeconds();
    std::string_view rest = request;
    QueryHeader header;
    Consume(rest, &header);
    std::array<std::vector<Hit>, kReplicas> hits;
    double all = 0;
    float deepest = INFINITY;
    for (const Best& best : heads[i]) {
      deepest = std::min(deepest, best.score);
      if (best.score < header.threshold) continue;
      const ChanceCode chance = ChanceOf(best, header, searcher.loss_table());
      hits[static_cast<size_t>(all++) % kReplicas].push_back(
          {.id = best.id, .score = best.score, .chance = chance, .has_value = true, .value = best.value});
    }
    std::array<std::string, kReplicas> bytes;
    std::vector<ScanReply> replies;
    for (size_t at = 0; at < kReplicas; ++at) {
      AppendHits(bytes[at], hits[at], {header.threshold});
      replies.push_back({shards[at], bytes[at]});
    }
    const double scanned = ThreadCpuSeconds();
    float last = header.threshold;
    const SearchBatch::Setbacks setbacks = batch.Merge(replies, [&](size_t, const Answer& answer) {
      if (!answer.hits.empty()) last = answer.hits.back().score;
    });
    const double merged = ThreadCpuSeconds();
    const bool loose = header.caution == Caution::kLoose;
    const std::lock_guard lock(mutex);
    sums["planning_us"] += 1e6 * (planned - began);
    sums["merging_us"] += 1e6 * (merged - scanned);
    const double head = std::ranges::count_if(heads[i], [&](const Best& best) { return best.score >= last; });
    sums["hits"] += all;
    if (loose) sums["loose_hits"] += all, sums["loose_head"] += head;
    sums["head"] += head;
    sums["strict%"] += loose ? 0 : 100;
    sums["extra"] += header.extra_depth;
    // A rough model of the replicas' time: a depth costs 3%, and strict bars as much as 23 depths.
    const double scan = std::pow(all / queries[i].count / 2.5, 0.45);
    const int depths = loose ? header.extra_depth - searcher.loss_table().usual_extra_depth : 23;
    sums["cost"] += scan * (std::exp(0.03 * depths) + (batch.finished() ? 0 : 2));
    if (header.threshold < deepest) return void(sums["beyond%"] += 100);
    for (size_t cause = 0; cause < setbacks.size(); ++cause)
      sums[absl::StrCat(kSetbackNames[cause], "%")] += 100 * setbacks[cause];
    if (KNOB(VERBOSE, 0) > 0)
      absl::PrintF("Q %d %d %g %d %d %d %d %d %g\n", i, queries[i].excluded.size(), all, loose,
                   header.extra_depth, setbacks[0], setbacks[2], setbacks[3], head);
  });
  for (const auto& [name, sum] : sums) absl::PrintF(" %s %.3f", name, sum / queries.size());
  std::cout << std::endl;
}

// Only plans, in frames as a gateway does.
void PlanAll(const Searcher& searcher, std::span<const Query> queries) {
  constexpr size_t kFrame = 8;
  const auto taken_down = TakenDown();
  const double began = ThreadCpuSeconds();
  for (size_t first = 0; first + kFrame <= queries.size(); first += kFrame)
    SearchBatch(searcher, queries.subspan(first, kFrame), taken_down).Plan();
  absl::PrintF(" planning_us %.1f\n", 1e6 * (ThreadCpuSeconds() - began) / queries.size());
}

}  // namespace
}  // namespace genpin

int main(int /*argc*/, char** argv) {
  using namespace genpin;
  if (KNOB(AVX2, 0) > 0) hwy::DisableTargets(HWY_AVX2 - 1);
  const Path directory = argv[2];
  const Path users = argv[3];
  const auto index = ReadIndexDescription(directory).value();
  const auto settings =
      FitSearch(directory, ReadArray<float>(users / "histories.f32"), {}, [](auto...) {}).value().settings();
  const auto searcher = Searcher::Open(index, settings, directory / index.routing().name()).value();
  Requests requests(users, index, std::stoi(argv[4]));
  const std::vector<Query> queries = requests.Take(std::stoi(argv[5]));
  if (std::string_view(argv[1]) == "dump") {
    std::ofstream out(argv[6], std::ios::binary);
    for (const std::vector<Best>& head : Dump(index, directory, settings, *searcher, queries)) {
      const size_t size = head.size();
      out.write(reinterpret_cast<const char*>(&size), sizeof size);
      out.write(reinterpret_cast<const char*>(head.data()), size * sizeof(Best));
    }
    return 0;
  }
  Heads heads(queries.size());
  std::ifstream in(argv[6], std::ios::binary);
  for (std::vector<Best>& head : heads) {
    size_t size = 0;
    in.read(reinterpret_cast<char*>(&size), sizeof size);
    head.resize(size);
    in.read(reinterpret_cast<char*>(head.data()), size * sizeof(Best));
  }
  for (std::string line; std::getline(std::cin, line);) {
    std::vector<std::string> names;
    std::istringstream words(line);
    for (std::string word; words >> word;)
      setenv(names.emplace_back(word.substr(0, word.find('='))).c_str(), &word[word.find('=') + 1], 1);
    ++knob_epoch;
    std::cout << line << ':' << std::flush;
    KNOB(PLAN, 0) > 0 ? PlanAll(*searcher, queries) : Play(*searcher, queries, heads);
    for (const std::string& name : names) unsetenv(name.c_str());
  }
}
