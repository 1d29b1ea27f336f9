#include "search/filter/bloom_filter.h"

#include <arrow/io/memory.h>
#include <gtest/gtest.h>
#include <parquet/bloom_filter.h>

#include "base/mix.h"

namespace genpin {
namespace {

TEST(BloomFilter, IsParquets) {
  parquet::BlockSplitBloomFilter theirs;
  theirs.Init(1024);
  std::string bitset(1024, 0);
  const auto id_of = [](int i) { return static_cast<int64_t>(Mix(i)); };
  for (int i = 0; i < 1000; ++i) {
    theirs.InsertHash(theirs.Hash(id_of(i)));
    BloomFilter::Insert(id_of(i), bitset);
  }
  const auto written = arrow::io::BufferOutputStream::Create().ValueOrDie();
  theirs.WriteTo(written.get());
  EXPECT_TRUE(written->Finish().ValueOrDie()->ToString().ends_with(bitset));

  int held = 0;
  for (int i = 0; i < 10'000; ++i) {
    ASSERT_EQ(BloomFilter(bitset).contains(id_of(i)), theirs.FindHash(theirs.Hash(id_of(i))));
    held += BloomFilter(bitset).contains(id_of(i)) ? 1 : 0;
  }
  EXPECT_GT(held, 1000);  // with false positives
  EXPECT_FALSE(BloomFilter().contains(id_of(0)));
}

}  // namespace
}  // namespace genpin
