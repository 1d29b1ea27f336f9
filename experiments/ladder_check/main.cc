// Builds one catalog with many seeds, and pages through it by the real earlier answers. It checks the steps
// of docs/search-proof.md one by one, since a bad answer is too rare to see. See
// journal/checking-the-ladder.md.
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <set>

#include "catalog.h"
#include "hwy/targets.h"
#include "records.h"
#include "search/cpu/cpu_back_end.h"
#include "search/dealt/dealt_shard.h"
#include "search/fit/fit.h"
#include "search/format/description.h"
#include "search/format/groups.h"
#include "search/plan/search_batch.h"

namespace genpin::check {
namespace {

// Of float32 scores.
constexpr double kRounding = 2e-6;

struct Options {
  std::string catalog = "planted";
  int items = 60'000;
  bool float16 = false;
  bool avx2 = false;
  uint32_t shards = 64;
  uint64_t first_seed = 1;
  uint64_t sample_seed = 1;
  int seconds = 60;
  std::string fault;
  int fault_size = 1;
  bool only_loosest = false;
};

struct Ask {
  uint32_t count;
  Filter filter;
};

struct Case {
  int query;
  std::vector<Ask> sources;  // one stands for a request without any
  uint32_t cap;
  bool bloom;
  bool loses_shards;
  bool takedowns;
  bool loosest;  // no gateway plans its round: see TakeTheLoosestRound
};

std::vector<Case> DrawCases() {
  const std::array<Filter, 6> filters{
      {{},
       {},
       {{.either = {{{.attribute = kUploaded, .min = 900 * kDay}},
                    {{.attribute = kLanguage, .any_of = {2}}}}}},
       {{.attribute = kLanguage, .any_of = {0, 1}}},
       {{.attribute = kCreator, .none_of = {0, 1, 2, 9, 10, 11, 12, 13, 14, 15}}},
       {{.attribute = kUploaded, .min = 500 * kDay}}}};
  std::mt19937_64 random(7);
  std::vector<Case> cases;
  for (int i = 0; i < 120; ++i) {
    Case kind{.query = i % kQueries,
              .cap = std::array{0U, 0U, 1U, 3U, 3U, 20U}[random() % 6],
              .bloom = random() % 2 == 0,
              .loses_shards = random() % 6 == 0,
              .takedowns = random() % 6 == 0};
    const uint32_t count = std::array{200U, 300U, 400U, 1000U, 2000U}[i % 5];
    if (count < 2000 && random() % 3 == 0)
      kind.sources.push_back({std::array{8U, 40U, 300U}[random() % 3], filters[random() % filters.size()]});
    kind.sources.push_back({count, filters[random() % filters.size()]});
    cases.push_back(kind);
  }
  cases.push_back({.query = 0, .sources = {{200, {{.attribute = kUploaded, .min = 975 * kDay}}}}, .cap = 3});
  for (int query = 0; query < kQueries; ++query) {
    const Condition range{
        .attribute = kUploaded, .min = (37 + (71 * query)) * kDay, .max = (990 - (53 * query)) * kDay};
    cases.push_back({.query = query, .sources = {{1000, {range}}}, .cap = query % 2 * 3U});
    for (const uint32_t count : {300, 2000})
      cases.push_back({.query = query, .sources = {{count}}, .loosest = true});
  }
  return cases;
}

// A request that has had a pass to itself.
struct Alone {
  std::string request;
  Sections sections;
  std::string reply;
};

// One seed's index, with a planted fault if the options name one.
struct Index {
  Index(const Catalog& catalog, const Options& options, uint64_t seed) {
    const Path directory = std::filesystem::temp_directory_path() / absl::StrCat("ladder-check-", getpid());
    std::filesystem::create_directories(directory);
    const Progress quiet = [](auto...) {};
    BuildOptions build{.shards = options.shards,
                       .attributes = catalog.attributes,
                       .seed = seed,
                       .sample_seed = options.sample_seed,
                       .dealing = Dealing::kAtRandom,
                       .list_items = catalog.list_items};
    if (catalog.list_items < SIZE_MAX) build.partition = {.by_value = kLanguage, .by_time = kUploaded};
    shard_of = BuildIndex(catalog, build, directory, quiet).value();
    static const pb::SearchSettings kSettings =
        catalog.users.rows() == 0 ? pb::SearchSettings()
                                  : FitSearch(directory, Flat(catalog.users), {}, quiet).value().settings();
    pb::IndexDescription index = ReadIndexDescription(directory).value();
    searcher = Searcher::Open(index, kSettings, directory / index.routing().name()).value();
    if (options.fault == "bars") {
      LossTable table = searcher->loss_table();
      for (LossTable::ByDepth& starts : table.starts) {
        for (uint8_t& start : starts) start += start > 0 ? options.fault_size : 0;
      }
      index.set_loss_table(table.Bytes());
    }
    for (uint32_t number = 0; number < options.shards; ++number) {
      const Path path = directory / index.shards(static_cast<int>(number)).name();
      shards.push_back(options.fault == "rotations"
                           ? WithOneRotation(index, kSettings, number, path)
                           : DealtShard::Open(index, kSettings, number, path).value());
    }
    std::filesystem::remove_all(directory);
  }

  // For all groups.
  static std::unique_ptr<DealtShard> WithOneRotation(const pb::IndexDescription& index,
                                                     const pb::SearchSettings& settings, uint32_t number,
                                                     const Path& path) {
    Items items = LoadShardItems(index, number, path).value();
    std::vector<Rotation> rotations;
    rotations.push_back(Rotation::Make(kDim, GroupSeed(index.seed(), 0), settings).value());
    LaneTiles tiles = LaneTiles::Build(items, rotations, 2 * kBlockLists).value();
    return std::make_unique<DealtShard>(std::move(items), std::move(rotations), std::move(tiles), Strips(),
                                        Rulebook::For(index, settings).value());
  }

  // Of the first so many shards.
  std::string Scan(std::string_view request, const Sections& sections, uint32_t covered) const {
    static const std::unique_ptr<ScanWorker> kWorker = CpuBackEnd().NewWorker();
    const std::unique_ptr<ScanJob> job = ScanJob::Parse(request, kDim, sections, searcher->schema());
    for (const auto& shard : std::span(shards).first(covered))
      kWorker->Scan(*shard, 0, shard->runs(), std::array{ScanReader{job.get()}});
    return job->Reply();
  }

  // In one pass, of all shards.
  std::vector<std::string> ScanTogether(std::span<const Alone> all) const {
    std::vector<std::unique_ptr<ScanJob>> jobs;
    std::vector<ScanReader> readers;
    for (const Alone& one : all) {
      jobs.push_back(ScanJob::Parse(one.request, kDim, one.sections, searcher->schema()));
      readers.push_back({jobs.back().get()});
    }
    const std::unique_ptr<ScanWorker> worker = CpuBackEnd().NewWorker();
    for (const auto& shard : shards) worker->Scan(*shard, 0, shard->runs(), readers);
    std::vector<std::string> replies;
    for (const auto& job : jobs) replies.push_back(job->Reply());
    return replies;
  }

  std::vector<uint16_t> shard_of;
  std::unique_ptr<Searcher> searcher;
  std::vector<std::unique_ptr<DealtShard>> shards;
};

// A source's first round.
struct Round {
  QueryHeader header;
  bool on_ladder;
  bool ranks_capped;
  std::vector<Tier> tiers;
  std::vector<Hit> hits;
  Extent extent;
};

using Answers = std::vector<std::vector<int64_t>>;  // by source

class Checker {
 public:
  Checker(const Catalog& catalog, const Options& options) : catalog_(catalog), options_(options) {
    std::vector<int64_t> ids;
    for (int64_t id = 0; id < catalog.items.rows(); id += 97) ids.push_back(id);
    taken_down_ = std::make_shared<const IdSet>(ids);
  }

  void TrySeed(uint64_t seed) {
    const Index index(catalog_, options_, seed);
    index_ = &index;
    seed_ = seed;
    ++counts_["seeds"];
    for (number_ = 0; number_ < cases_.size(); ++number_) {
      if (kind().loosest) {
        TakeTheLoosestRound();
      } else if (number_ % 3 == seed % 3 && !options_.only_loosest) {
        PageThrough();
      }
    }
    CompareWithACrowd();
  }

  void Print() const {
    for (const auto& [name, count] : counts_) absl::PrintF("%9d %s\n", count, name);
    for (const auto& [name, most] : most_) absl::PrintF("%9.3f at most: %s\n", most, name);
    for (const bool loosest : {false, true}) {
      std::vector<const RoundRecord*> all;
      for (const auto& [request, rounds] : records_) {
        if (cases_[std::get<0>(request)].loosest != loosest) continue;
        for (const auto& [round, record] : rounds) all.push_back(&record);
      }
      absl::PrintF("%s:\n", loosest ? "The loosest rounds" : "The gateway's rounds");
      PrintRates(all);
      PrintTails(all);
    }
  }

 private:
  const Case& kind() const { return cases_[number_]; }
  uint32_t covered() const { return options_.shards - (kind().loses_shards ? options_.shards / 8 : 0); }
  double ScoreOf(int64_t id) const { return catalog_.scores[kind().query][id]; }
  void Note(const std::string& name, double value) { most_[name] = std::max(most_[name], value); }

  // With no extra depth, and a threshold that just the count reaches. Real losses then come closest to the
  // stated.
  void TakeTheLoosestRound() {
    const double last = ScoreOf(catalog_.rankings[kind().query][kind().sources[0].count]);
    Round round{.header = {static_cast<float>(last - 1e-5), 100'000, kLevels, Caution::kLoose}};
    const Eigen::RowVectorXf unit = catalog_.queries.row(kind().query).normalized();
    std::string request;
    Append(request, &round.header);
    Append(request, unit.data(), kDim);
    const std::string bytes = index_->Scan(request, {}, covered());
    alone_.push_back({request, {}, bytes});
    std::string_view reply = bytes;
    round.extent = ConsumeHits(reply, round.hits);
    Record(0, round, false);
  }

  // Other queries' rounds know of their exclusions, so they must not change what a query loses.
  void CompareWithACrowd() {
    const std::vector<std::string> replies = index_->ScanTogether(alone_);
    for (size_t i = 0; i < replies.size(); ++i) {
      for (std::array<std::string_view, 2> both{alone_[i].reply, replies[i]}; !both[0].empty();) {
        std::array<std::vector<Hit>, 2> hits;
        const float threshold =
            std::max(ConsumeHits(both[0], hits[0]).threshold, ConsumeHits(both[1], hits[1]).threshold);
        for (std::vector<Hit>& own : hits) {
          std::erase_if(own, [&](const Hit& hit) { return hit.score <= threshold; });
          KeepBest(own, own.size());
        }
        const auto essence = [](const Hit& hit) { return std::pair(hit.id, hit.chance); };
        ++counts_["replies compared with those of a shared pass"];
        counts_["WRONG: replies that a shared pass changes"] +=
            std::ranges::equal(hits[0], hits[1], {}, essence, essence) ? 0 : 1;
      }
    }
    alone_.clear();
  }

  void PageThrough() {
    seen_.clear();
    const uint32_t count = kind().sources.back().count;
    for (int page = 0; page < 5 && seen_.size() + count < 5000; ++page) {
      bitset_.assign(kind().bloom && !seen_.empty() ? 32 * (1 + (seen_.size() / 24)) : 0, 0);
      for (const int64_t id : std::span(seen_).first(bitset_.empty() ? 0 : seen_.size()))
        BloomFilter::Insert(id, bitset_);
      listed_ = IdSet(std::span(seen_).first(kind().bloom ? 0 : seen_.size()));
      // The user sees all of a page, or any part, or only a few.
      const uint64_t percent = std::array<uint64_t, 3>{100, random_() % 100, 2}[random_() % 3];
      for (const std::vector<int64_t>& answer : AskForPage()) {
        std::ranges::copy_if(answer, std::back_inserter(seen_),
                             [&](int64_t) { return random_() % 100 < percent; });
      }
    }
  }

  // Gives `body` a new batch with the present request.
  void WithBatch(absl::FunctionRef<void(SearchBatch&)> body) const {
    std::vector<Selection> selections;
    std::vector<Source> sources;
    selections.reserve(kind().sources.size());
    Query query{RowOf(catalog_.queries, kind().query), 0,
                std::span(seen_).first(kind().bloom ? 0 : seen_.size())};
    for (const Ask& ask : kind().sources) {
      selections.push_back({.filter = ask.filter, .seen = BloomFilter(bitset_)});
      if (kind().cap > 0) selections.back().cap = {kCreator, kind().cap};
      sources.push_back({query.vector, ask.count, &selections.back(), static_cast<uint8_t>(sources.size())});
      query.count += ask.count;
    }
    if (sources.size() > 1) query.sources = sources;
    if (sources.size() == 1) query.selection = selections.data();
    SearchBatch batch(*index_->searcher, {&query, 1}, kind().takedowns ? taken_down_ : nullptr);
    body(batch);
  }

  std::optional<Answers> Merge(SearchBatch& batch, std::string_view reply) const {
    std::vector<uint32_t> shards(covered());
    std::iota(shards.begin(), shards.end(), 0);
    std::optional<Answers> answers;
    batch.Merge(std::array{ScanReply{shards, reply}}, [&](size_t, const Answer& answer) {
      answers.emplace(kind().sources.size());
      for (size_t i = 0; i < answer.item_ids.size(); ++i)
        (*answers)[answer.source_index.empty() ? 0 : answer.source_index[i]].push_back(answer.item_ids[i]);
    });
    return answers;
  }

  static std::vector<Round> RoundsOf(SearchBatch& batch, std::string_view reply) {
    std::vector<Round> rounds;
    const auto add = [&](const QuerySearch& search) {
      Round& round = rounds.emplace_back(search.sent_, search.round_.on_ladder, search.round_.ranks_capped);
      if (search.selection_) round.tiers = search.selection_->duties_.tiers;
      round.extent = ConsumeHits(reply, round.hits);
      KeepBest(round.hits, round.hits.size());
    };
    if (const Page* const page = batch.PageOf(0)) {
      for (const auto& part : page->parts_) add(part.search);
    } else {
      add(std::get<QuerySearch>(batch.searches_[0]));
    }
    return rounds;
  }

  Answers AskForPage() {
    std::optional<Answers> answers;
    std::vector<Round> first;
    bool masked = false;
    WithBatch([&](SearchBatch& batch) {
      masked = batch.catalog_.in_sample != nullptr;
      for (int round = 0; !answers; ++round) {
        const std::string request = batch.Plan(options_.shards - covered());
        const std::string reply = index_->Scan(request, batch.sections(), covered());
        if (round == 0) first = RoundsOf(batch, reply);
        // Which hits a replica caps depends on their order. It caps none in a loose round with exclusions.
        const auto uncapped = [&](const Round& own) {
          return kind().cap == 0 || (!seen_.empty() && own.header.caution == Caution::kLoose);
        };
        if (round == 0 && !kind().loses_shards && std::ranges::all_of(first, uncapped))
          alone_.push_back({request, batch.sections(), reply});
        answers = Merge(batch, reply);
        if (round == 0) ++counts_[NameOf(first.back()) + (answers ? ", accepted" : ", asked again")];
      }
    });
    for (size_t source = 0; source < first.size(); ++source) {
      const uint32_t count = kind().sources[source].count;
      const uint32_t lacking = Lacking(source, *answers);
      if (first[source].header.caution == Caution::kLoose) Record(source, first[source], masked);
      if (count < 200) continue;
      ++counts_["answers of 200 or more"];
      counts_["answers that lack an item"] += lacking > 0 ? 1 : 0;
      counts_["WRONG: answers under the floor"] += lacking >= FatalFor(count) ? 1 : 0;
      Note("lacking items, over the fatal number", static_cast<double>(lacking) / FatalFor(count));
    }
    if (first.back().header.caution == Caution::kLoose) ForceABadAnswer(first, *answers);
    return *answers;
  }

  std::string NameOf(const Round& round) const {
    if (round.header.caution != Caution::kLoose) return "first rounds: strict or exact";
    return absl::StrCat("first rounds: ", round.on_ladder ? "rung" : "plain",
                        kind().cap > 0 ? " with a cap" : "",
                        round.ranks_capped && !round.on_ladder ? ", all ranked" : "");
  }

  bool Excluded(int64_t id) const { return listed_.contains(id) || BloomFilter(bitset_).contains(id); }
  bool AnyExcluded(size_t source) const { return !seen_.empty() || source > 0; }
  bool InCatalog(size_t source, int64_t id) const {
    return index_->shard_of[id] < covered() && !(kind().takedowns && taken_down_->contains(id)) &&
           Admits(kind().sources[source].filter, catalog_.attributes, id);
  }
  bool UnderItsFloor(const Round& round, int64_t id, double slack) const {
    return std::ranges::any_of(round.tiers, [&](const Tier& tier) {
      return ScoreOf(id) < tier.floor + slack &&
             std::ranges::binary_search(tier.values, catalog_.creators[id]);
    });
  }

  // By the contract, given what the earlier sources returned.
  std::vector<int64_t> TrueList(size_t source, const Answers& answers) const {
    absl::flat_hash_set<int64_t> earlier;
    absl::flat_hash_map<Value, uint32_t> used;
    for (const int64_t id : std::span(answers).first(source) | std::views::join) {
      earlier.insert(id);
      ++used[catalog_.creators[id]];
    }
    std::vector<int64_t> list;
    for (const int64_t id : catalog_.rankings[kind().query]) {
      if (list.size() == kind().sources[source].count) break;
      if (!InCatalog(source, id) || Excluded(id) || earlier.contains(id)) continue;
      const Value creator = catalog_.creators[id];
      if (kind().cap == 0 || creator < 0 || ++used[creator] <= kind().cap) list.push_back(id);
    }
    return list;
  }

  uint32_t Lacking(size_t source, const Answers& answers) {
    const std::vector<int64_t> list = TrueList(source, answers);
    const std::vector<int64_t>& answer = answers[source];
    bool lawful = answer.size() == list.size();
    absl::flat_hash_set<int64_t> ids;
    absl::flat_hash_map<Value, uint32_t> used;
    for (const int64_t id : std::span(answers).first(source + 1) | std::views::join) {
      const Value creator = catalog_.creators[id];
      lawful &= ids.insert(id).second && (kind().cap == 0 || creator < 0 || ++used[creator] <= kind().cap);
    }
    for (const int64_t id : answer) lawful &= InCatalog(source, id) && !Excluded(id);
    counts_["WRONG: unlawful answers"] += lawful ? 0 : 1;
    // Stricter than the contract, by which another item of a capped value may stand in for a lost one.
    const absl::flat_hash_set<int64_t> own(answer.begin(), answer.end());
    return std::ranges::count_if(list, [&](int64_t id) {
      return !own.contains(id) && ScoreOf(id) > ScoreOf(list.back()) + kRounding;
    });
  }

  void Record(size_t source, const Round& round, bool masked) {
    std::string name = absl::StrFormat("%a %d %d %d", round.header.threshold, round.header.extra_depth,
                                       round.on_ladder, round.ranks_capped);
    for (const Tier& tier : round.tiers) absl::StrAppend(&name, " ", tier.floor, " ", tier.values.size());
    auto& rounds = records_[{number_, source, masked, kind().cap > 0 && AnyExcluded(source)}];
    RoundRecord& record = rounds[name];
    Note("different loose rounds of one request, whatever the seed and exclusions", std::ssize(rounds));
    if (kind().sources[source].count < kLeastOnLadder) Note("the same under 300", std::ssize(rounds));
    // Replicas may cap the hits of such a query, which are then absent without being lost.
    if ((kind().cap > 0 && !AnyExcluded(source)) || std::exchange(record.last_seed, seed_) == seed_) return;
    record.groups = index_->searcher->GroupsIn(covered());
    record.worst = index_->searcher->loss_table().Worst(round.header.extra_depth);
    absl::flat_hash_map<int64_t, ChanceCode> found;
    for (const Hit& hit : round.hits) found[hit.id] = hit.chance;
    uint32_t lost = 0;
    for (size_t rank = 0; const int64_t id : catalog_.rankings[kind().query]) {
      if (ScoreOf(id) < round.extent.threshold + kRounding) break;
      record.items.resize(std::max(record.items.size(), ++rank));
      if (!InCatalog(source, id) || UnderItsFloor(round, id, kRounding)) continue;
      RoundRecord::Item& item = record.items[rank - 1];
      ++item.tried;
      if (const auto hit = found.find(id); hit == found.end()) {
        item.lost_by.push_back(seed_);
        ++lost;
      } else {
        const int before = std::exchange(item.chance, hit->second);
        counts_["WRONG: chances that differ by seed"] += before >= 0 && before != item.chance ? 1 : 0;
        counts_["WRONG: chances over the worst"] += item.chance < record.worst ? 1 : 0;
      }
    }
    if (!kind().loses_shards && round.extent.threshold == round.header.threshold) ++record.times[lost];
  }

  // Takes a fatal number of the true list out of the last source's reply, and raises the others' chances
  // until the gateway barely accepts. The head of that bad answer must pass the round's test, as the proof
  // has it.
  void ForceABadAnswer(std::vector<Round> rounds, const Answers& real) {
    const size_t source = rounds.size() - 1;
    Round& round = rounds.back();
    const uint32_t fatal = FatalFor(kind().sources[source].count);
    std::vector<int64_t> list = TrueList(source, real);
    std::erase_if(list, [&](int64_t id) { return ScoreOf(id) <= ScoreOf(list.back()) + kRounding; });
    if (list.size() < fatal) return;
    if (random_() % 3 == 0) std::ranges::shuffle(list, random_);
    const IdSet gone(std::span<const int64_t>(list).last(fatal));
    std::erase_if(round.hits, [&](const Hit& hit) { return gone.contains(hit.id); });
    const ChanceCode worst = index_->searcher->loss_table().Worst(round.header.extra_depth);
    const std::vector<Hit> hits = round.hits;
    for (int low = -64, high = 64; high - low > 1;) {
      const int raised = (low + high) / 2;
      round.hits = hits;
      for (Hit& hit : round.hits) hit.chance = std::clamp<int>(hit.chance - raised, worst, kNoChance);
      const std::optional<Answers> answers = Replay(rounds);
      (answers ? low : high) = raised;
      if (answers) CheckHead(source, round, *answers);
    }
  }

  std::optional<Answers> Replay(std::vector<Round> rounds) const {
    if (options_.fault == "untallied")
      std::erase_if(rounds.back().hits, [&](const Hit& hit) { return Excluded(hit.id) && hit.id % 20 == 0; });
    std::string reply;
    for (const Round& round : rounds) AppendHits(reply, round.hits, round.extent);
    std::optional<Answers> answers;
    WithBatch([&](SearchBatch& batch) {
      batch.Plan(options_.shards - covered());
      // The sample's mask of takedowns may have come since.
      const QueryHeader header = RoundsOf(batch, reply).back().header;
      if (header.threshold == rounds.back().header.threshold &&
          header.extra_depth == rounds.back().header.extra_depth)
        answers = Merge(batch, reply);
    });
    return answers;
  }

  void CheckHead(size_t source, const Round& round, const Answers& answers) {
    const uint32_t count = kind().sources[source].count;
    const uint32_t fatal = FatalFor(count);
    if (Lacking(source, answers) < fatal) return;
    absl::flat_hash_map<int64_t, ChanceCode> found;
    for (const Hit& hit : round.hits) found[hit.id] = hit.chance;
    // So many of each value are in the round's ranking.
    uint32_t ranked = kind().cap == 0 || round.ranks_capped ? UINT32_MAX : kind().cap;
    if (ranked == kind().cap && AnyExcluded(source)) ranked += 3 + (kind().cap / 4);
    absl::flat_hash_map<Value, uint32_t> used;
    ChanceCounts counts{};
    uint32_t length = 0;
    uint32_t lost = 0;
    for (const int64_t id : catalog_.rankings[kind().query]) {
      if (lost == fatal || ScoreOf(id) < round.header.threshold - kRounding) break;
      const Value creator = catalog_.creators[id];
      if (!InCatalog(source, id) || UnderItsFloor(round, id, 0) || (creator >= 0 && ++used[creator] > ranked))
        continue;
      ++length;
      lost += found.contains(id) ? 0 : 1;
      ++counts[found.contains(id) ? found[id]
                                  : index_->searcher->loss_table().Worst(round.header.extra_depth)];
    }
    const double limit = round.on_ladder ? 1e-8 : count < 300 ? 8e-7 : 2.5e-7;
    const uint32_t groups = index_->searcher->GroupsIn(covered());
    double tally = RoughLossBound(counts, fatal, groups);
    // Both are upper bounds, and either may be the lesser.
    if (tally > 0.9 * limit) tally = std::min(tally, LossBound(counts, fatal, groups));
    const std::string name = NameOf(round).substr(std::strlen("first rounds: "));
    ++counts_["forced bad answers that were accepted: " + name];
    Note("their head's tally, over the limit: " + name, tally / limit);
    const bool shallow = length <= (round.on_ladder ? std::min(128 * fatal, 13'000U) : 2300);
    // They may be some percent too high, so bounds.py must judge a set that is barely over.
    const bool fails = lost < fatal || !shallow || tally > limit;
    counts_["WRONG: heads that fail the test"] += fails ? 1 : 0;
    if (!fails || !options_.fault.empty()) return;
    std::string set = absl::StrCat(fatal, " ", groups);
    for (int code = 0; code < kNoChance; ++code) {
      if (counts[code] > 0) absl::StrAppend(&set, " ", code, " ", counts[code]);
    }
    absl::FPrintF(stderr, "seed %d, case %d: %d lost of %d, tally %.4e, of %s\n", seed_, number_, lost,
                  length, tally, set);
  }

  const Catalog& catalog_;
  const Options& options_;
  const std::vector<Case> cases_ = DrawCases();
  std::shared_ptr<const IdSet> taken_down_;
  std::mt19937_64 random_{options_.first_seed};

  const Index* index_ = nullptr;
  uint64_t seed_ = 0;
  size_t number_ = 0;  // of the case
  std::vector<int64_t> seen_;
  IdSet listed_;
  std::string bitset_;
  std::vector<Alone> alone_;

  std::map<std::string, int64_t> counts_;
  std::map<std::string, double> most_;
  // By all that the proof takes as given, and then by round.
  std::map<std::tuple<size_t, size_t, bool, bool>, std::map<std::string, RoundRecord>> records_;
};

// For bounds.py: each line of input is a fatal number, the groups, and pairs of a code and its items.
void PrintBounds() {
  for (std::string line; std::getline(std::cin, line);) {
    std::istringstream words(line);
    uint32_t fatal = 0;
    uint32_t groups = 0;
    words >> fatal >> groups;
    ChanceCounts counts{};
    for (int code = 0; words >> code;) words >> counts.at(code);
    absl::PrintF("%.12e %.12e\n", LossBound(counts, fatal, groups), RoughLossBound(counts, fatal, groups));
  }
}

}  // namespace
}  // namespace genpin::check

int main(int argc, char** argv) {
  using namespace genpin::check;
  Options options;
  bool bounds = false;
  CLI::App app;
  app.add_option("--catalog", options.catalog)->check(CLI::IsMember({"planted", "copies", "topics"}));
  app.add_flag("--float16", options.float16);
  app.add_flag("--avx2", options.avx2);
  app.add_option("--shards", options.shards, "They share at least 64 groups");
  app.add_option("--items", options.items,
                 "Of the topics. With 200,000 in one shard, ranges have rough masks");
  app.add_option("--first-seed", options.first_seed);
  app.add_option("--sample-seed", options.sample_seed);
  app.add_option("--seconds", options.seconds);
  app.add_option("--fault", options.fault, "Plants one, to show that it is noticed")
      ->check(CLI::IsMember({"bars", "rotations", "untallied"}));
  app.add_option("--fault-size", options.fault_size, "By how much the bars are lowered");
  app.add_flag("--only-loosest", options.only_loosest, "Ask for no pages, and so try more seeds");
  app.add_flag("--bounds", bounds, "Only serves bounds.py");
  CLI11_PARSE(app, argc, argv);
  if (bounds) return PrintBounds(), 0;
  if (options.avx2) hwy::DisableTargets(HWY_AVX2 - 1);

  const Catalog catalog = options.catalog == "planted"  ? Planted(kMixed, 7000, options.float16)
                          : options.catalog == "copies" ? Planted(kCopies, 2100, options.float16)
                                                        : Topics(options.items, options.float16);
  Checker checker(catalog, options);
  const auto end = std::chrono::steady_clock::now() + std::chrono::seconds(options.seconds);
  for (uint64_t seed = options.first_seed; std::chrono::steady_clock::now() < end; ++seed)
    checker.TrySeed(seed);
  checker.Print();
}
