#include "io/grpc/protocol.h"

#include <gtest/gtest.h>

#include <vector>

namespace genpin::rpc {
namespace {

using namespace std::chrono_literals;

TEST(MessageReader, FindsTheSameMessagesHoweverTheBytesArrive) {
  const std::vector<std::string> messages = {"", "a", std::string(600'000, 'b'), "", "cd"};
  std::string wire;
  for (const std::string& message : messages) {
    AppendPrefix(message.size(), wire);
    wire += message;
  }
  for (const size_t step : {size_t{1}, size_t{7}, size_t{16'384}, wire.size()}) {
    MessageReader reader;
    std::vector<std::string> found;
    for (size_t at = 0; at < wire.size(); at += step) {
      reader.Append(std::string_view(wire).substr(at, step));
      while (const auto message = reader.Next().value()) found.emplace_back(*message);
    }
    EXPECT_TRUE(found == messages) << step;
    EXPECT_EQ(reader.buffered(), 0);
  }
}

TEST(MessageReader, AMessageThatWaitedKeepsTheTimeOfItsLastByte) {
  MessageReader reader;
  reader.Append(std::string_view("\0\0\0\0\2a", 6), Instant(1s));
  reader.Append(std::string_view("b\0\0\0\0\0\0", 7), Instant(2s));
  reader.Append(std::string_view("\0\0\0\0", 4), Instant(3s));
  for (const auto time : {2s, 2s, 3s}) {
    ASSERT_TRUE(reader.Next().value());
    EXPECT_EQ(reader.arrived(), Instant(time));
  }
}

TEST(MessageReader, RefusesAHugeMessageFromItsPrefixAndBadCompression) {
  std::string prefix;
  AppendPrefix(kMaxMessageBytes + 1, prefix);
  MessageReader huge;
  huge.Append(prefix);
  EXPECT_TRUE(absl::IsResourceExhausted(huge.Next().status()));
  MessageReader compressed;
  compressed.Append(std::string_view("\1\0\0\0\2xy", 7));
  EXPECT_FALSE(compressed.Next().ok());
}

TEST(Protocol, ReadsTimeouts) {
  EXPECT_EQ(ParseTimeout("40m"), 40ms);
  EXPECT_EQ(ParseTimeout("999999u"), 999'999us);
  EXPECT_EQ(ParseTimeout("2M"), 2min);
  for (const char* text : {"", "m", "5", "-1S", "99999999H"})
    EXPECT_EQ(ParseTimeout(text), std::nullopt) << text;
}

TEST(Protocol, EscapesStatusMessages) {
  EXPECT_EQ(PercentEncode(" 5% é "), "%205%25 %C3%A9%20");
  EXPECT_EQ(PercentDecode("%205%25 %C3%A9%20"), " 5% é ");
  EXPECT_EQ(PercentDecode("%zz%4"), "%zz%4");
}

}  // namespace
}  // namespace genpin::rpc
