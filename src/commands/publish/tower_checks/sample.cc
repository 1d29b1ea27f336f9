#include "commands/publish/tower_checks/sample.h"

#include <algorithm>
#include <atomic>

#include "absl/container/flat_hash_map.h"
#include "base/status.h"
#include "base/threads.h"
#include "commands/input/requests.h"

namespace genpin {
namespace {

using Request = v1::CandidatesRequest;

// More would slow calibration and tell it little.
constexpr size_t kMaxRequests = 20'000;

// Returns whether any history got shorter.
bool DropEnds(const Tower& tower, std::span<Request> sample) {
  absl::flat_hash_map<int64_t, size_t> ends;
  for (const Request& request : sample) {
    if (request.item_ids_size() > 1) ++ends[*request.item_ids().rbegin()];
  }
  // The trainer may have padded or closed its rows with another id. No video ends most users' histories.
  constexpr size_t kFewestUsers = 16;
  const auto is_padding = [&](int64_t id) {
    const auto count = ends.find(id);
    return id == tower.ports().padding_id() ||
           (count != ends.end() && count->second > std::max(kFewestUsers, sample.size() / 2));
  };
  std::atomic<bool> dropped = false;
  ParallelFor(sample.size(), [&](size_t i) {
    Request& request = sample[i];
    // Where the padding id is a real item, it does no harm to go by the view before.
    int views = request.item_ids_size();
    while (views > 1 && is_padding(request.item_ids(views - 1))) --views;
    if (views == request.item_ids_size() || !tower.Accepts(request).ok()) return;
    Request bare = tower.WithoutNewest(request, request.item_ids_size() - views);
    // The padding may have pushed views out of a tower of fixed length.
    if (!tower.EmbedAlone(bare).ok()) return;
    request = std::move(bare);
    dropped = true;
  });
  return dropped;
}

}  // namespace

absl::StatusOr<std::vector<Request>> ReadSample(const Path& path, const Tower* tower) {
  const auto check = [&](const Request& request) {
    RETURN_IF_ERROR(ValidateRequest(request));
    if (tower == nullptr) return absl::OkStatus();
    RETURN_IF_ERROR(tower->Accepts(request));
    const absl::Status status = tower->EmbedAlone(request).status();
    if (status.ok()) return absl::OkStatus();
    return absl::FailedPreconditionError(absl::StrCat(
        status.message(), "; export a tower that takes any history, of any length and with unknown ids"));
  };
  return DrawRequests(path, kMaxRequests, check);
}

void DropPadding(const Tower& tower, std::span<Request> sample) {
  // A mark that closes each row shows only once the padding after it has gone.
  if (DropEnds(tower, sample)) DropEnds(tower, sample);
}

}  // namespace genpin
