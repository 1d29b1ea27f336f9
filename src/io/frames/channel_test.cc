#include "io/frames/channel.h"

#include <gtest/gtest.h>

#include <boost/asio/write.hpp>
#include <thread>

#include "absl/strings/str_cat.h"
#include "io/frames/wire.h"
#include "io/tls/asio.h"
#include "io/tls/certificates.h"

namespace genpin {
namespace {

using boost::asio::ip::tcp;

class ChannelTest : public testing::Test {
 protected:
  static constexpr int64_t kBudget = 64 << 20;

  ChannelTest() {
    acceptor_.async_accept([this](const boost::system::error_code&, tcp::socket socket) {
      server_ = Channel::Accept(std::move(socket),
                                {.tls = server_tls_.get(),
                                 .budget = budget_,
                                 .on_frame = [this](Frame frame) { frames_.push_back(frame); },
                                 .on_close = [this](const absl::Status& why) { closed_ = why; }});
    });
  }

  void RunUntil(const std::function<bool()>& done) {
    while (!done()) ASSERT_GT(io_.run_one_for(std::chrono::seconds(30)), 0);
  }

  void SendRaw(const std::string& bytes) {
    if (!raw_.is_open()) raw_.connect(acceptor_.local_endpoint());
    boost::asio::write(raw_, boost::asio::buffer(bytes));
  }

  static std::string Bytes(const wire::Header& header) {
    return {reinterpret_cast<const char*>(&header), sizeof header};
  }

  std::shared_ptr<Channel> Connect() {
    return Channel::Connect(io_, absl::StrCat("127.0.0.1:", acceptor_.local_endpoint().port()),
                            {.tls = client_tls_.get(), .budget = std::make_shared<ByteBudget>(kBudget)});
  }

  void UseTls() {
    const Path certs = Path(testing::TempDir()) / absl::StrCat("channel-certs-", getpid());
    ASSERT_TRUE(MakeCertificates(certs, {}).ok());
    const Security node{.tls_dir = certs / "node"};
    server_tls_ = TlsServerContext(node, Audience::kMembers).value();
    client_tls_ = TlsClientContext(node).value();
    std::filesystem::remove_all(certs);
  }

  TlsContext server_tls_;
  TlsContext client_tls_;
  boost::asio::io_context io_;
  tcp::acceptor acceptor_{io_, {boost::asio::ip::address_v4::loopback(), 0}};
  tcp::socket raw_{io_};
  std::shared_ptr<ByteBudget> budget_ = std::make_shared<ByteBudget>(kBudget);
  std::shared_ptr<Channel> server_;
  std::vector<Frame> frames_;
  absl::Status closed_;
};

class EitherChannelTest : public ChannelTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    if (GetParam()) UseTls();
  }
};

INSTANTIATE_TEST_SUITE_P(Tls, EitherChannelTest, testing::Bool());

TEST_P(EitherChannelTest, CarriesFramesLargerThanTheSocketBuffersInOrder) {
  std::string large(10 << 20, 'x');
  for (size_t i = 0; i < large.size(); ++i) large[i] = static_cast<char>(i % 251);
  const auto client = Connect();
  const std::vector<std::string_view> sent = {"", large, large, "", "b", "c"};
  for (const std::string_view payload : sent) client->Send({.payload = payload});
  RunUntil([&] { return frames_.size() == sent.size(); });
  for (size_t i = 0; i < sent.size(); ++i) EXPECT_TRUE(frames_[i].payload == sent[i]) << i;
  frames_.clear();
  io_.poll();
  EXPECT_EQ(*budget_, kBudget);
}

TEST_P(EitherChannelTest, CarriesWholeFramesFromManyThreadsInTheOrderOfEach) {
  constexpr uint32_t kEach = 200;
  const std::vector<std::string> texts = {std::string(5 << 20, 'a'), std::string(5 << 20, 'b'),
                                          std::string(5 << 20, 'c')};
  const auto payload = [&](uint32_t id) {
    return std::string_view(texts[id / kEach]).substr(0, id % 100 == 50 ? SIZE_MAX : id);
  };
  const auto client = Connect();
  client->Send({});
  RunUntil([&] { return !std::exchange(frames_, {}).empty(); });
  std::vector<std::jthread> senders;
  for (uint32_t first = 0; first < texts.size() * kEach; first += kEach) {
    senders.emplace_back([&, first] {
      for (uint32_t id = first; id < first + kEach; ++id)
        client->Send({.header = {.id = id}, .payload = payload(id)});
    });
  }
  RunUntil([&] { return frames_.size() == texts.size() * kEach || !closed_.ok(); });
  ASSERT_EQ(closed_, absl::OkStatus());
  std::vector<uint32_t> seen(texts.size());
  for (const Frame& frame : frames_) {
    EXPECT_EQ(frame.header.id % kEach, seen[frame.header.id / kEach]++);
    EXPECT_TRUE(frame.payload == payload(frame.header.id));
  }
}

TEST_P(EitherChannelTest, TakesFewerTurnsOfTheLoopThanAFrameHasRecords) {
  constexpr size_t kRecords = 25;
  constexpr size_t kFrames = 20;
  const std::string payload(kRecords << 14, 'x');
  const auto client = Connect();
  client->Send({});
  RunUntil([&] { return !frames_.empty(); });
  size_t turns = 0;
  for (size_t i = 0; i < kFrames; ++i) {
    frames_.clear();
    client->Send({.payload = payload});
    RunUntil([&] {
      ++turns;
      return !frames_.empty();
    });
  }
  RecordProperty("turns", turns / kFrames);
  EXPECT_LT(turns / kFrames, kRecords);
}

TEST_F(ChannelTest, ReassemblesFramesThatComeByteByByte) {
  const std::string frame = EncodeHead({.shards = {7}, .payload = "abc"}) + "abc";
  for (const char byte : EncodeHead({}) + frame + frame) {
    SendRaw({byte});
    io_.poll();
  }
  RunUntil([&] { return frames_.size() == 3; });
  EXPECT_EQ(frames_[2].payload, "abc");
  EXPECT_FALSE(server_->owed_since());
}

TEST_F(ChannelTest, ClosesOnGarbage) {
  SendRaw(std::string(1000, 'x'));
  RunUntil([&] { return !closed_.ok(); });
  EXPECT_TRUE(absl::IsInvalidArgument(closed_));
  EXPECT_TRUE(frames_.empty());
}

TEST_F(ChannelTest, AFirstFrameCannotClaimMemory) {
  SendRaw(Bytes({.body_bytes = 1000}));
  RunUntil([&] { return !closed_.ok(); });
  EXPECT_TRUE(absl::IsInvalidArgument(closed_));
}

TEST_F(ChannelTest, ClosesRatherThanOverdrawItsBudget) {
  SendRaw(Bytes({}) + Bytes({.body_bytes = kBudget + 1}));
  RunUntil([&] { return !closed_.ok(); });
  EXPECT_TRUE(absl::IsResourceExhausted(closed_));
  EXPECT_EQ(*budget_, kBudget);
}

}  // namespace
}  // namespace genpin
