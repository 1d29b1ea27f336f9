// The index's files, and the requests and replies inside frames. Each target searches a tiny index
// in which that one part is the fuzzer's.
#include <numeric>
#include <random>

#include "absl/log/check.h"
#include "base/sha256.h"
#include "search/build/build.h"
#include "search/cpu/cpu_back_end.h"
#include "search/filter/test_attributes.h"
#include "search/fit/local_search.h"
#include "search/format/description.h"
#include "target.h"

namespace genpin::fuzz {
namespace {
constexpr size_t kDim = 8;
constexpr size_t kItems = 150;
constexpr int kMostRounds = 4;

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

Attributes SomeAttributes() {
  std::vector<std::vector<Value>> numbers(kItems);
  std::vector<std::vector<Value>> lists(kItems);
  for (Value item = 1; std::cmp_less(item, kItems); ++item) {
    numbers[item] = {item * item % 40};
    lists[item] = {item % 2, item};
  }
  Attributes attributes;
  AddColumn(attributes, "number", pb::Attribute::INT64, numbers);
  AddColumn(attributes, "list", pb::Attribute::STRING, lists, /*list=*/true);
  return attributes;
}

const RandomItems kCatalog;
const std::string kSeen(BloomFilter::kBlockBytes, 'w');
const Selection kSelection{{{.attribute = 0, .min = 2, .max = 30},
                            {.attribute = 1, .any_of = {0, 7}},
                            {.attribute = 1, .none_of = {2, 4, 6, 8, 10, 12, 14, 16, 18}}},
                           Cap{0, 2},
                           BloomFilter(kSeen)};
const std::array<Query, 4> kQueries = {
    Query{.vector = std::span(kCatalog.vectors).first(kDim), .count = 5},
    Query{.vector = std::span(kCatalog.vectors).last(kDim), .selection = &kSelection},
    Query{.vector = std::span(kCatalog.vectors).first(2 * kDim), .selection = &kSelection},
    Query{.vector = std::span(kCatalog.vectors).last(3 * kDim), .count = 9, .min_per_vector = 2}};

const LocalSearch& Index() {
  static const LocalSearch index = [] {
    CHECK_OK(BuildIndex(
        kCatalog,
        {.shards = 2, .training_run = "run", .attributes = SomeAttributes(), .seed = 1, .sample_seed = 2},
        Scratch(), [](auto, auto) {}));
    return LocalSearch::Open(Scratch(), {}).value();
  }();
  return index;
}

pb::IndexDescription Description() {
  Index();
  return ReadIndexDescription(Scratch()).value();
}

std::string ScanOne(const LoadedShard& shard, std::string_view request, const Sections& sections) {
  static const std::unique_ptr<ScanWorker> kScanner = CpuBackEnd().NewWorker();
  const std::unique_ptr<ScanJob> job = ScanJob::Parse(request, kDim, sections, shard.attributes().schema());
  if (job == nullptr) return {};
  kScanner->Scan(shard, 0, shard.runs(), std::array{ScanReader{job.get()}});
  return job->Reply();
}

// `first_shard` stands in for shard 0. One that keeps cutting its hits short is left to the deadline.
void Search(const Searcher& searcher,
            absl::FunctionRef<std::string(std::string_view, const Sections&)> first_shard) {
  static constexpr std::array<uint32_t, 2> kShards{0, 1};
  SearchBatch batch(searcher, kQueries, nullptr);
  for (int round = 0; !batch.finished() && round < kMostRounds; ++round) {
    const std::string request = batch.Plan();
    const std::array replies{first_shard(request, batch.sections()),
                             ScanOne(*Index().shards[1], request, batch.sections())};
    batch.Merge(
        std::array{ScanReply{std::span(kShards).first(1), replies[0]},
                   ScanReply{std::span(kShards).last(1), replies[1]}},
        [](size_t query, const Answer& answer) { CHECK_LE(answer.item_ids.size(), kQueries[query].count); });
  }
}

std::string Honest(std::string_view request, const Sections& sections) {
  return ScanOne(*Index().shards[0], request, sections);
}

std::vector<std::string> Requests() { return {SearchBatch(*Index().searcher, kQueries, nullptr).Plan()}; }

std::vector<std::string> Replies() { return {Honest(Requests().front(), {})}; }

std::vector<std::string> Selections() {
  return {ScanSelection::Encode(kSelection, {.tiers = {{0.5F, {4, 9}}}, .tests_seen = true, .late = 4})};
}

std::vector<std::string> Content(const pb::FileRef& file) {
  return {ReadFile(Scratch() / file.name()).value()};
}

void ScanRequest(std::string_view bytes) { Honest(bytes, {}); }

void ScanSelected(std::string_view bytes) {
  SectionsBuilder sections;
  sections.AddEntry(SectionId::kSelection, {1, bytes});
  Honest(Requests().front(), std::move(sections).Build());
}

void MergeReply(std::string_view bytes) {
  Search(*Index().searcher, [&](auto, auto) { return std::string(bytes); });
}

void OpenShard(std::string_view bytes) {
  pb::IndexDescription index = Description();
  index.mutable_shards(0)->set_sha256(Sha256Of(bytes));
  const auto shard = Shard::Open(index, {}, 0, AsFile("fuzzed", bytes));
  if (shard.ok())
    Search(*Index().searcher,
           [&](auto request, auto sections) { return ScanOne(**shard, request, sections); });
}

void OpenSample(std::string_view bytes) {
  pb::IndexDescription index = Description();
  index.mutable_routing()->set_sha256(Sha256Of(bytes));
  const auto searcher = Searcher::Open(index, {}, AsFile("fuzzed", bytes));
  if (searcher.ok()) Search(**searcher, Honest);
}

const Target kRequest("scan-request", Requests, ScanRequest);
const Target kSelected("scan-selection", Selections, ScanSelected);
const Target kReply("scan-reply", Replies, MergeReply);
const Target kShard("shard-file", [] { return Content(Description().shards(0)); }, OpenShard);
const Target kSample("sample-file", [] { return Content(Description().routing()); }, OpenSample);

}  // namespace
}  // namespace genpin::fuzz
