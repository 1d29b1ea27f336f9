#include "commands/items/append_all.h"

#include <algorithm>
#include <atomic>

#include "absl/strings/str_format.h"
#include "base/parallel_try.h"
#include "base/status.h"
#include "rollout/items/item_client.h"

namespace genpin {
namespace {

constexpr size_t kChangesAtOnce = 4;
// Long enough for a standby to take the lead, and for etcd to elect a leader.
constexpr std::chrono::seconds kPatience{30};

}  // namespace

absl::StatusOr<uint64_t> AppendAll(Operator& cluster, size_t changes, size_t items,
                                   absl::FunctionRef<absl::StatusOr<pb::ItemChange>(size_t)> make,
                                   const Progress& progress) {
  const ItemClient client(cluster.etcd(), cluster.catalog(), RealEnvironment());
  std::vector<uint64_t> positions(changes + 1);
  std::atomic<size_t> stored = 0;
  const auto append = [&](size_t number) -> absl::Status {
    ASSIGN_OR_RETURN(pb::ItemChange change, make(number));
    const size_t size = change.batches(0).ids_size();
    ASSIGN_OR_RETURN(positions[number], client.Append(std::move(change), BootClock::now() + kPatience));
    progress("Writing", static_cast<double>(stored += size) / static_cast<double>(items));
    return absl::OkStatus();
  };
  const absl::Status status = ParallelTry(changes, append, kChangesAtOnce);
  if (status.ok()) return std::ranges::max(positions);
  return absl::Status(status.code(),
                      absl::StrFormat("%s. The log has %d of the %d items%s; running this again is safe",
                                      status.message(), stored.load(), items,
                                      absl::IsFailedPrecondition(status) ? "" : ", and may yet get others"));
}

}  // namespace genpin
