#include "roles/gateway/trial/trial_sample.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

namespace genpin {
namespace {

v1::CandidatesRequest Usual(int views = 20) {
  v1::CandidatesRequest request;
  for (int view = 0; view < views; ++view) request.add_item_ids(view);
  (*request.mutable_features())["country"].add_ints(1);
  (*request.mutable_features())["age"].add_floats(30);
  return request;
}

// Whether one such request among 10,000 is certain to be tried.
bool IsCaught(v1::CandidatesRequest rare) {
  rare.set_tag(1);
  const v1::CandidatesRequest usual = Usual();
  TrialSample sample;
  for (int i = 0; i < 10'000; ++i) sample.Offer(i == 5000 ? rare : usual);
  const TrialSample::Window window = sample.Take();
  EXPECT_EQ(window.uniform.size(), TrialSample::kBatch);
  return std::ranges::count(window.novel, 1, &v1::CandidatesRequest::tag) == 1;
}

v1::CandidatesRequest WithCountry(auto fill) {
  v1::CandidatesRequest request = Usual();
  fill((*request.mutable_features())["country"] = {});
  return request;
}

TEST(TrialSample, HasARequestOfEachFormHoweverRare) {
  v1::CandidatesRequest lacking = Usual();
  lacking.mutable_features()->erase("country");
  EXPECT_TRUE(IsCaught(lacking));
  EXPECT_TRUE(IsCaught(Usual(0)));
  EXPECT_TRUE(IsCaught(Usual(2000)));
  EXPECT_TRUE(IsCaught(WithCountry([](v1::Feature& country) { country.add_strings("de"); })));
  EXPECT_TRUE(IsCaught(WithCountry([](v1::Feature& country) { country.mutable_ints()->Resize(2, 1); })));
}

TEST(TrialSample, HasEachSetOfFilteredAttributesOnceWhateverTheHistories) {
  TrialSample sample;
  for (const int views : {1, 10, 100}) {
    for (const char* attribute : {"a", "b", "c", "d"}) {
      v1::CandidatesRequest request = Usual(views);
      request.add_filter()->set_attribute(attribute);
      sample.Offer(request);
    }
  }
  EXPECT_EQ(sample.Take().novel.size(), 6);
  sample.Offer(Usual(1));
  EXPECT_EQ(sample.Take().novel.size(), 1);
}

TEST(TrialSample, HasARareRequestWithAFeatureThatIsNotFinite) {
  v1::CandidatesRequest request = Usual();
  request.mutable_features()->at("age").set_floats(0, NAN);
  EXPECT_TRUE(IsCaught(request));
}

TEST(TrialSample, CombinationsOfNansCrowdOutNoOtherForm) {
  const auto with_nans = [](int which) {
    v1::CandidatesRequest request = Usual();
    for (int i = 0; i < 10; ++i)
      (*request.mutable_features())[std::to_string(i)].add_floats((which & (1 << i)) != 0 ? NAN : 0);
    return request;
  };
  TrialSample sample;
  for (int which = 0; which < 1024; ++which) {
    sample.Offer(with_nans(which));
    sample.Take();
  }
  for (const int which : {0, 5}) {
    v1::CandidatesRequest lacking = with_nans(which);
    lacking.mutable_features()->erase("age");
    sample.Offer(lacking);
  }
  v1::CandidatesRequest unknown_age = with_nans(5);
  unknown_age.mutable_features()->at("age").set_floats(0, NAN);
  sample.Offer(unknown_age);
  EXPECT_EQ(sample.Take().novel.size(), 3);
}

TEST(TrialSample, EndlessFormsCostFewRuns) {
  TrialSample sample;
  size_t novel = 0;
  for (int window = 0; window < 20; ++window) {
    for (int i = 0; i < 100; ++i) {
      v1::CandidatesRequest request;
      (*request.mutable_features())[std::to_string((100 * window) + i)].add_ints(1);
      sample.Offer(request);
    }
    novel += sample.Take().novel.size();
  }
  EXPECT_EQ(novel, 128);
}

// An open fault.
TEST(TrialSample, ARareValueStillEscapes) {
  const bool caught = IsCaught(WithCountry([](v1::Feature& country) { country.add_ints(999); }));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(caught), "caught");
}

v1::CandidatesRequest Large(int feature) {
  v1::CandidatesRequest request;
  v1::Feature& texts = (*request.mutable_features())[std::to_string(feature)];
  for (int i = 0; i < 3000; ++i) texts.add_strings(std::string(1000, 'x'));
  return request;
}

TEST(TrialSample, KeepsOneLargeRequestOfEachKindAtATimeAndComesToTheOtherFormsLater) {
  TrialSample sample;
  for (int window = 0; window < 3; ++window) {
    for (int i = 0; i < 40; ++i) sample.Offer(Large(i));
    const TrialSample::Window taken = sample.Take();
    EXPECT_EQ(taken.uniform.size(), 1);
    ASSERT_EQ(taken.novel.size(), 1);
    EXPECT_TRUE(taken.novel[0].features().contains(std::to_string(window)));
  }
}

TEST(TrialSample, OneLargeRequestCrowdsOutNoOthers) {
  TrialSample sample;
  sample.Offer(Large(0));
  for (size_t i = 1; i < TrialSample::kBatch; ++i) sample.Offer({});
  const TrialSample::Window taken = sample.Take();
  EXPECT_EQ(taken.uniform.size(), TrialSample::kBatch);
  EXPECT_EQ(taken.novel.size(), 2);
}

}  // namespace
}  // namespace genpin
