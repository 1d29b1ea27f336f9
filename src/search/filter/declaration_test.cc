#include "search/filter/declaration.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <vector>

namespace genpin {
namespace {

using testing::HasSubstr;

absl::StatusOr<Schema> Parse(const std::vector<std::string>& texts) { return ParseDeclarations(texts); }

TEST(Declaration, ReadsAsItIsWritten) {
  for (const char* text :
       {"a=string", "a=int64", "a=float", "a b=time", "a=b=strings", "a=int64s", "a=text", "a=texts"})
    EXPECT_EQ(DeclarationOf(Parse({text}).value()[0]), text);
}

TEST(Declaration, ATimeHasTheValuesOfAFloat) {
  EXPECT_TRUE(Alike(Parse({"a=time"}).value()[0], Parse({"a=float"}).value()[0]));
}

TEST(Declaration, BadOnesNameTheirFault) {
  for (const char* text : {"", "a", "time", "a=", "a=floats"})
    EXPECT_THAT(Parse({text}).status().message(), HasSubstr("is not NAME=TYPE"));
  EXPECT_THAT(Parse({"=time"}).status().message(), HasSubstr("has 0 bytes"));
  EXPECT_THAT(Parse({"age_rating=int64", "AgeRating=int64"}).status().message(),
              HasSubstr("name one attribute"));
}

}  // namespace
}  // namespace genpin
