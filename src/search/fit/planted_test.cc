// Catalogs that are planted to break the floor of a loose round, against the real build, scan and
// certificate. A millionth cannot be observed, so the theorem is also checked at greater limits of the tally.
// GENPIN_PLANTED_SEEDS asks for more seeds, and a summary.
#include <gtest/gtest.h>

#include "absl/strings/str_format.h"
#include "search/fit/test_index.h"

namespace genpin {
namespace {

constexpr int kDim = 128;
constexpr int kQueries = 64;
constexpr float kThreshold = 0.5F;
constexpr size_t kLimits = 6;

struct Planting {
  int each() const { return count + 80; }
  int most_lost() const { return count / 20; }
  std::array<double, kLimits> limits() const { return {1., 1e-1, 1e-2, 1e-3, 1e-4, LooseChanceFor(count)}; }

  float cosine = 0;
  int count = 200;
  std::optional<uint8_t> extra_depth;  // in place of the usual one
};

// Query i is axis i. Some of its best `count` barely reach the threshold, at about `cosine`, and lie
// otherwise along the last 64 axes. The others are as long, and lie along the query. The next 80 fill a bad
// answer up.
Matrix PlantedItems(const Planting& planting) {
  const int each = planting.each();
  enum Kind : uint8_t { kCopies, kNearCopies, kFiveSetsOfCopies, kUnrelated };
  const Matrix noise = Gaussians(kQueries * each, kDim - kQueries, 1);
  Matrix items = Matrix::Zero(kQueries * each, kDim);
  for (int row = 0; row < items.rows(); ++row) {
    const int query = row / each;
    const int i = row % each;
    const auto kind = static_cast<Kind>(query / 16);
    const int risky = std::array{24, 50, 100, planting.count}[query / 4 % 4];
    // Depths are rounded, and some length gains least by that.
    const float length = kThreshold / planting.cosine * (1 - (0.004F * static_cast<float>(query % 4)));

    const int original = kind == kUnrelated || i >= risky ? i : kind == kFiveSetsOfCopies ? i % 5 : 0;
    Eigen::RowVectorXf across = noise.row((query * each) + original);
    if (kind == kNearCopies) across += 0.3F * noise.row(row);
    const float score = i < risky            ? kThreshold + 2e-4F
                        : i < planting.count ? 0.999F * length
                                             : kThreshold + 1e-4F;
    items(row, query) = score;
    items.row(row).tail(kDim - kQueries) =
        across.normalized() * std::sqrt((length * length) - (score * score));
  }
  return items;
}

struct Findings {
  std::array<std::array<int, kLimits>, kQueries> bad{};  // and accepted at that limit
  std::array<int, kLimits> accepted{};
  std::array<double, kQueries> lost{};
  std::array<double, kQueries> stated{};  // the sum of the chances, were all found
  int answers_under_floor = 0;
};

// With the threshold that the planting aims at.
void TakeALooseRound(const Planting& planting, const TestIndex& index, const Matrix& queries,
                     Findings& findings) {
  const Searcher& searcher = *index.search.searcher;
  const uint8_t extra_depth = planting.extra_depth.value_or(searcher.loss_table().usual_extra_depth);
  for (int query = 0; query < kQueries; ++query) {
    // Alone, since a crowd would sweep some tiles.
    std::string request;
    const QueryHeader header{kThreshold, static_cast<uint32_t>(planting.each()), kLevels, Caution::kLoose,
                             extra_depth};
    Append(request, &header);
    Append(request, RowOf(queries, query).data(), kDim);
    ScanStats ignored;
    const std::string bytes = index.search.Scan(request, ignored);
    std::string_view reply = bytes;
    std::vector<Hit> hits;
    ConsumeHits(reply, hits);
    KeepBest(hits, planting.count);
    ASSERT_EQ(hits.size(), planting.count) << query;

    Certificate certificate({.caution = Caution::kLoose,
                             .groups = searcher.GroupsIn(searcher.shards()),
                             .worst = searcher.loss_table().Worst(extra_depth)},
                            planting.count);
    int lost = planting.count;
    for (const Hit& hit : hits) {
      certificate.Take(hit);
      if (TestIndex::RowOfId(hit.id) % planting.each() >= planting.count) continue;
      --lost;
      findings.stated[query] += ChanceOf(hit.chance) / (1 - ChanceOf(hit.chance));
    }
    findings.lost[query] += lost;
    const double tally = certificate.tally();
    EXPECT_EQ(certificate.Tallies(), tally <= LooseChanceFor(planting.count));
    for (size_t i = 0; i < kLimits && tally <= planting.limits()[i]; ++i) {
      ++findings.accepted[i];
      findings.bad[query][i] += lost > planting.most_lost() ? 1 : 0;
    }
  }
}

void Summarise(const Planting& planting, const Findings& findings, int seeds) {
  for (size_t i = 0; i < kLimits; ++i) {
    absl::PrintF("limit %.0e: %d accepted; the most seeds of %d with a bad one, by kind:",
                 planting.limits()[i], findings.accepted[i], seeds);
    for (int first = 0; first < kQueries; first += 16) {
      const auto kind = std::span(findings.bad).subspan(first, 16);
      absl::PrintF(" %d", std::ranges::max(kind, {}, [&](const auto& own) { return own[i]; })[i]);
    }
    absl::PrintF("\n");
  }
  absl::PrintF("items lost, over their stated chances:");
  for (int query = 0; query < kQueries; ++query)
    absl::PrintF(" %.2f", findings.lost[query] / findings.stated[query]);
  absl::PrintF("\n");
}

class Planted : public testing::TestWithParam<Planting> {};
INSTANTIATE_TEST_SUITE_P(Cosines, Planted,
                         testing::Values(Planting{0.45F}, Planting{0.55F}, Planting{0.75F}));
// Only long answers may take the boldest bars.
INSTANTIATE_TEST_SUITE_P(BoldestBars, Planted,
                         testing::Values(Planting{0.45F, 400, 0}, Planting{0.55F, 400, 0},
                                         Planting{0.75F, 400, 0}));

TEST_P(Planted, ABadAnswerIsAcceptedNoMoreOftenThanTheLimit) {
  const char* const asked = std::getenv("GENPIN_PLANTED_SEEDS");
  const int seeds = asked == nullptr ? 4 : std::stoi(asked);
  const Planting& planting = GetParam();
  const Matrix items = PlantedItems(planting);
  const Matrix queries = Matrix::Identity(kQueries, kDim);
  Findings findings;
  for (int seed = 1; seed <= seeds; ++seed) {
    TestIndex index(
        items,
        {.shards = 2, .seed = static_cast<uint64_t>(seed), .sample_seed = 1, .dealing = Dealing::kAtRandom});
    TakeALooseRound(planting, index, queries, findings);
    for (const TestIndex::Result& result : index.Search(QueriesOf(queries, planting.count))) {
      const auto best = std::ranges::count_if(
          result.ids, [&](int64_t id) { return TestIndex::RowOfId(id) % planting.each() < planting.count; });
      findings.answers_under_floor += best < planting.count - planting.most_lost() ? 1 : 0;
    }
  }
  if (asked != nullptr) Summarise(planting, findings, seeds);

  EXPECT_EQ(findings.answers_under_floor, 0);
  for (const auto& bad : findings.bad) {
    EXPECT_EQ(bad.back(), 0);
    for (size_t i = 0; const double limit : planting.limits())
      EXPECT_LE(bad[i++], (limit * seeds) + (4 * std::sqrt(limit * seeds)));
  }
  EXPECT_GT(findings.accepted.back(), 0);
  const double share = std::reduce(findings.lost.begin(), findings.lost.end()) /
                       std::reduce(findings.stated.begin(), findings.stated.end());
  EXPECT_LE(share, 1);
  EXPECT_GT(share, 0.3) << "the planting is too mild to show anything";
}

}  // namespace
}  // namespace genpin
