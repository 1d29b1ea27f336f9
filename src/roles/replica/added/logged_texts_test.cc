#include "roles/replica/added/logged_texts.h"

#include <gtest/gtest.h>

namespace genpin {
namespace {

std::string LongText(Value number) { return std::string(100'000, 'x') + std::to_string(number); }

Texts TextsOf(Value number) {
  TextsBuilder one;
  one.Add(number, LongText(number));
  return one.Build();
}

TEST(LoggedTexts, ThoseThatChangesHaveReplacedDoNotPileUp) {
  constexpr Value kAdded = -1;
  constexpr Value kSetOnce = -2;
  LoggedTexts texts;
  texts.KeepAdded({&kAdded, 1}, TextsOf(kAdded));
  texts.KeepChanged(TextsOf(kAdded));
  texts.KeepChanged(TextsOf(kSetOnce));
  for (Value latest = 1; latest < 300; ++latest) {
    texts.KeepChanged(TextsOf(latest));
    texts.Sweep([&](LoggedTexts::Visitor visit) {
      visit(kSetOnce);
      visit(latest);
    });
    TextsBuilder found;
    for (const Value value : {kAdded, kSetOnce, latest, std::max<Value>(1, latest - 1)}) {
      ASSERT_TRUE(texts.CopyTo(found, value));
      ASSERT_EQ(found.Build().Find(value), LongText(value));
    }
    ASSERT_LT(texts.bytes(), 3 << 20);
  }
}

}  // namespace
}  // namespace genpin
