#include "roles/gateway/request/selections.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "absl/strings/str_replace.h"
#include "google/protobuf/text_format.h"

namespace genpin {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

template <typename Message = v1::CandidatesRequest>
Message Parse(const std::string& text) {
  Message message;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &message));
  return message;
}

const Schema& TestSchema() {
  static const auto kSchema = Parse<pb::AttributeSchema>(
      "attributes: [{name: 'region' list: true}, {name: 'creator' type: INT64}, {name: 'age' type: INT64}]");
  return kSchema.attributes();
}

TEST(Selections, CarriesEveryPartOfARequest) {
  Selections selections(TestSchema(), {});
  EXPECT_EQ(selections.Add({}).value(), nullptr);
  auto request = Parse(R"(filter: [{attribute: 'region' any_of: 'DE' none_of: 'FR' allow_missing: true},
                                   {attribute: 'age' min: 0 any_of_ints: 3 none_of_ints: 4}, {attribute: 'age' max: 0}]
                          cap: {attribute: 'creator' most: 3})");
  request.set_exclude_bloom(std::string(32, 'x'));
  const Selection& selection = *selections.Add(request).value();
  EXPECT_THAT(
      selection.filter,
      ElementsAre(
          Condition{.allow_missing = true, .any_of = {StringValue("DE")}, .none_of = {StringValue("FR")}},
          Condition{.attribute = 2, .min = 0, .any_of = {3}, .none_of = {4}},
          Condition{.attribute = 2, .max = 0}));
  EXPECT_EQ(selection.cap, (Cap{1, 3}));
  EXPECT_EQ(selection.seen.bitset(), request.exclude_bloom());
}

TEST(Selections, OnlyAConditionMeetsARequirement) {
  const std::vector<std::string> required = {"age"};
  Selections selections(TestSchema(), required);
  EXPECT_TRUE(selections.Add(Parse("filter: {attribute: 'age' max: 12}")).ok());
  EXPECT_FALSE(selections.Add(Parse("filter: {attribute: 'age' allow_missing: true}")).ok());
  for (const char* text :
       {"", "cap: {attribute: 'age' most: 1}", "filter: {attribute: 'region' any_of: 'DE'}"})
    EXPECT_THAT(selections.Add(Parse(text)).status().message(), HasSubstr("no condition on \"age\""));
}

TEST(Selections, ARequiredAttributeIsTestedOnEveryWayThroughAnEither) {
  const std::vector<std::string> required = {"age"};
  Selections selections(TestSchema(), required);
  const auto add = [&](std::string_view text) {
    const std::string age = "{attribute: 'age' max: 12}";
    return selections
        .Add(Parse(absl::StrReplaceAll(text, {{"AGE", age}, {"DE", "{attribute: 'region' any_of: 'de'}"}})))
        .status();
  };
  EXPECT_TRUE(add("filter: {either: [{all: AGE}, {all: [DE, AGE]}]}").ok());
  EXPECT_TRUE(add("filter: [AGE, {either: [{all: AGE}, {all: DE}]}]").ok());
  EXPECT_TRUE(add("sources: {count: 1 filter: {either: {all: AGE}}}").ok());
  for (const char* text :
       {"filter: {either: [{all: AGE}, {all: DE}]}",
        "filter: {either: [{all: AGE}, {all: {either: [{all: DE}, {all: AGE}]}}]}",
        "sources: [{count: 1 filter: AGE}, {count: 1 filter: {either: [{all: AGE}, {all: DE}]}}]"})
    EXPECT_THAT(add(text).message(), HasSubstr("no condition on \"age\" in some branch"));
}

TEST(Selections, TheLimitOfConditionsHoldsForAllSourcesTogether) {
  Selections selections(TestSchema(), {});
  v1::CandidatesRequest request;
  for (v1::Source* const source : {request.add_sources(), request.add_sources()}) {
    while (source->filter_size() < 128)
      *source->add_filter() = Parse<v1::Condition>("attribute: 'age' max: 1");
  }
  EXPECT_TRUE(selections.Add(request).ok());
  *request.add_filter() = request.sources(0).filter(0);
  EXPECT_THAT(selections.Add(request).status().message(), HasSubstr("257 conditions"));
}

TEST(Selections, TheAttributesOfValidRequestsAreInUseForAnHour) {
  Selections selections(TestSchema(), {});
  EXPECT_TRUE(
      selections
          .Add(
              Parse("filter: {either: {all: {attribute: 'age' max: 1}}} cap: {attribute: 'creator' most: 1}"))
          .ok());
  EXPECT_FALSE(selections.Add(Parse("filter: {attribute: 'region' max: 1}")).ok());
  AttributeUse use;
  const Instant now = BootClock::now();
  selections.Report(use, now);
  EXPECT_THAT(use.Recent(now + AttributeUse::kMemory), ElementsAre("age", "creator"));
  EXPECT_THAT(use.Recent(now + (2 * AttributeUse::kMemory)), ElementsAre());
}

}  // namespace
}  // namespace genpin
