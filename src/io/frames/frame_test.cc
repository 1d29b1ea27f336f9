#include "io/frames/frame.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

#include "absl/strings/escaping.h"
#include "base/status.h"
#include "io/frames/wire.h"

namespace genpin {
namespace {

using ::testing::HasSubstr;

absl::StatusOr<Frame> Decode(const std::string& bytes) {
  const auto kept = std::make_shared<const std::string>(bytes);
  HeaderBytes header;
  kept->copy(header.data(), header.size());
  RETURN_IF_ERROR(CheckHeader(header).status());
  return DecodeFrame(header, std::string_view(*kept).substr(header.size()), kept);
}

std::string Encode(const Frame& frame) { return EncodeHead(frame).append(frame.payload); }

const DataName kName("cluster", {9, "digest"});
const std::string kNameHex =
    "636c75737465720000000000000000000000000000000000000000000000000000000000000000006469676573740000"
    "000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000"
    "00000000000000000900000000000000";

Frame Scan(uint32_t version = kFrameVersion) {
  return {.header = {version, FrameKind::kScan, Priority::kCostly, 0x0102, kName},
          .terms = {.takedown_version = 7, .takedown_check = 300, .takedown_subsets = 5, .time_left_us = 900},
          .shards = {3, 63},
          .payload = "abc"};
}

Frame Answer(uint32_t version) {
  return {.header = {version, FrameKind::kAnswer, Priority::kCostly, 0x0102, kName},
          .report = {.floor = 7, .held_us = 900, .queued_us = 50, .cpu_us = 300, .draining = 1},
          .shards = {3, 63},
          .payload = "abc"};
}

Frame Restoring(uint32_t version) {
  return {.header = {.version = version, .name = kName},
          .terms = {.takedown_version = 7},
          .sections = Sections({{SectionId::kRestored, "12345678"}}, nullptr)};
}

void ExpectBytes(const Frame& frame, const std::string& before_name, const std::string& body) {
  EXPECT_EQ(absl::BytesToHexString(Encode(frame)), before_name + kNameHex + body);
  const Frame read = Decode(Encode(frame)).value();
  EXPECT_TRUE(read.header == frame.header && read.terms == frame.terms && read.report == frame.report);
  EXPECT_EQ(read.shards, frame.shards);
  EXPECT_EQ(read.payload, frame.payload);
  EXPECT_TRUE(std::ranges::equal(read.sections.all(), frame.sections.all()));
}

// Gateways and replicas of different releases meet during an upgrade. Change these bytes only with the
// version.
TEST(Frame, Version3IsTheseBytes) {
  ExpectBytes(
      Scan(3),
      "4750494e03000000020100000b00000002010000020000000700000000000000840300002c0100000000000005000000",
      "030000003f000000616263");
  ExpectBytes(
      Answer(3),
      "4750494e03000000040101000b00000002010000020000000700000000000000840300002c0100003200000000000000",
      "030000003f000000616263");
  ExpectBytes(
      Restoring(3),
      "4750494e0300000001000000080000000000000000000000070000000000000000000000000000000000000000000000",
      "3132333435363738");
}

TEST(Frame, Version4IsTheseBytes) {
  const std::string unused(56, '0');
  ExpectBytes(Scan(4), "4750494e04000000020100003b00000002010000" + unused,
              "0100008008000000030000003f000000"
              "020000801800000007000000000000002c010000050000008403000000000000"
              "0400008003000000616263");
  ExpectBytes(Answer(4), "4750494e04000000040100003b00000002010000" + unused,
              "0100008008000000030000003f000000"
              "0300000018000000070000000000000084030000320000002c01000001000000"
              "0400008003000000616263");
  ExpectBytes(Restoring(4), "4750494e04000000010000003000000000000000" + unused,
              "0200008018000000070000000000000000000000000000000000000000000000"
              "05000000080000003132333435363738");
}

absl::StatusOr<Frame> DecodeWith(Section section) {
  Frame frame = Scan();
  frame.sections = Sections({section}, nullptr);
  return Decode(Encode(frame));
}

TEST(Frame, SkipsAnUnknownOptionalSection) {
  const Frame read = DecodeWith({SectionId{900}, "hint"}).value();
  EXPECT_EQ(read.header.kind, FrameKind::kScan);
  EXPECT_EQ(read.payload, "abc");
  EXPECT_TRUE(read.sections.all().empty());
}

TEST(Frame, GivesOnlyTheHeaderBesideAnUnknownRequiredSection) {
  const Frame read = DecodeWith({SectionId{900 | kRequired}, "filter"}).value();
  EXPECT_EQ(read.header.kind, FrameKind::kUnreadable);
  EXPECT_EQ(read.header.id, Scan().header.id);
  EXPECT_TRUE(read.shards.empty() && read.payload.empty());
}

TEST(Frame, RefusesASectionThatComesTwiceOrHasTheWrongSize) {
  EXPECT_FALSE(DecodeWith({SectionId::kPayload, "other"}).ok());
  EXPECT_FALSE(DecodeWith({SectionId::kReport, "short"}).ok());
}

TEST(Frame, RefusesABadTable) {
  for (const uint32_t version : {3, 4}) {
    const auto with = [&](std::vector<uint32_t> shards) {
      return Encode({.header = {.version = version}, .shards = std::move(shards)});
    };
    const std::string good = with({1, 2});
    EXPECT_TRUE(Decode(good).ok());
    EXPECT_FALSE(Decode(good.substr(0, good.size() - 1)).ok());
    for (const uint32_t second : {0, 1}) EXPECT_FALSE(Decode(with({1, second})).ok());
    std::vector<uint32_t> many(kMaxFrameShards + 1);
    std::iota(many.begin(), many.end(), 0);
    EXPECT_FALSE(Decode(with(many)).ok());
  }
}

TEST(Frame, RefusesForeignAndOversizedHeaders) {
  const auto check = [](const wire::Header& header) {
    return CheckHeader(std::bit_cast<HeaderBytes>(header)).status();
  };
  EXPECT_TRUE(check({}).ok());
  EXPECT_FALSE(check({.magic = 0}).ok());
  EXPECT_FALSE(check({.kind = FrameKind{99}}).ok());
  EXPECT_FALSE(check({.kind = FrameKind::kUnreadable}).ok());
  EXPECT_FALSE(check({.priority = Priority{kPriorities}}).ok());
  EXPECT_FALSE(check({.body_bytes = kMaxBodyBytes + 1}).ok());
  EXPECT_THAT(check({.version = 2}).message(), HasSubstr("version 2"));
  EXPECT_THAT(check({.version = 5}).message(), HasSubstr("version 5"));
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
