// Catalogs, each with its queries' exact rankings. Row i has the id i.
#pragma once

#include <cmath>
#include <numeric>
#include <random>

#include "search/build/build.h"
#include "search/filter/test_attributes.h"

namespace genpin::check {

inline constexpr int kDim = 128;
inline constexpr int kQueries = 6;
inline constexpr Value kDay = 1'000'000;  // Uploads lie in 1,000 days, and all differ.
enum Attribute : uint8_t { kCreator, kLanguage, kUploaded };

struct Catalog final : ItemSource {
  size_t dim() const override { return kDim; }
  std::span<const int64_t> ids() const override { return all_ids; }
  absl::Status Read(size_t first, size_t count, float* out) const override {
    std::copy_n(RowOf(items, first).data(), count * kDim, out);
    return absl::OkStatus();
  }

  void Finish(bool float16) {
    if (float16) items = items.cast<Eigen::half>().cast<float>().eval();
    all_ids.resize(items.rows());
    std::iota(all_ids.begin(), all_ids.end(), 0);
    std::mt19937_64 random(5);
    std::array<std::vector<std::vector<Value>>, 3> columns;
    for (const Value creator : creators) {
      columns[kCreator].push_back(creator < 0 ? std::vector<Value>() : std::vector{creator});
      columns[kLanguage].push_back({static_cast<Value>(random() % 3)});
      columns[kUploaded].push_back(
          {(static_cast<Value>(random() % 1000) * kDay) + std::ssize(columns[kUploaded])});
    }
    for (int i = 0; const char* const name : {"creator", "language", "uploaded"})
      AddColumn(attributes, name, pb::Attribute::INT64, columns[i++]);
    for (int query = 0; query < kQueries; ++query) {
      scores[query] = items.cast<double>() * queries.row(query).cast<double>().normalized().transpose();
      rankings[query] = all_ids;
      std::ranges::stable_sort(rankings[query], std::greater(),
                               [&](int64_t id) { return scores[query][id]; });
    }
  }

  Matrix items;
  Matrix queries;
  Matrix users;  // to fit the map to, if there are any
  size_t list_items = SIZE_MAX;
  std::vector<Value> creators;  // negative for none
  std::vector<int64_t> all_ids;
  Attributes attributes;
  std::array<Eigen::VectorXd, kQueries> scores;
  std::array<std::vector<int64_t>, kQueries> rankings;
};

// The items of one query.
struct Plant {
  float cosine;  // of the risky ones; the others lie along the query
  int sets;      // of copies, which a group loses together
  float noise;   // makes them near copies
  int one_risky_in;
};
using Plants = std::array<Plant, kQueries>;
inline constexpr Plants kMixed{{{0.40F, 1, 0, 1},
                                {0.45F, 7, 0.3F, 1},
                                {0.50F, 1, 0, 4},
                                {0.55F, 7000, 0, 2},
                                {0.62F, 40, 0.1F, 6},
                                {0.75F, 3, 0, 10}}};
// The stated chances are tightest at about these cosines.
inline constexpr Plants kCopies{{{0.47F, 1, 0, 1},
                                 {0.5F, 1, 0, 1},
                                 {0.53F, 1, 0, 1},
                                 {0.56F, 1, 0.1F, 1},
                                 {0.6F, 1, 0, 1},
                                 {0.65F, 3, 0, 1}}};

// Queries are opposite pairs of axes, so the one list's centroid is near zero. Scores fall so slowly that
// every item barely reaches any threshold.
inline Catalog Planted(const Plants& plants, int each, bool float16) {
  Catalog catalog;
  catalog.items = Matrix::Zero(kQueries * each, kDim);
  catalog.queries = Matrix::Zero(kQueries, kDim);
  const Matrix noise = Gaussians(kQueries * each, kDim - kQueries, 1);
  std::mt19937_64 random(3);
  for (int row = 0; row < kQueries * each; ++row) {
    const int query = row / each;
    const int i = row % each;
    const Plant& plant = plants[query];
    const float score = 0.5F - (1e-6F * static_cast<float>(i));
    const float cosine = i % plant.one_risky_in == 0 ? plant.cosine : 0.999F;
    catalog.queries(query, query / 2) = query % 2 == 0 ? 1 : -1;
    catalog.items(row, query / 2) = query % 2 == 0 ? score : -score;
    // Every other copy is mirrored, so that the centroid takes nothing away.
    const float across = score * std::sqrt((1 / (cosine * cosine)) - 1) * (random() % 2 == 0 ? 1.F : -1.F);
    catalog.items.row(row).tail(kDim - kQueries) =
        across * (noise.row((query * each) + (i % plant.sets)) + (plant.noise * noise.row(row))).normalized();
    // A few creators hold a tenth, a third or two thirds of the best. Some items have none.
    const bool of_few = random() % 100 < std::array{10U, 33U, 66U}[query % 3];
    catalog.creators.push_back(i % 50 == 49 ? -1
                                            : static_cast<Value>(of_few ? random() % 8 : random() % 2500));
  }
  catalog.Finish(float16);
  return catalog;
}

// Topics with near duplicates and uneven lengths, in many lists, with a fitted map.
inline Catalog Topics(int items, bool float16) {
  constexpr int kTopics = 400;
  constexpr int kLatent = 20;
  Catalog catalog;
  catalog.list_items = 2000;
  const Matrix basis = Gaussians(kLatent, kDim, 1);
  const Matrix topics = Gaussians(kTopics, kLatent, 2);
  const Matrix own = Gaussians(items, kLatent, 3);
  catalog.items = Gaussians(items, kDim, 4);
  std::mt19937_64 random(3);
  for (int row = 0; row < items; ++row) {
    const auto topic = static_cast<int>(random() % (1 + (random() % kTopics)));
    if (row > 100 && random() % 3 == 0) {
      const auto original = static_cast<int>(random() % (row / 50));
      catalog.items.row(row) = catalog.items.row(original) + (0.002F * catalog.items.row(row));
    } else {
      const float length = 0.7F + (0.006F * static_cast<float>(random() % 100));
      catalog.items.row(row) =
          length * (((topics.row(topic) + own.row(row)) * basis) + catalog.items.row(row)).normalized();
    }
    catalog.creators.push_back(random() % 4 == 0 ? topic : static_cast<Value>(random() % 20'000));
  }
  catalog.users = (topics * basis) + Gaussians(kTopics, kDim, 5);
  catalog.queries = catalog.users.topRows(kQueries);
  catalog.Finish(float16);
  return catalog;
}

}  // namespace genpin::check
