#include "roles/node/view/takedown_copy.h"

#include <algorithm>
#include <deque>
#include <optional>
#include <utility>

#include "absl/crc/crc32c.h"
#include "base/status.h"
#include "genpin/internal/node.pb.h"
#include "io/grpc/client_connection.h"
#include "io/grpc/protocol.h"
#include "rollout/record/peer_methods.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr size_t kIdsInAPiece = 32 << 10;
// After so long without an answer, the next source is asked as well.
constexpr auto kHeadStart = 200ms;
constexpr auto kPatienceWithLast = 1500ms;
// A connection that falls silent ends much sooner.
constexpr std::chrono::milliseconds kLongestCopy = 1min;

uint32_t CheckOf(const pb::TakedownPiece& piece) {
  return static_cast<uint32_t>(
      absl::ExtendCrc32c(absl::ComputeCrc32c(piece.of().SerializeAsString()), piece.entry()));
}

pb::TakedownPiece PieceOf(const TakedownStep& step) {
  pb::TakedownEntry entry = TakedownEntryOf(step.whole ? kWholeTakedownList : kTakedownChange, step.changes);
  entry.set_item_position(step.item_position);
  if (step.lease) entry.set_lease_until(step.lease->until);
  pb::TakedownPiece piece;
  *piece.mutable_of() = TakedownRefOf(step.key);
  piece.set_entry(entry.SerializeAsString());
  piece.set_crc32c(CheckOf(piece));
  return piece;
}

class Sender final : public rpc::ServerCall {
 public:
  // Each call that is sending holds a copy of `place`.
  Sender(std::function<std::vector<Takedowns>()> held, std::weak_ptr<void> place)
      : held_(std::move(held)), places_(std::move(place)) {}

  void OnMessage(std::string_view message) override { opened_ = Open(message); }
  void OnInputEnd() override { asked_ = true; }

  std::optional<absl::Status> Pull(std::string& out) override {
    if (!asked_) return std::nullopt;
    if (!steps_.empty()) {
      rpc::AppendMessage(PieceOf(*steps_.front()), out);
      steps_.pop_front();
    } else if (rest_) {
      const TakedownStep part{list_.key(),
                              /*whole=*/true,
                              {.added = rest_->Take(kIdsInAPiece)},
                              list_.item_position,
                              list_.lease};
      rpc::AppendMessage(PieceOf(part), out);
      if (part.changes.added.size() < kIdsInAPiece) rest_.reset();
    } else {
      return opened_;
    }
    return std::nullopt;
  }

 private:
  absl::Status Open(std::string_view message) {
    pb::CopyTakedownsRequest request;
    if (!request.ParseFromString(message) || request.wanted().digest().empty())
      return absl::InvalidArgumentError("the request is malformed");
    if (places_.use_count() > kMostTakedownCopies) return absl::ResourceExhaustedError("the source is busy");
    const TakedownKey wanted = KeyOf(request.wanted());
    for (const Takedowns& list : held_()) {
      const auto steps = list.StepsBetween(KeyOf(request.known()), wanted);
      if (steps.empty() && list.key() != wanted) continue;
      steps_.assign(steps.begin(), steps.end());
      if (steps.empty()) {
        list_ = list;
        rest_.emplace(*list_.ids);
      }
      place_ = places_.lock();
      return absl::OkStatus();
    }
    return absl::NotFoundError("the source lacks it");
  }

  const std::function<std::vector<Takedowns>()> held_;
  const std::weak_ptr<void> places_;
  std::shared_ptr<void> place_;
  bool asked_ = false;
  absl::Status opened_ = absl::InvalidArgumentError("the call has no request");
  // It sends these steps, or else all of `list_`.
  std::deque<std::shared_ptr<const TakedownStep>> steps_;
  Takedowns list_;
  std::optional<IdSet::Cursor> rest_;
};

class Receiver;

// What the calls to all sources share.
struct Race {
  const Receiver* winner = nullptr;  // the first to get a piece
  size_t running = 0;
  bool over = false;  // the winner's call has ended
  absl::Status outcome = absl::DeadlineExceededError("no source answered");
  std::vector<TakedownStep> steps;
};

class Receiver final : public rpc::ClientCall {
 public:
  Receiver(const pb::CopyTakedownsRequest& request, Race& race) : request_(request), race_(race) {}

  bool Pull(std::string& out, bool /*going_away*/) override {
    rpc::AppendMessage(request_, out);
    return true;
  }

  absl::Status OnMessage(std::string_view message) override {
    if (race_.winner == nullptr) race_.winner = this;
    if (race_.winner != this) return absl::CancelledError();
    pb::TakedownPiece piece;
    pb::TakedownEntry entry;
    if (!piece.ParseFromString(message) || piece.crc32c() != CheckOf(piece) ||
        !entry.ParseFromString(piece.entry()))
      return absl::DataLossError("it was damaged on its way");
    if (race_.steps.empty() || race_.steps.back().key != KeyOf(piece.of())) {
      race_.steps.push_back(TakedownStepOf(KeyOf(piece.of()), entry));
    } else {
      std::vector<int64_t>& ids = race_.steps.back().changes.added;
      ids.insert(ids.end(), entry.added().begin(), entry.added().end());
    }
    return absl::OkStatus();
  }

  void OnDone(const absl::Status& status) override {
    --race_.running;
    if (race_.winner == nullptr || race_.winner == this) race_.outcome = status;
    race_.over |= race_.winner == this;
  }

 private:
  const pb::CopyTakedownsRequest& request_;
  Race& race_;
};

}  // namespace

std::function<std::shared_ptr<rpc::ServerCall>()> ServeTakedowns(
    std::function<std::vector<Takedowns>()> held) {
  return [held = std::move(held), place = std::make_shared<char>()] {
    return std::make_shared<Sender>(held, place);
  };
}

absl::StatusOr<std::vector<TakedownStep>> CopyTakedowns(std::span<const std::string> sources,
                                                        const TlsContext& tls, const TakedownKey& wanted,
                                                        const TakedownKey& known,
                                                        const std::stop_token& stop) try {
  pb::CopyTakedownsRequest request;
  *request.mutable_wanted() = TakedownRefOf(wanted);
  *request.mutable_known() = TakedownRefOf(known);
  Race race;
  boost::asio::io_context loop(1);
  const auto work = boost::asio::make_work_guard(loop);
  const std::stop_callback cancel(stop, [&] { loop.stop(); });
  std::vector<std::shared_ptr<rpc::ClientConnection>> peers;
  for (const std::string& source : sources) {
    if (race.winner != nullptr) break;
    ASSIGN_OR_RETURN(HostPort server, HostPort::Parse(source));
    peers.push_back(rpc::ClientConnection::Open(loop, std::move(server), tls, Dialing::kAnyNode));
    ++race.running;
    peers.back()->Begin(kCopyTakedownsMethod, kLongestCopy.count(),
                        std::make_shared<Receiver>(request, race));
    const Clock::time_point until =
        Clock::now() + (peers.size() < sources.size() ? kHeadStart : kPatienceWithLast);
    while (race.winner == nullptr && race.running > 0 && loop.run_one_until(until) > 0) continue;
  }
  while (race.winner != nullptr && !race.over) {
    if (loop.run_one() == 0) return absl::CancelledError();
  }
  RETURN_IF_ERROR(race.outcome);
  if (race.steps.empty() || race.steps.back().key != wanted) return absl::DataLossError("another list came");
  return std::move(race.steps);
} catch (const boost::system::system_error& error) {  // There are no descriptors for the loop.
  return absl::UnavailableError(error.what());
}

}  // namespace genpin
