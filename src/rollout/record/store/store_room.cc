#include "rollout/record/store/store_room.h"

#include <ranges>

#include "base/status.h"
#include "rollout/record/store/inventory.h"

namespace genpin {
namespace {

constexpr char kBallast[] = "default/ballast";
constexpr size_t kBallastBytes = 128 << 10;
constexpr char kRoomCheck[] = "default/room-check";

}  // namespace

absl::Status KeepBallast(Store& store) {
  ASSIGN_OR_RETURN(const std::vector<StoredObject> found, store.List(kBallast));
  const absl::Status status =
      found.empty() ? store.Create(kBallast, std::string(kBallastBytes, 'x')) : store.Create(kRoomCheck, "x");
  if (!status.ok() && !absl::IsAlreadyExists(status)) return Annotate(status, "the store may be full");
  return store.Delete(kRoomCheck);
}

absl::Status NoteIfFull(Store& store, absl::Status written) {
  if (absl::IsResourceExhausted(written)) store.Create(StoreLayout::kFull, "").IgnoreError();
  return written;
}

bool IsFull(Store& store) {
  return store.Get(StoreLayout::kFull).ok() || absl::IsResourceExhausted(KeepBallast(store));
}

absl::Status WithRoom(Store& store, absl::FunctionRef<absl::Status()> write) {
  if (absl::Status status = write(); !absl::IsResourceExhausted(status)) return status;
  RETURN_IF_ERROR(store.Delete(kBallast));
  ASSIGN_OR_RETURN(const std::vector<StoredObject> spares, store.List(kInventorySpares));
  for (const StoredObject& spare : spares | std::views::reverse | std::views::drop(1))
    RETURN_IF_ERROR(store.Delete(spare.key));
  return write();
}

}  // namespace genpin
