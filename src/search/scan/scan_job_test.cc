#include "search/scan/scan_job.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <set>

#include "search/filter/test_attributes.h"
#include "search/filter/tiled/rough_ranges.h"

namespace genpin {
namespace {

// A job joins the scan wherever the jobs before it have got to.
TEST(ScanJob, ALooseReplyOverItsLimitIsTheSameWhereverTheScanBegins) {
  Attributes attributes;
  AddColumn(attributes, "creator", pb::Attribute::INT64, {{0}, {1}, {2}, {3}, {4}, {5}, {5}, {5}});
  std::vector<ScanJob::Found> found(8);
  for (uint32_t item = 0; item < found.size(); ++item)
    found[item] = {0, {item, 1 / static_cast<float>(1 + item)}, item};

  std::string request;
  const QueryHeader header{.threshold = 0, .limit = 2, .caution = Caution::kLoose};
  const float vector = 1;
  Append(request, &header);
  Append(request, &vector);
  SectionsBuilder builder;
  builder.AddEntry(SectionId::kSelection,
                   {0, ScanSelection::Encode({.cap = Cap{0, 1}}, {.counts_capped = true})});
  const Sections sections = std::move(builder).Build();

  std::set<std::string> replies;
  for (size_t turn = 0; turn < found.size(); ++turn) {
    std::ranges::rotate(found, found.begin() + 1);
    const std::unique_ptr<ScanJob> job = ScanJob::Parse(request, 1, sections, attributes.schema);
    job->Add(found, attributes, {});
    const std::string reply = job->Reply();
    std::string_view rest = reply;
    std::vector<Hit> hits;
    const Extent extent = ConsumeHits(rest, hits);
    KeepBest(hits, hits.size());
    std::string ordered;
    AppendHits(ordered, hits, extent);
    replies.insert(ordered);
  }
  EXPECT_EQ(replies.size(), 1);
}

TEST(ScanJob, DropsTheHitsThatARoughMaskLetsThrough) {
  std::vector<std::vector<Value>> times;
  for (Value time = 0; std::cmp_less(time, kLeastRoughValues); ++time) times.push_back({time});
  Attributes attributes;
  AddColumn(attributes, "time", pb::Attribute::INT64, times);
  std::string request;
  const QueryHeader header{.threshold = 0, .limit = 10};
  const float vector = 1;
  Append(request, &header);
  Append(request, &vector);
  SectionsBuilder builder;
  builder.AddEntry(SectionId::kSelection, {0, ScanSelection::Encode({{{.min = 5, .max = 6}}}, {})});
  const std::unique_ptr<ScanJob> job =
      ScanJob::Parse(request, 1, std::move(builder).Build(), attributes.schema);
  for (const uint32_t item : {4, 5, 6, 7}) job->Add({{{0, {item, 1}, item}}}, attributes, {});

  const std::string reply = job->Reply();
  std::string_view rest = reply;
  std::vector<Hit> hits;
  ConsumeHits(rest, hits);
  ASSERT_EQ(hits.size(), 2);
  EXPECT_TRUE(hits[0].id == 5 && hits[1].id == 6);
}

}  // namespace
}  // namespace genpin
