// The index's files, and the requests and replies inside frames. Each target searches a tiny index
// in which that one part is the fuzzer's.
#include <numeric>
#include <random>

#include "absl/log/check.h"
#include "search/index/build.h"
#include "search/index/local_index.h"
#include "target.h"

namespace genpin::fuzz {
namespace {

constexpr size_t kDim = 8;
constexpr size_t kItems = 150;
constexpr int kMostRounds = 100;

class RandomItems final : public ItemSource {
 public:
  RandomItems() {
    std::iota(ids_.begin(), ids_.end(), 1);
    std::mt19937 random(1);
    for (float& value : vectors) value = std::normal_distribution<float>()(random);
  }
  size_t dim() const override { return kDim; }
  std::span<const int64_t> ids() const override { return ids_; }
  absl::Status Read(size_t first, size_t count, float* out) const override {
    std::copy_n(&vectors[first * kDim], count * kDim, out);
    return absl::OkStatus();
  }

  std::array<float, kItems * kDim> vectors{};

 private:
  std::array<int64_t, kItems> ids_{};
};

const RandomItems kCatalog;
const std::array<Query, 2> kQueries = {Query{.vector = std::span(kCatalog.vectors).first(kDim), .count = 5},
                                       Query{.vector = std::span(kCatalog.vectors).last(kDim)}};

const LocalIndex& Index() {
  static const std::unique_ptr<LocalIndex> index = [] {
    CHECK_OK(BuildIndex(kCatalog, {.shards = 2, .training_run = "run"}, Scratch(), [](auto, auto) {}));
    return LocalIndex::Open(Scratch()).value();
  }();
  return *index;
}

pb::SearchSettings Settings(bool precise) {
  pb::SearchSettings settings;
  settings.set_precise(precise);
  settings.set_depth(3);
  settings.set_surplus(1.5);
  return settings;
}

std::string ScanOne(const Shard& shard, std::string_view request) {
  std::string reply;
  shard.Scan({&request, 1}, {&reply, 1});
  return reply;
}

// Searches to the end. `first_shard` stands in for shard 0.
void Search(std::shared_ptr<const RoutingTable> table, bool precise,
            absl::FunctionRef<std::string(std::string_view request)> first_shard) {
  const Searcher searcher(std::move(table), Settings(precise));
  SearchBatch batch(searcher, kQueries, nullptr);
  for (int round = 0; !batch.finished(); ++round) {
    CHECK_LT(round, kMostRounds);
    const ShardRequests requests = batch.Plan();
    std::array<std::string, 2> replies;
    if (!requests[0].empty()) replies[0] = first_shard(requests[0]);
    if (!requests[1].empty()) replies[1] = ScanOne(*Index().shards()[1], requests[1]);
    batch.Merge(
        std::vector<std::string_view>(replies.begin(), replies.end()),
        [](size_t query, const Answer& answer) { CHECK_LE(answer.item_ids.size(), kQueries[query].count); });
  }
}

std::string Honest(std::string_view request) { return ScanOne(*Index().shards()[0], request); }

std::vector<std::string> Requests() {
  std::vector<std::string> requests;
  for (const bool precise : {false, true}) {
    Search(Index().routing(), precise, [&](auto request) { return Honest(requests.emplace_back(request)); });
  }
  return requests;
}

std::vector<std::string> Replies() {
  std::vector<std::string> replies = Requests();
  for (std::string& reply : replies) reply = Honest(reply);
  return replies;
}

std::vector<std::string> Content(const pb::FileRef& file) {
  return {ReadFile(Scratch() / file.name()).value()};
}

void ScanRequest(std::string_view bytes) { Honest(bytes); }

void MergeReply(std::string_view bytes) {
  Search(Index().routing(), bytes.size() % 2 == 0, [&](auto) { return std::string(bytes); });
}

void OpenShard(std::string_view bytes) {
  const auto shard = Shard::Open(AsFile("fuzzed", bytes));
  if (!shard.ok()) return;
  for (const bool precise : {false, true}) {
    Search(Index().routing(), precise, [&](auto request) { return ScanOne(**shard, request); });
  }
}

void OpenRouting(std::string_view bytes) {
  absl::StatusOr<RoutingTable> table = RoutingTable::Open(AsFile("fuzzed", bytes));
  if (!table.ok() || table->dim != kDim || table->shards() != 2) return;
  Search(std::make_shared<RoutingTable>(*std::move(table)), false, Honest);
}

const Target kRequest("scan-request", Requests, ScanRequest);
const Target kReply("scan-reply", Replies, MergeReply);
const Target kShard("shard-file", [] { return Content(Index().description().shards(0)); }, OpenShard);
const Target kRouting("routing-file", [] { return Content(Index().description().routing()); }, OpenRouting);

}  // namespace
}  // namespace genpin::fuzz
