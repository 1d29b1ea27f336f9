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
TEST(Frame, Version2IsTheseBytes) {
  const Frame frame{.header = {.kind = FrameKind::kAnswer,
                               .priority = Priority::kCostly,
                               .draining = 1,
                               .busy_percent = 50,
                               .id = 0x0102,
                               .takedowns_or_floor = 7,
                               .time_us = 900,
                               .paced_us = 800,
                               .period_us = 12'000,
                               .cpu_us = 300,
                               .queued_us = 50,
                               .speed = 4000,
                               .name = DataName("cluster", {9, "digest"})},
                    .parts = {{3}, {63, 100, 200}},
                    .payload = "abc"};
  const std::string bytes = EncodeHead(frame) + "abc";
  EXPECT_EQ(absl::BytesToHexString(bytes),
            "4750494e02000000040201321300000002010000020000000700000000000000840300002003e02e2c0100003200a00f"
            "636c75737465720000000000000000000000000000000000000000000000000000000000000000006469676573740000"
            "000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000"
            "0000000000000000090000000000000003000000000000803f0000006400c800616263");
  EXPECT_EQ(Decode(bytes)->parts, frame.parts);
  EXPECT_EQ(Decode(bytes)->payload, "abc");
}

// Which runs a part names is as much a part of the format.
TEST(Part, NeighboursShareTheRunsOutExactly) {
  EXPECT_EQ(Part{1}.RunAt(10'000, 11), 3);
  EXPECT_EQ(Part{3}.RunAt(10'000, 11), 4);
  size_t first_thirds = 0;
  for (uint32_t shard = 0; shard < 300; ++shard) {
    EXPECT_EQ(Part{shard}.RunAt(0, 10), 0);
    EXPECT_EQ(Part{shard}.RunAt(Part::kWhole, 10), 10);
    first_thirds += Part{shard}.RunAt(Part::kWhole / 3, 10);
  }
  EXPECT_NEAR(first_thirds, 1000, 3);
}

TEST(Frame, RefusesABadTable) {
  const std::string good = EncodeHead({.parts = {{1}, {2}}});
  EXPECT_TRUE(Decode(good).ok());
  EXPECT_FALSE(Decode(good.substr(0, good.size() - 1)).ok());
  for (const Part second : {Part{1}, Part{0}, Part{2, 5, 5}, Part{2, 0, Part::kWhole + 1}})
    EXPECT_FALSE(Decode(EncodeHead({.parts = {{1}, second}})).ok());
}

TEST(Frame, RefusesForeignAndOversizedHeaders) {
  EXPECT_TRUE(CheckHeader({}).ok());
  EXPECT_FALSE(CheckHeader({.magic = 0}).ok());
  EXPECT_FALSE(CheckHeader({.kind = FrameKind{99}}).ok());
  EXPECT_FALSE(CheckHeader({.priority = Priority{kPriorities}}).ok());
  EXPECT_FALSE(CheckHeader({.parts = kMaxParts + 1}).ok());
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
