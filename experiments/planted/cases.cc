#include "cases.h"

#include <numeric>

namespace genpin::planted {
namespace {

std::vector<Matrix> TopicsBy(int vectors, const Catalog& catalog) {
  std::vector<Matrix> requests;
  for (int first = 0; first < kTopics; first += vectors)
    requests.emplace_back(catalog.topics.middleRows(first, vectors));
  return requests;
}

// Only a first, longer vector earns places by score.
std::vector<Matrix> Fans(const Catalog& catalog) {
  std::vector<Matrix> requests;
  for (int first = 0; first < catalog.blades.rows(); first += kBlades) {
    requests.emplace_back(1 + kBlades, catalog.items.cols()) << 4 * catalog.easy,
        catalog.blades.middleRows(first, kBlades);
  }
  return requests;
}

}  // namespace

std::vector<Case> CasesFor(const Catalog& catalog) {
  const std::vector<Matrix> one = TopicsBy(1, catalog);
  const std::vector<Matrix> two = TopicsBy(2, catalog);
  std::vector<Matrix> uneven = TopicsBy(4, catalog);
  for (Matrix& vectors : uneven) vectors.row(1) *= 4;
  Condition blocked{.attribute = kCreator, .none_of = std::vector<Value>(30)};
  std::iota(blocked.none_of.begin(), blocked.none_of.end(), 0);
  const Condition most{.attribute = kDraw, .max = 699};
  const Cap creators{kCreator, 3};
  const Cap languages{kLanguage, 2};
  return {
      {.name = "plain", .requests = one},
      {.name = "count 1, 4 pages", .count = 1, .pages = 4, .requests = one},
      {.name = "count 20, 3 pages", .count = 20, .pages = 3, .requests = one},
      {.name = "count 219", .count = 219, .requests = one},
      {.name = "count 500", .count = 500, .requests = one},
      {.name = "3 pages", .pages = 3, .requests = one},
      {.name = "3 pages, small Bloom", .pages = 3, .bloom_bytes = 512, .requests = one},
      {.name = "count 20, large Bloom", .count = 20, .pages = 2, .bloom_bytes = 16384, .requests = one},
      {.name = "takedowns", .takedowns = true, .requests = one},
      {.name = "filter 70%", .filter = {most}, .requests = one},
      {.name = "filter 3%", .filter = {{.attribute = kDraw, .max = 29}}, .requests = one},
      {.name = "blocked list", .filter = {blocked}, .requests = one},
      {.name = "cap", .cap = creators, .requests = one},
      {.name = "cap, count 20, 3 pages", .count = 20, .cap = creators, .pages = 3, .requests = one},
      {.name = "cap, 2 pages, Bloom", .cap = creators, .pages = 2, .bloom_bytes = 512, .requests = one},
      {.name = "tiers, 2 pages", .cap = languages, .pages = 2, .requests = TopicsBy(8, catalog)},
      {.name = "2 of 8 shards lost", .lost_shards = 2, .requests = one},
      {.name = "3 lost without notice", .lost_shards = 3, .loss_is_known = false, .requests = one},
      {.name = "2 vectors", .requests = two},
      {.name = "16 vectors, count 2000", .count = 2000, .requests = TopicsBy(16, catalog)},
      {.name = "min_per_vector 10, 2 pages", .min_per_vector = 10, .pages = 2, .requests = uneven},
      {.name = "fans", .requests = Fans(catalog)},
      {.name = "fans, min_per_vector 1", .min_per_vector = 1, .requests = Fans(catalog)},
      {.name = "all at once",
       .filter = {most, blocked},
       .cap = creators,
       .pages = 2,
       .bloom_bytes = 1024,
       .takedowns = true,
       .lost_shards = 1,
       .requests = two},
  };
}

}  // namespace genpin::planted
