#include "search/filter/texts.h"

#include <gtest/gtest.h>

#include "absl/strings/str_cat.h"
#include "search/filter/attributes.h"

namespace genpin {
namespace {

std::string TextOf(size_t number) { return number == 0 ? "" : absl::StrCat("text ", number); }

Texts FirstTexts(size_t count) {
  TextsBuilder builder;
  for (size_t i = 0; i < 2 * count; ++i) builder.Add(StringValue(TextOf(i / 2)), TextOf(i / 2));
  return builder.Build();
}

TEST(Texts, FindsEachOfItsOwnAndNoOther) {
  for (const size_t count : {0, 1, 2, 9, 5000}) {
    const Texts texts = Texts::Of(FirstTexts(count).words()).value_or(Texts());
    EXPECT_EQ(texts.size(), count);
    for (size_t i = 0; i < count + 100; ++i)
      ASSERT_EQ(texts.Find(StringValue(TextOf(i))), i < count ? std::optional(TextOf(i)) : std::nullopt);
    EXPECT_FALSE(texts.Find(INT64_MIN) || texts.Find(INT64_MAX));
  }
}

TEST(Texts, KeepsOnlyTheWanted) {
  const Value third = StringValue(TextOf(3));
  const Texts some = FirstTexts(9).Only({third, 7, third});
  ASSERT_EQ(some.size(), 1);
  EXPECT_EQ(some.Find(third), TextOf(3));
}

TEST(Texts, RefusesDamagedWords) {
  const Texts texts = FirstTexts(3);
  for (size_t size = 1; size < texts.words().size(); ++size)
    EXPECT_FALSE(Texts::Of(texts.words().first(size)));
  for (const size_t word : {0, 2, 4, 6}) {
    for (const int64_t wrong : {INT64_MIN, INT64_MAX}) {
      std::vector words(texts.words().begin(), texts.words().end());
      words[word] = wrong;
      EXPECT_FALSE(Texts::Of(words)) << word;
    }
  }
}

}  // namespace
}  // namespace genpin
