#include "commands/publish/identity/vector_sketch.h"

#include <gtest/gtest.h>

#include <array>
#include <functional>
#include <ranges>

#include "absl/crc/crc32c.h"
#include "base/mix.h"

namespace genpin {
namespace {

pb::VectorSketch Sketch(auto ids, const std::function<bool(int64_t)>& moved = [](int64_t) { return false; }) {
  VectorSketcher sketcher;
  for (const int64_t id : ids) sketcher.Add(id, std::array{static_cast<float>(id), moved(id) ? 1.001F : 1.F});
  return sketcher.sketch();
}

using std::views::iota;

// Stored sketches have these hashes.
TEST(VectorSketch, HashesARowByItsCrc32c) {
  for (const size_t dim : {1, 2, 7, 128}) {
    std::vector<float> row(dim);
    for (size_t i = 0; i < dim; ++i) row[i] = static_cast<float>(Mix(i) % 1000) / 7;
    VectorSketcher sketcher;
    sketcher.Add(5, row);
    const absl::crc32c_t crc =
        absl::ComputeCrc32c({reinterpret_cast<char*>(row.data()), dim * sizeof(float)});
    EXPECT_EQ(sketcher.sketch().sample_hashes(static_cast<int>(Mix(5) % 4096)),
              static_cast<uint32_t>(Mix(Mix(5) ^ static_cast<uint32_t>(crc))));
  }
}

TEST(VectorSketch, TheSameVectorsAgreeInAnyOrderAndForAnyIds) {
  const pb::VectorSketch whole = Sketch(iota(-50'000, 50'000));
  EXPECT_FALSE(Disagree(whole, Sketch(iota(-50'000, 50'000) | std::views::reverse)));
  for (const int end : {-49'999, 1, 49'999, 50'001, 500'000}) {
    EXPECT_FALSE(Disagree(whole, Sketch(iota(-50'000, end)))) << end;
  }
  EXPECT_FALSE(Disagree(Sketch(iota(0, 1)), Sketch(iota(1, 2))));
}

TEST(VectorSketch, OneMovedVectorShowsAmongNearlyTheSameIds) {
  const auto one = [](int64_t id) { return id == 777; };
  EXPECT_TRUE(Disagree(Sketch(iota(0, 100'000)), Sketch(iota(0, 100'000), one)));
  EXPECT_TRUE(Disagree(Sketch(iota(0, 100'000)), Sketch(iota(10, 100'010), one)));
}

TEST(VectorSketch, ATenthOfTheVectorsMovedShowsInATwentiethOfTheCatalog) {
  const auto tenth = [](int64_t id) { return id % 10 == 0; };
  EXPECT_TRUE(Disagree(Sketch(iota(0, 1'000'000)), Sketch(iota(0, 50'000), tenth)));
}

TEST(VectorSketch, PartsAddUpToTheWhole) {
  VectorSketcher whole;
  std::array<VectorSketcher, 3> parts;
  for (int64_t id = 0; id < 10'000; ++id) {
    const std::array vector{static_cast<float>(id)};
    whole.Add(id, vector);
    parts[id % parts.size()].Add(id, vector);
  }
  VectorSketcher sum;
  for (const VectorSketcher& part : parts) sum.Add(part);
  EXPECT_EQ(sum.sketch().SerializeAsString(), whole.sketch().SerializeAsString());
}

// Stored sketches must go on matching new ones.
TEST(VectorSketch, ItsHashesNeverChange) {
  const pb::VectorSketch sketch = Sketch(iota(0, 1));
  EXPECT_EQ(sketch.id_sums(0xdaf), 0xe220a839);
  EXPECT_EQ(sketch.item_sums(0xdaf), 1159956243);
}

}  // namespace
}  // namespace genpin
