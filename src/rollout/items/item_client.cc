#include "rollout/items/item_client.h"

#include <numeric>

#include "absl/strings/str_format.h"
#include "base/json.h"
#include "base/status.h"
#include "io/store/deadline.h"
#include "search/format/limits.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;

constexpr Duration kEtcdTimeout = 5s;
// A receipt usually takes a few looks. Later ones are rarer, as they may go on through an outage.
constexpr Duration kFirstPause = 30ms;
constexpr Duration kLongestPause = 250ms;

}  // namespace

absl::Status CheckVectors(const pb::IndexDescription& index, std::span<const int64_t> ids,
                          std::span<const float> vectors) {
  const size_t dim = index.dim();
  if (vectors.size() != ids.size() * dim) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "training run \"%s\" has vectors of %d dimensions, but there are %d values for %d ids",
        index.training_run(), dim, vectors.size(), ids.size()));
  }
  for (size_t i = 0; i < ids.size(); ++i) {
    const std::span row = vectors.subspan(i * dim, dim);
    const double squares = std::transform_reduce(row.begin(), row.end(), 0., std::plus(),
                                                 [](double value) { return value * value; });
    if (squares <= kMaxLength * kMaxLength) continue;
    return absl::InvalidArgumentError(absl::StrFormat(
        "the vector of item %d has a value that is not finite, or is too long to be scored", ids[i]));
  }
  return absl::OkStatus();
}

std::string ReasonFor(const pb::ItemChange& change, const pb::ItemRefusal& refusal) {
  if (change.seen().empty()) return refusal.reason();
  // A receipt has room for a kilobyte of reason.
  constexpr size_t kMostBytes = 1000;
  if (std::string json = ToJson(refusal); json.size() <= kMostBytes) return json;
  pb::ItemRefusal of_all = refusal;
  of_all.clear_batches();
  return ToJson(of_all);
}

pb::ItemRefusal RefusalIn(std::string_view reason, size_t batches) {
  pb::ItemRefusal refusal;
  if (!FromJson(reason, refusal).ok()) {
    refusal.Clear();
    refusal.set_reason(reason);
  }
  if (!refusal.batches().empty()) return refusal;
  for (size_t number = 0; number < batches; ++number) refusal.add_batches(number);
  return refusal;
}

absl::StatusOr<uint64_t> ItemClient::Append(pb::ItemChange change, Instant deadline) const {
  change.set_format(kItemLogFormat);
  while (true) {
    change.set_token(place_.environment.Random());
    ASSIGN_OR_RETURN(const pb::LogReceipt receipt, Try(change, deadline));
    if (receipt.fate() == pb::LogReceipt::COMMITTED) return receipt.version();
    if (receipt.fate() == pb::LogReceipt::REFUSED) return absl::FailedPreconditionError(receipt.reason());
    if (place_.environment.Now() >= deadline) return absl::UnavailableError(receipt.reason());
  }
}

absl::StatusOr<pb::LogReceipt> ItemClient::Try(const pb::ItemChange& change, Instant deadline) const {
  ASSIGN_OR_RETURN(const Etcd::Result found, place_.etcd.Run({.reads = {ItemLog::kHeadKey}}, kEtcdTimeout));
  ASSIGN_OR_RETURN(const pb::ItemLogHead head, ItemLog::ParseHead(found.Find(ItemLog::kHeadKey)));
  const LogClient client(place_);
  ASSIGN_OR_RETURN(const std::string digest, client.Submit(change.SerializeAsString(), head.position(), ""));
  for (Duration pause = kFirstPause;; pause = std::min(kLongestPause, pause * 5 / 4)) {
    place_.environment.Sleep(pause);
    const absl::StatusOr<std::optional<pb::LogReceipt>> receipt = client.FindReceipt(digest);
    if (receipt.ok() && *receipt) {
      client.Discard(digest).IgnoreError();  // The clean-up deletes what this leaves.
      return **receipt;
    }
    if (place_.environment.Now() < deadline && StoreDeadline::Check().ok()) continue;
    RETURN_IF_ERROR(receipt.status());
    return absl::UnavailableError("no controller has taken it from the queue; see genpin status");
  }
}

}  // namespace genpin
