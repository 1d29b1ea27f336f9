#include "roles/node/view/takedown_copy.h"

#include <gmock/gmock.h>

#include <boost/asio/ip/tcp.hpp>
#include <random>

#include "absl/strings/str_cat.h"
#include "genpin/internal/node.pb.h"
#include "io/grpc/server.h"
#include "rollout/record/peer_methods.h"
#include "testing/eventually.h"

namespace genpin {
namespace {

// A node that holds one list.
struct Source {
  explicit Source(const Takedowns& list)
      : server(rpc::Serve("127.0.0.1:0", {}, 1,
                          {{kCopyTakedownsMethod, ServeTakedowns([list] { return std::vector{list}; })}})
                   .value()) {}

  std::unique_ptr<net::Listener> server;
  std::string address = absl::StrCat("127.0.0.1:", server->port());
};

Takedowns Next(const Takedowns& list, TakedownStep step, std::string_view branch = "ours") {
  step.key = {list.version + 1, absl::StrCat(branch, list.version + 1)};
  return list.After({&step, 1});
}

// As a gateway does, which asks again if the machine was too busy.
absl::StatusOr<Takedowns> Copy(const std::vector<std::string>& sources, const TakedownKey& wanted,
                               const Takedowns& known) {
  for (;;) {
    const auto steps = CopyTakedowns(sources, nullptr, wanted, known.key(), {});
    if (steps.ok()) return known.After(*steps);
    if (!absl::IsDeadlineExceeded(steps.status())) return steps.status();
  }
}

std::vector<Takedowns> RandomHistory(std::mt19937& random) {
  std::vector<Takedowns> lists(1);
  while (lists.size() < 2 * RecentStep::kMost) {
    TakedownStep step{.whole = random() % 40 == 0, .item_position = lists.size()};
    if (random() % 2 == 0) step.lease = {static_cast<int64_t>(random())};
    step.changes.added.resize(random() % 40 == 0 ? RecentStep::kMostIds + 1 : random() % 20);
    step.changes.removed.resize(random() % 3);
    for (int64_t& id : step.changes.added)
      id = static_cast<int64_t>(random() % (3 * step.changes.added.size()));
    for (int64_t& id : step.changes.removed) id = static_cast<int64_t>(random() % 40);
    lists.push_back(Next(lists.back(), std::move(step)));
  }
  return lists;
}

TEST(TakedownCopy, GivesExactlyTheWantedListHoweverFarBehindOrAstrayTheCallerIs) {
  std::mt19937 random(1);
  const std::vector<Takedowns> lists = RandomHistory(random);
  for (size_t version = 1; version < lists.size(); version += 3) {
    const Takedowns& wanted = lists[version];
    const Source source(wanted);
    const Takedowns& earlier = lists[random() % version];
    for (const Takedowns& known :
         {lists[version - 1], earlier, Next(earlier, {.changes = {{-1}}}, "stray")}) {
      const Takedowns got = Copy({source.address}, wanted.key(), known).value();
      EXPECT_EQ(got.key(), wanted.key());
      EXPECT_EQ(got.ids->Sorted(), wanted.ids->Sorted());
      EXPECT_EQ(got.Terms().SerializeAsString(), wanted.Terms().SerializeAsString());
      EXPECT_LE(got.subsets, wanted.subsets);
    }
  }
}

TEST(TakedownCopy, PassesOverSourcesThatAreSilentBehindOrOnAnotherBranch) {
  boost::asio::io_context loop;
  const boost::asio::ip::tcp::acceptor silent(loop, {boost::asio::ip::address_v4::loopback(), 0});
  const Takedowns wanted = Next({}, {.changes = {{1}}});
  const Source behind({});
  const Source stray(Next({}, {.changes = {{2}}}, "stray"));
  const Source ahead(Next(wanted, {.changes = {.removed = {1}}}));
  EXPECT_FALSE(Copy({behind.address, stray.address}, wanted.key(), {}).ok());
  const std::vector<std::string> all = {absl::StrCat("127.0.0.1:", silent.local_endpoint().port()),
                                        behind.address, stray.address, ahead.address};
  absl::StatusOr<Takedowns> got;
  ASSERT_TRUE(Eventually([&] { return (got = Copy(all, wanted.key(), {})).ok(); }));
  EXPECT_THAT(got->ids->Sorted(), testing::ElementsAre(1));
}

// Sends `list` whatever it is asked for, and flips those bits of its last byte.
class FaultyCall final : public rpc::ServerCall {
 public:
  FaultyCall(const Takedowns& list, char flipped) {
    pb::CopyTakedownsRequest request;
    *request.mutable_wanted() = TakedownRefOf(list.key());
    const auto serve = ServeTakedowns([&] { return std::vector{list}; });
    const std::shared_ptr<rpc::ServerCall> sound = serve();
    sound->OnMessage(request.SerializeAsString());
    sound->OnInputEnd();
    while (!sound->Pull(bytes_)) continue;
    bytes_.back() = static_cast<char>(bytes_.back() ^ flipped);
  }

  void OnMessage(std::string_view /*message*/) override {}
  void OnInputEnd() override {}
  std::optional<absl::Status> Pull(std::string& out) override {
    if (bytes_.empty()) return absl::OkStatus();
    out += std::exchange(bytes_, "");
    return std::nullopt;
  }

 private:
  std::string bytes_;
};

TEST(TakedownCopy, TakesNoDamagedPieceAndNoOtherList) {
  const Takedowns wanted = Next({}, {.changes = {{1}}});
  const auto copy = [&](const Takedowns& sent, char flipped) {
    const auto call = [&] { return std::make_shared<FaultyCall>(sent, flipped); };
    const auto server = rpc::Serve("127.0.0.1:0", {}, 1, {{kCopyTakedownsMethod, call}}).value();
    return Copy({absl::StrCat("127.0.0.1:", server->port())}, wanted.key(), {}).status();
  };
  EXPECT_EQ(copy(wanted, 0), absl::OkStatus());
  EXPECT_TRUE(absl::IsDataLoss(copy(wanted, 1)));
  EXPECT_TRUE(absl::IsDataLoss(copy(Next({}, {.changes = {{2}}}, "stray"), 0)));
}

TEST(TakedownCopy, ASourceSendsOnlyAFewAtOnce) {
  const Takedowns list = Next({}, {});
  const auto serve = ServeTakedowns([&] { return std::vector{list}; });
  pb::CopyTakedownsRequest request;
  *request.mutable_wanted() = TakedownRefOf(list.key());
  const auto begin = [&] {
    const std::shared_ptr<rpc::ServerCall> call = serve();
    call->OnMessage(request.SerializeAsString());
    call->OnInputEnd();
    std::string out;
    return call->Pull(out) ? nullptr : call;
  };
  std::vector<std::shared_ptr<rpc::ServerCall>> calls(kMostTakedownCopies);
  std::ranges::generate(calls, begin);
  EXPECT_THAT(calls, testing::Each(testing::NotNull()));
  EXPECT_EQ(begin(), nullptr);
  calls.pop_back();
  EXPECT_NE(begin(), nullptr);
}

}  // namespace
}  // namespace genpin
