// What added items cost a search, by how they are cut into parts. See journal/added-parts.md.
//
//   added_items_cost WHOLE_INDEX CATALOG_INDEX ADDED_VECTORS ADDED_IDS USERS GROUPS:LIST_ITEMS:MERGE_RATIO...
//
// The first index has all items, and the second lacks the added ones. GROUPS is the number of replicas that
// divide them. Each variant takes its turn with each batch, and is timed by the thread's CPU clock.
#include <iostream>

#include "absl/strings/numbers.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_split.h"
#include "base/threads.h"
#include "commands/input/npy.h"
#include "search/cpu/cpu_back_end.h"
#include "search/fit/fit.h"
#include "search/fit/local_search.h"
#include "search/format/homes.h"
#include "search/fresh/parts.h"

namespace genpin {
namespace {

constexpr size_t kDim = 128;
constexpr size_t kBatch = 128;

template <class T>
std::vector<T> Load(const char* path) {
  const NpyFile file = NpyFile::Open(path).value();
  std::vector<T> values(file.header().rows * file.header().columns);
  if (!file.Read(0, file.header().rows, values.data()).ok()) std::abort();
  return values;
}

// As they are after a steady stream.
std::vector<size_t> PartSizes(size_t items, size_t ratio) {
  std::vector<size_t> sizes;
  for (; items >= kTailItems; items -= kTailItems) {
    sizes.push_back(kTailItems);
    while (sizes.size() > 1 && sizes.end()[-2] <= ratio * sizes.back()) {
      sizes.end()[-2] += sizes.back();
      sizes.pop_back();
    }
  }
  if (items > 0) sizes.push_back(items);
  return sizes;
}

struct Variant {
  std::string name;
  const LocalSearch* base;
  std::vector<std::unique_ptr<Shard>> parts;
  double gateway = 0;
  double catalog = 0;
  double added = 0;
  size_t rounds = 0;
};

void Search(Variant& variant, std::span<const float> users, ScanWorker& worker) {
  std::vector<Query> queries;
  for (size_t i = 0; i < users.size(); i += kDim) queries.push_back({users.subspan(i, kDim)});
  double last = ThreadCpuSeconds();
  const auto charge = [&](double& account) {
    account += ThreadCpuSeconds() - std::exchange(last, ThreadCpuSeconds());
  };
  SearchBatch batch(*variant.base->searcher, queries, nullptr);
  std::vector<uint32_t> numbers(variant.base->shards.size());
  std::ranges::transform(variant.base->shards, numbers.begin(), &LoadedShard::number);
  while (!batch.finished()) {
    variant.rounds += batch.open();
    const std::string request = batch.Plan();
    charge(variant.gateway);
    const auto job = ScanJob::Parse(request, kDim, batch.sections(), {});
    const auto scan = [&](const LoadedShard& shard) {
      const size_t step = CpuBackEnd().slice_runs();
      for (size_t run = 0; run < shard.runs(); run += step)
        worker.Scan(shard, run, std::min(step, shard.runs() - run), std::array{ScanReader{job.get()}});
    };
    for (const auto& shard : variant.base->shards) scan(*shard);
    charge(variant.catalog);
    for (const auto& part : variant.parts) scan(*part);
    charge(variant.added);
    const std::string reply = job->Reply();
    batch.Merge(std::array{ScanReply{numbers, reply}}, [](size_t, const Answer&) {});
    charge(variant.gateway);
  }
}

void Run(std::span<char*> arguments) {
  const std::vector<float> vectors = Load<float>(arguments[3]);
  const std::vector<int64_t> ids = Load<int64_t>(arguments[4]);
  const std::vector<float> users = Load<float>(arguments[5]);
  pb::SearchSettings settings;
  const auto open = [&](const char* directory) {
    settings = FitSearch(directory, users, {}, [](auto...) {}).value().settings();
    return LocalSearch::Open(directory, settings).value();
  };
  const LocalSearch whole = open(arguments[1]);
  const LocalSearch catalog = open(arguments[2]);
  const auto codebook =
      Codebook::For(kDim, SeedOf(ReadIndexDescription(arguments[2]).value()), settings, kGuaranteedMissChance)
          .value();

  std::vector<Variant> variants;
  variants.push_back({"one index", &whole});
  variants.push_back({"none added", &catalog});
  for (const char* name : arguments.subspan(6)) {
    std::vector<size_t> terms;
    for (const std::string_view term : absl::StrSplit(name, ':'))
      terms.push_back(std::stoul(std::string(term)));
    Variant& variant = variants.emplace_back(name, &catalog);
    for (uint32_t group = 0; group < terms[0]; ++group) {
      std::vector<size_t> own;
      for (size_t i = 0; i < ids.size(); ++i) {
        if (HomeShard(ids[i], terms[0]) == group) own.push_back(i);
      }
      for (auto next = own.begin(); const size_t size : PartSizes(own.size(), terms[2])) {
        std::vector<float> rows;
        std::vector<int64_t> row_ids;
        for (; row_ids.size() < size; ++next) {
          row_ids.push_back(ids[*next]);
          rows.insert(rows.end(), &vectors[*next * kDim], &vectors[*next * kDim] + kDim);
        }
        Items items{.dim = kDim};
        items.rows = items.Keep(std::move(rows));
        items.ids = items.Keep(std::move(row_ids));
        items = items.Regrouped(terms[1]);
        Tiles tiles = Tiles::Build(items, codebook->rotation()).value();
        variant.parts.push_back(std::make_unique<Shard>(std::move(items), std::move(tiles), codebook));
      }
    }
  }
  const std::unique_ptr<ScanWorker> worker = CpuBackEnd().NewWorker();
  size_t queries = 0;
  for (; (queries + kBatch) * kDim <= users.size(); queries += kBatch) {
    for (Variant& variant : variants)
      Search(variant, std::span(users).subspan(queries * kDim, kBatch * kDim), *worker);
  }
  const auto total = [](const Variant& one) { return one.gateway + one.catalog + one.added; };
  for (const double us = 1e6 / static_cast<double>(queries); const Variant& one : variants) {
    std::cout << absl::StrFormat(
        "%-14s %3d parts: gateway %4.0f, catalog %4.0f, added %4.0f us; %.2f times; %.3f rounds\n", one.name,
        one.parts.size(), one.gateway * us, one.catalog * us, one.added * us, total(one) / total(variants[0]),
        static_cast<double>(one.rounds) * us / 1e6);
  }
}

}  // namespace
}  // namespace genpin

int main(int argc, char** argv) { genpin::Run({argv, static_cast<size_t>(argc)}); }
