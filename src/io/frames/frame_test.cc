#include "io/frames/frame.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstring>

#include "absl/strings/escaping.h"

namespace genpin {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

TEST(Frame, SectionsSurviveEncoding) {
  const std::string bytes = EncodeHead({.header = {.id = 7}, .sections = {"ab", "", "cde"}}) + "abcde";
  FrameHeader header;
  std::memcpy(&header, bytes.data(), sizeof header);
  ASSERT_TRUE(CheckHeader(header).ok());
  EXPECT_EQ(header.id, 7);
  EXPECT_EQ(header.body_bytes, bytes.size() - sizeof header);
  EXPECT_THAT(*SplitBody(std::string_view(bytes).substr(sizeof header), header.sections),
              ElementsAre("ab", "", "cde"));
}

// Gateways and replicas of different releases meet during an upgrade. Change these bytes only with the
// version.
TEST(Frame, Version2IsTheseBytes) {
  const Frame frame{.header = {.kind = FrameKind::kAnswer,
                               .beat = 1,
                               .draining = 1,
                               .id = 0x0102,
                               .floor = 7,
                               .time_us = 900,
                               .cpu_us = 300,
                               .name = ShardName("cluster", {9, "digest"}, 63)},
                    .sections = {"a", "bc"}};
  EXPECT_EQ(absl::BytesToHexString(EncodeHead(frame) + "abc"),
            "4750494e02000000030101020b00000002010000000000000700000000000000840300002c010000636c757374657200"
            "000000000000000000000000000000000000000000000000000000000000000064696765737400000000000000000000"
            "000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000"
            "09000000000000003f000000000000000100000002000000616263");
}

TEST(Frame, RefusesABodyThatDisagreesWithItsTable) {
  const std::string table = EncodeHead({.sections = {"abc"}}).substr(sizeof(FrameHeader));
  EXPECT_FALSE(SplitBody(table + "ab", 1).ok());
  EXPECT_FALSE(SplitBody(table + "abcd", 1).ok());
  EXPECT_FALSE(SplitBody(table + "abc", 2).ok());
}

TEST(Frame, RefusesForeignAndOversizedHeaders) {
  EXPECT_FALSE(CheckHeader({.magic = 0}).ok());
  EXPECT_FALSE(CheckHeader({.kind = FrameKind{99}}).ok());
  EXPECT_FALSE(CheckHeader({.sections = kMaxSections + 1}).ok());
  EXPECT_FALSE(CheckHeader({.body_bytes = kMaxBodyBytes + 1}).ok());
  EXPECT_THAT(CheckHeader({.version = 9}).message(), HasSubstr("9"));
}

TEST(ShardName, DiffersInEachOfItsParts) {
  const ShardName name("cluster", {5, "aa"}, 3);
  EXPECT_EQ(name, ShardName("cluster", {5, "aa"}, 3));
  EXPECT_NE(name, ShardName("other", {5, "aa"}, 3));
  EXPECT_NE(name, ShardName("cluster", {6, "aa"}, 3));
  EXPECT_NE(name, ShardName("cluster", {5, "ab"}, 3));
  EXPECT_NE(name, ShardName("cluster", {5, "aa"}, 4));
}

}  // namespace
}  // namespace genpin
