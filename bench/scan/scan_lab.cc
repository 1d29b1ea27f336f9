// Measures the search alone, in one process: no tower, no network. It reads commands from its input, so that
// two builds can take turns, and answers each with a line of JSON. Costs are in CPU us a query.
//   time PASS QUERIES    so many further queries, in passes of that size
//   check PASS QUERIES   their recall against brute force, and their further rounds
//   audit PASS QUERIES   the hits of the very scan that `time` takes, against brute force; for a slice
//   use DIRECTORY        take further queries from there (requests.h); this has no answer
#include <CLI/CLI.hpp>
#include <algorithm>
#include <iostream>
#include <map>

#include "absl/log/check.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "base/threads.h"
#include "brute_force.h"
#include "hwy/targets.h"
#include "replicas.h"
#include "requests.h"
#include "search/fit/fit.h"

namespace genpin {
namespace {

struct Flags {
  Path index;
  Path users;
  uint32_t count = 200;
  size_t frame = 8;
  size_t shards = SIZE_MAX;
  size_t shards_each = 16;
  size_t threads = CoreCount();
  float mean_recall = 0;
  uint32_t page = 1;
  size_t paging = 1;
  size_t strict = 0;
  bool unnoticed = false;
  bool avx2 = false;
};

using Figures = std::vector<std::pair<std::string_view, double>>;

class Lab {
 public:
  explicit Lab(const Flags& flags) : flags_(flags) { Use(flags.users); }

  // Each directory's further rounds are paid for by its own turns.
  void Use(const Path& directory) {
    if (!sources_.contains(directory))
      sources_[directory].requests = std::make_unique<Requests>(directory, index_, flags_.count);
    source_ = &sources_[directory];
  }

  // With all shards at hand, further rounds join the next turn's passes, and are paid for there. A slice is
  // asked what the whole catalog would be, which leaves it too few hits to go on from.
  Figures Time(size_t pass, size_t count) {
    std::vector<Frame> further = std::exchange(source_->unfinished, {});
    const Turn turn = Run(Take(count), pass, further, 0, [](size_t, const Answer&) {});
    if (shards_ == searcher_->shards()) source_->unfinished = std::move(further);
    const double each = 1 / static_cast<double>(count);
    const double scale = each * searcher_->shards() / static_cast<double>(shards_);
    const auto scaled = [&](uint64_t total) { return scale * static_cast<double>(total); };
    const ScanStats& work = turn.replicas.work;
    Figures figures{
        {"replicas", 1e6 * scale * (turn.replicas.preparing_seconds + turn.replicas.scanning_seconds)},
        {"preparing", 1e6 * scale * turn.replicas.preparing_seconds},
        {"planning", 1e6 * each * turn.planning_seconds},
        {"rotations", scaled(Rotations(work))},
        {"looks", scaled(work.visits - work.sweeps)},
        {"lines", scaled(work.lines)},
        {"sweeps", scaled(work.sweeps)},
        {"sieved", scaled(work.sieved)},
        {"rows", scaled(work.rows)},
        {"exact", scaled(work.exact)}};
    if (shards_ == searcher_->shards()) {
      figures.emplace_back("merging", 1e6 * each * turn.merging_seconds);
      figures.emplace_back("again_percent", 100 * each * static_cast<double>(turn.open));
    }
    for (const auto& [name, total] : turn.tallies) {
      if (shards_ == searcher_->shards() || name == "extra_depth" || name == "strict_percent")
        figures.emplace_back(name, each * total);
    }
    return figures;
  }

  // Shards that are not at hand count as lost.
  Figures Check(size_t pass, size_t count) {
    const std::vector<Query> queries = Take(count);
    std::vector<std::vector<Hit>> served(count);
    const auto keep = [&](size_t query, const Answer& answer) {
      for (size_t i = 0; i < answer.item_ids.size(); ++i)
        served[query].push_back({answer.item_ids[i], answer.scores[i]});
    };
    const size_t lost = searcher_->shards() - shards_;
    std::vector<Frame> further;
    const size_t again = Run(queries, pass, further, flags_.unnoticed ? 0 : lost, keep).open;
    while (!further.empty()) Run({}, pass, further, lost, keep);

    std::vector<double> recalls;
    for (const std::vector<Hit>& best : BruteForce(index_, flags_.index, shards_, queries))
      recalls.push_back(Recall(served[recalls.size()], best));
    return {{"checked", count},
            {"again_percent", 100. * static_cast<double>(again) / static_cast<double>(count)},
            {"mean_recall", std::reduce(recalls.begin(), recalls.end()) / static_cast<double>(count)},
            {"worst_recall", std::ranges::min(recalls)},
            {"under_floor", std::ranges::count_if(recalls, [](double recall) { return recall < 0.95; })}};
  }

  // A slice's answers cannot be judged, but its hits can: they should be all items that reach the threshold.
  Figures Audit(size_t pass, size_t count) {
    constexpr double kTie = 1e-5;
    const std::vector<Query> queries = source_->requests->Take(count);
    const std::vector<std::vector<Hit>> best = BruteForce(index_, flags_.index, shards_, queries);
    std::vector<size_t> lost(count);
    size_t reaching = 0;
    size_t wrong = 0;
    const auto judge = [&](const Frame& frame) {
      std::vector<ScanReply> replies = replicas_.RepliesTo(frame);
      for (size_t i = frame.first_query; i < std::min(count, frame.first_query + flags_.frame); ++i) {
        std::vector<Hit> hits;
        float threshold = kNoThreshold;
        for (ScanReply& reply : replies) {
          HitsHeader header;
          std::string_view copy = reply.bytes;
          Consume(copy, &header);
          threshold = std::max(threshold, header.threshold);
          ConsumeHits(reply.bytes, hits);
        }
        const double length = ViewOf(queries[i].vector, 1).norm();
        for (const Hit& item : best[i]) {
          if (item.score / length < threshold + (kTie * std::abs(threshold))) break;
          const auto hit = std::ranges::find_if(hits, [&](const Hit& other) { return other.id == item.id; });
          ++reaching;
          lost[i] += hit == hits.end() ? 1 : 0;
          wrong += hit != hits.end() && std::abs((hit->score * length / item.score) - 1) > kTie ? 1 : 0;
        }
      }
    };
    std::vector<Frame> further;
    Run(queries, pass, further, 0, [](size_t, const Answer&) {}, judge);
    return {{"audited", count},
            {"items_that_reach", reaching},
            {"lost", std::reduce(lost.begin(), lost.end())},
            {"most_lost_by_a_query", std::ranges::max(lost)},
            {"wrong_scores", wrong}};
  }

 private:
  struct Turn {
    Replicas::Cost replicas;
    double planning_seconds = 0;
    double merging_seconds = 0;
    Tallies tallies;
    size_t open = 0;  // of the new queries
  };

  struct Source {
    std::unique_ptr<Requests> requests;
    std::vector<Frame> unfinished;
  };

  // Every `paging`th query excludes the pages before its own.
  std::vector<Query> Take(size_t count) {
    std::vector<Query> queries = source_->requests->Take(count);
    if (flags_.page == 1) return queries;
    std::vector<Query> earlier;
    for (size_t i = 0; i < count; i += flags_.paging)
      earlier.emplace_back(queries[i]).count *= flags_.page - 1;
    const auto exclude = [&](size_t i, const Answer& answer) {
      std::span<const int64_t>& excluded = queries[i * flags_.paging].excluded;
      std::vector<int64_t>& ids = pages_.emplace_back(excluded.begin(), excluded.end());
      ids.insert(ids.end(), answer.item_ids.begin(), answer.item_ids.end());
      excluded = ids;
    };
    std::vector<Frame> further;
    Run(earlier, 128, further, 0, exclude);
    while (!further.empty()) Run({}, 128, further, 0, exclude);
    return queries;
  }

  void MakeStrict(Frame& frame) const {
    const size_t each = sizeof(QueryHeader) + (index_.dim() * sizeof(float));
    for (size_t i = 0; i < frame.request.size() / each; ++i) {
      if ((frame.first_query + i) % flags_.strict == 0)
        frame.request[(i * each) + offsetof(QueryHeader, caution)] = static_cast<char>(Caution::kAnyLook);
    }
  }

  // One round of `queries` and of `further`, which is left with the frames that need another.
  Turn Run(
      std::span<const Query> queries, size_t pass, std::vector<Frame>& further, size_t unreachable,
      absl::FunctionRef<void(size_t, const Answer&)> on_answer,
      absl::FunctionRef<void(const Frame&)> on_scanned = [](const Frame&) {}) {
    Turn turn;
    std::vector<Frame> frames = std::exchange(further, {});
    const size_t old = frames.size();
    const double began = ThreadCpuSeconds();
    for (Frame& frame : frames) frame.request = frame.batch->Plan(unreachable);
    for (size_t first = 0; first < queries.size(); first += flags_.frame) {
      Frame& frame = frames.emplace_back();
      frame.first_query = first;
      frame.batch = std::make_unique<SearchBatch>(
          *searcher_, queries.subspan(first, std::min(flags_.frame, queries.size() - first)), nullptr);
      frame.request = frame.batch->Plan(unreachable);
      if (flags_.strict > 0) MakeStrict(frame);
    }
    turn.planning_seconds = ThreadCpuSeconds() - began;

    std::vector<std::vector<Frame*>> passes(std::max(
        (queries.size() + pass - 1) / pass, queries.empty() ? ((old * flags_.frame) / pass) + 1 : 0));
    for (size_t i = 0; i < frames.size(); ++i) passes[i % passes.size()].push_back(&frames[i]);
    turn.replicas = replicas_.Scan(passes);

    const double scanned = ThreadCpuSeconds();
    for (Frame& frame : frames) {
      const auto pass_on = [&](size_t query, const Answer& answer) {
        on_answer(frame.first_query + query, answer);
      };
      on_scanned(frame);
      Merge(*frame.batch, frame.request, index_.dim(), replicas_.RepliesTo(frame), pass_on, turn.tallies);
    }
    turn.merging_seconds = ThreadCpuSeconds() - scanned;
    for (size_t i = 0; Frame& frame : frames) {
      if (i++ >= old) turn.open += frame.batch->open();
      if (!frame.batch->finished()) further.push_back(std::move(frame));
    }
    return turn;
  }

  const Flags flags_;
  const pb::IndexDescription index_ = ReadIndexDescription(flags_.index).value();
  const size_t shards_ = std::min<size_t>(flags_.shards, index_.shards_size());
  const pb::SearchSettings settings_ =
      FitSearch(flags_.index, ReadArray<float>(flags_.users / "histories.f32"),
                {.mean_recall = flags_.mean_recall}, [](auto...) {})
          .value()
          .settings();
  const std::unique_ptr<Searcher> searcher_ =
      Searcher::Open(index_, settings_, flags_.index / index_.routing().name()).value();
  Replicas replicas_{index_, settings_, flags_.index, shards_, flags_.shards_each, flags_.threads};
  std::map<Path, Source> sources_;
  Source* source_ = nullptr;
  std::vector<std::vector<int64_t>> pages_;  // which unfinished frames may point into
};

void Obey(const Flags& flags) {
  if (flags.avx2) hwy::DisableTargets(HWY_AVX2 - 1);
  Lab lab(flags);
  size_t pass = 0;
  size_t count = 0;
  for (std::string verb; std::cin >> verb;) {
    if (std::string directory; verb == "use" && std::getline(std::cin >> std::ws, directory)) {
      lab.Use(directory);
      continue;
    }
    std::cin >> pass >> count;
    static const std::map<std::string, Figures (Lab::*)(size_t, size_t)> kVerbs{
        {"time", &Lab::Time}, {"check", &Lab::Check}, {"audit", &Lab::Audit}};
    QCHECK(kVerbs.contains(verb) && pass > 0 && pass <= kMostQueries && count > 0)
        << "expected time, check or audit, the size of a pass, and a number of queries";
    const Figures figures = (lab.*kVerbs.at(verb))(pass, count);
    std::cout << '{'
              << absl::StrJoin(figures, ", ",
                               [](std::string* out, const auto& figure) {
                                 absl::StrAppendFormat(out, R"("%s": %.7g)", figure.first, figure.second);
                               })
              << "}\n"
              << std::flush;
  }
}

}  // namespace
}  // namespace genpin

int main(int argc, char** argv) {
  genpin::Flags flags;
  CLI::App app("Times the search of one index, on all cores that it may use");
  app.add_option("index", flags.index)->required();
  app.add_option("users", flags.users, "A directory that main.py has put user vectors in")->required();
  app.add_option("--count", flags.count, "Items in an answer")->check(CLI::Range(1, 2000));
  app.add_option("--page", flags.page, "Ask for this page, by excluding those before")
      ->check(CLI::Range(1, 10));
  app.add_option("--paging", flags.paging, "Do that for only one query in so many")
      ->check(CLI::PositiveNumber);
  app.add_option(
      "--strict", flags.strict,
      "Give one query in so many strict bars. A slice cannot page, so this with --count 400 stands for that");
  app.add_option("--frame", flags.frame, "Queries that a gateway plans together")->check(CLI::Range(1, 128));
  app.add_option("--shards", flags.shards, "Scan only this many, and scale the cost")
      ->check(CLI::PositiveNumber);
  app.add_option("--shards-each", flags.shards_each, "Shards of a replica")->check(CLI::PositiveNumber);
  app.add_option("--threads", flags.threads)->check(CLI::PositiveNumber);
  app.add_option("--mean-recall", flags.mean_recall);
  app.add_flag("--unnoticed", flags.unnoticed, "A check's first round does not know that shards are missing");
  app.add_flag("--avx2", flags.avx2, "Leave AVX-512 unused");
  CLI11_PARSE(app, argc, argv);
  genpin::Obey(flags);
}
