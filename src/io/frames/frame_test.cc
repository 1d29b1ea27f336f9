#include "io/frames/frame.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstring>

#include "absl/strings/escaping.h"

namespace genpin {
namespace {

using ::testing::HasSubstr;

absl::StatusOr<Frame> Decode(std::string_view bytes) {
  FrameHeader header;
  std::memcpy(&header, bytes.data(), sizeof header);
  return DecodeFrame(header, bytes.substr(sizeof header));
}

// Gateways and replicas of different releases meet during an upgrade. Change these bytes only with the
// version.
TEST(Frame, Version3IsTheseBytes) {
  const Frame frame{.header = {.kind = FrameKind::kAnswer,
                               .priority = Priority::kCostly,
                               .draining = 1,
                               .busy_percent = 50,
                               .id = 0x0102,
                               .takedowns_or_floor = 7,
                               .time_us = 900,
                               .check_or_cpu_us = 300,
                               .queued_us = 50,
                               .name = DataName("cluster", {9, "digest"})},
                    .shards = {3, 63},
                    .payload = "abc"};
  const std::string bytes = EncodeHead(frame) + "abc";
  EXPECT_EQ(absl::BytesToHexString(bytes),
            "4750494e03000000040101320b00000002010000020000000700000000000000840300002c0100003200000000000000"
            "636c75737465720000000000000000000000000000000000000000000000000000000000000000006469676573740000"
            "000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000"
            "00000000000000000900000000000000030000003f000000616263");
  EXPECT_EQ(Decode(bytes)->shards, frame.shards);
  EXPECT_EQ(Decode(bytes)->payload, "abc");
}

TEST(Frame, RefusesABadTable) {
  const std::string good = EncodeHead({.shards = {1, 2}});
  EXPECT_TRUE(Decode(good).ok());
  EXPECT_FALSE(Decode(good.substr(0, good.size() - 1)).ok());
  for (const uint32_t second : {0, 1}) EXPECT_FALSE(Decode(EncodeHead({.shards = {1, second}})).ok());
}

TEST(Frame, RefusesForeignAndOversizedHeaders) {
  EXPECT_TRUE(CheckHeader({}).ok());
  EXPECT_FALSE(CheckHeader({.magic = 0}).ok());
  EXPECT_FALSE(CheckHeader({.kind = FrameKind{99}}).ok());
  EXPECT_FALSE(CheckHeader({.priority = Priority{kPriorities}}).ok());
  EXPECT_FALSE(CheckHeader({.shards = kMaxFrameShards + 1}).ok());
  EXPECT_FALSE(CheckHeader({.body_bytes = kMaxBodyBytes + 1}).ok());
  EXPECT_THAT(CheckHeader({.version = 1}).message(), HasSubstr("1"));
}

TEST(DataName, DiffersInEachOfItsParts) {
  const DataName name("cluster", {5, "aa"});
  EXPECT_EQ(name, DataName("cluster", {5, "aa"}));
  EXPECT_NE(name, DataName("other", {5, "aa"}));
  EXPECT_NE(name, DataName("cluster", {6, "aa"}));
  EXPECT_NE(name, DataName("cluster", {5, "ab"}));
}

}  // namespace
}  // namespace genpin
