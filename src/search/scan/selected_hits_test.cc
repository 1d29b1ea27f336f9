#include "search/scan/selected_hits.h"

#include <gtest/gtest.h>

#include "search/filter/test_attributes.h"

namespace genpin {
namespace {

TEST(SelectedHits, AValueThatTheTypeCannotHoldEscapesNoCap) {
  Attributes given;
  AddColumn(given, "creator", pb::Attribute::INT64, {{}, {7}, {7, 8}}, /*list=*/true);
  Schema schema = given.schema;
  schema[0].set_list(false);
  const Attributes attributes = given.Under(schema, 3);
  const ScanSelection capped{.cap = Cap{0, 1}};
  Hit hit{};
  EXPECT_EQ(Judge(capped, attributes, 0, hit), HitVerdict::kKept);
  EXPECT_EQ(Judge(capped, attributes, 1, hit), HitVerdict::kKept);
  EXPECT_EQ(Judge(capped, attributes, 2, hit), HitVerdict::kFilteredOut);
  EXPECT_EQ(Judge({}, attributes, 2, hit), HitVerdict::kKept);
}

}  // namespace
}  // namespace genpin
