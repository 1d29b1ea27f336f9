#include "roles/controller/items/item_room.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <utility>

#include "absl/log/log.h"
#include "absl/strings/str_format.h"
#include "base/status.h"
#include "roles/controller/placement/records.h"
#include "rollout/items/batch_columns.h"
#include "rollout/items/item_client.h"
#include "rollout/record/fleet/assignment.h"
#include "search/fresh/prices.h"

namespace genpin {
namespace {

// A replica before 0.7 reports no position. Its status is about so many entries behind.
constexpr uint64_t kEntriesUnreported = 50;
constexpr size_t kMostTakenKept = 1024;
// Less than placement allows, since a replica must also read the log and merge its parts.
constexpr double kMostShareOfLimit = 0.85;
// The same items can cost another run a little more than they cost the serving one, and it must be able to
// take them all. So up to this many times the floor's size, it need only fit beside that.
constexpr double kSizeToCatchUp = 1.1;
// While no replica's memory is known, uploads go on, but not in bulk.
constexpr uint64_t kMostBytesUnchecked = 16 << 20;
// A small change of attributes may be as urgent as a takedown. So it may go a little beyond the room, and
// some of a few values each pass even if the room is far exceeded, while the replicas have unused memory.
constexpr uint64_t kSmallChangeBytes = 1 << 20;
constexpr uint64_t kRoomForSmallChanges = 4 << 20;
constexpr uint64_t kTinyChangeBytes = 16 << 10;
constexpr uint64_t kMostBytesOverdrawn = 1 << 20;

uint64_t Less(uint64_t bytes, uint64_t taken) { return bytes - std::min(bytes, taken); }
uint64_t ShareOf(double share, uint64_t bytes) {
  return static_cast<uint64_t>(share * static_cast<double>(bytes));
}

}  // namespace

std::vector<uint64_t> WantedIds(const ClusterState& state) {
  std::vector<uint64_t> wanted;
  for (const pb::GenerationRef& generation : Records(state).Wanted()) wanted.push_back(generation.id());
  return wanted;
}

void ItemRoom::Look(const ClusterState& state, uint64_t position) {
  const pb::ClusterConfig& config = state.record->config();
  const Records records(state);
  std::map<std::string, Replica> replicas;
  for (const auto& [name, node] : state.nodes) {
    if (IsGateway(node) || !BelongsTo(node, config) || node.memory_limit() == 0) continue;
    Replica replica{node.memory_limit(), Less(node.memory_limit(), node.memory_bytes()),
                    node.reserved_memory(), node.scratch_memory()};
    for (const pb::GenerationStatus& copy : node.generations()) {
      if (copy.state() != pb::GenerationStatus::READY) continue;
      const pb::GenerationRef& generation = copy.generation();
      Held& held = replica.held[generation.id()];
      if (held.share == 0) held.run = ClaimInHistory(records.Of(generation.id()), generation).training_run();
      held.share += 1. / ShardCount(generation, config);
      held.bytes += copy.load_bytes();
      held.changed_bytes += copy.changed_bytes();
      if (copy.shards_together() > 0) held.loads += 1. / copy.shards_together();
      held.position = std::min(held.position, copy.has_item_position() ? copy.item_position()
                                                                       : Less(position, kEntriesUnreported));
      replica.reserved = Less(replica.reserved, copy.changed_bytes());
    }
    if (!replica.held.empty()) replicas[name] = std::move(replica);
  }
  if (!replicas.empty()) replicas_ = std::move(replicas);
  loaded_.clear();
  for (const Replica& replica : std::views::values(replicas_)) {
    for (const auto& [id, held] : replica.held) loaded_.try_emplace(id, held.run);
  }
  if (const std::vector<uint64_t> wanted = WantedIds(state); std::exchange(wanted_, wanted) != wanted) {
    kept_.rough = true;
    overdrawn_ = 0;
  }
}

// After a failure it goes by what it knew, since a replica checks again as it loads.
void ItemRoom::MeasureKept(const ClusterState& state, const pb::ItemLogHead& head) {
  absl::StatusOr<KeptSizes> measured = measure_(state, head);
  LOG_IF_EVERY_N_SEC(WARNING, !measured.ok(), 10)
      << "cannot tell how much memory a rollback would take: " << measured.status().message();
  if (!measured.ok()) return;
  kept_ = *std::move(measured);
  for (const std::string& run : std::views::keys(taken_))
    Grow(run, static_cast<int64_t>(TakenAfter(run, head.position())));
}

void ItemRoom::Grow(const std::string& run, int64_t bytes) {
  for (KeptSize& one : kept_.all) {
    uint64_t& size = run.empty() ? one.changed_bytes : one.bytes;
    if (run.empty() || one.run == run) size = std::max<int64_t>(0, static_cast<int64_t>(size) + bytes);
  }
}

// A change comes again if its entry could not be stored.
void ItemRoom::Forget(uint64_t token, uint64_t position) {
  uint64_t reported = replicas_.empty() ? 0 : position;
  for (const Replica& replica : std::views::values(replicas_)) {
    for (const Held& held : std::views::values(replica.held)) reported = std::min(reported, held.position);
  }
  for (auto& [run, taken] : taken_) {
    std::erase_if(taken, [&](const Taken& one) {
      const bool comes_again = one.token == token && one.position > position;
      if (comes_again) Grow(run, -static_cast<int64_t>(one.bytes));
      return comes_again || one.position <= reported;
    });
    for (; taken.size() > kMostTakenKept; taken.erase(taken.begin())) taken[1].bytes += taken[0].bytes;
  }
  std::erase_if(taken_, [](const auto& one) { return one.second.empty(); });
}

uint64_t ItemRoom::TakenAfter(const std::string& run, uint64_t position) const {
  const auto found = taken_.find(run);
  if (found == taken_.end()) return 0;
  uint64_t bytes = 0;
  for (const Taken& one : found->second) bytes += one.position > position ? one.bytes : 0;
  return bytes;
}

ItemRoom::Need ItemRoom::NeedOf(const ClusterState& state, const Replica& replica, const std::string& run,
                                uint64_t bytes) const {
  const Records records(state);
  Need need;
  uint64_t loaded = 0;
  uint64_t floors = 0;
  uint64_t floors_growth = 0;
  uint64_t floors_repeats = 0;
  double most_share = 0;
  std::map<uint64_t, uint64_t> to_roll_out;  // the floors, and those that grow
  const auto note_grown = [&](uint64_t id, uint64_t size) {
    if (size > ShareOf(kSizeToCatchUp, to_roll_out[records.Of(id).floor().id()])) to_roll_out[id] = size;
  };
  const auto growth = [&](const std::string& its_run, double share) {
    return run.empty() ? bytes : ShareOf(its_run == run ? share : 0, bytes);
  };
  for (const auto& [id, held] : replica.held) {
    const bool gets_items = !run.empty() && held.run == run;
    const uint64_t added =
        (held.run.empty() ? 0 : TakenAfter(held.run, held.position)) + (gets_items ? bytes : 0);
    const uint64_t changed = TakenAfter("", held.position) + (run.empty() ? bytes : 0);
    const uint64_t unreported = ShareOf(held.share, added) + changed;
    // A rollout loads all shards together, so it takes the changes once.
    const uint64_t loads = std::max(1L, std::lround(held.loads));
    const uint64_t size = held.bytes + (held.changed_bytes / loads) + unreported;
    const uint64_t repeats = (loads - 1) * ((held.changed_bytes / loads) + changed);
    need.unreported += unreported + ((loads - 1) * changed);
    loaded += size + repeats;
    most_share = std::max(most_share, held.share);
    if (records.IsFloor(id)) {
      to_roll_out[id] = size;
      floors += size + repeats;
      floors_repeats += repeats;
      floors_growth += growth(held.run, held.share) * (run.empty() ? loads : 1);
    } else if (gets_items) {
      note_grown(id, size);
    }
  }
  const bool is_loaded = run.empty() || std::ranges::count(std::views::values(loaded_), run) > 0;
  const auto newest = is_loaded ? kept_.all.end() : std::ranges::find(kept_.all, run, &KeptSize::run);
  for (auto one = kept_.all.begin(); one != kept_.all.end(); ++one) {
    const auto floor = replica.held.find(one->floor);
    if (floor == replica.held.end() && loaded_.contains(one->floor)) continue;
    const double share = floor == replica.held.end() ? most_share : floor->second.share;
    const uint64_t own_growth = growth(one->run, share);
    const uint64_t size = ShareOf(share, one->bytes) + one->changed_bytes + own_growth;
    if (one == newest) {
      loaded = floors + size;
      note_grown(one->id, size);
    }
    // A refusal would not help a rollback that is out of reach already.
    const uint64_t more = floors_growth + own_growth;
    if (!one->is_rollback_target || more == 0 || floors + size - more > replica.limit) continue;
    if (floors + size > need.for_rollback) need.target = one->id;
    need.for_rollback = std::max(need.for_rollback, floors + size);
  }
  need.most = std::max(loaded, records.MemoryForRollouts(to_roll_out) + floors_repeats);
  return need;
}

std::optional<std::string> ItemRoom::Shortage(const ClusterState& state, const pb::ItemChange& change,
                                              uint64_t bytes, uint64_t batch_bytes) const {
  const bool is_small = change.dim() == 0 && batch_bytes <= kSmallChangeBytes;
  // Smaller ones go on for longer.
  const bool is_tiny = is_small && batch_bytes <= kTinyChangeBytes &&
                       overdrawn_ + bytes + (32 * batch_bytes) <= kMostBytesOverdrawn;
  if (replicas_.empty()) {
    for (const std::string& run : std::views::keys(taken_)) bytes += TakenAfter(run, 0);
    if (bytes <= kMostBytesUnchecked || is_tiny) return std::nullopt;
    return "the leader has yet to see a ready replica, so wait for one and try again";
  }
  for (const auto& [name, replica] : replicas_) {
    const Need need = NeedOf(state, replica, change.training_run(), bytes);
    const uint64_t beside = BytesBesideItems(std::max(change.dim(), kept_.most_dim), replica.scratch);
    const uint64_t room = std::min(ShareOf(kMostShareOfLimit, replica.limit),
                                   RoomForShards(replica.limit, replica.reserved + beside));
    const uint64_t allowed = room + (is_small ? kRoomForSmallChanges : 0);
    if (std::max(need.most, need.for_rollback) <= allowed) continue;
    if (is_tiny && need.unreported + kRoomForSmallChanges <= replica.unused) continue;
    if (need.most <= allowed) {
      return absl::StrFormat(
          "%s would need %d MiB for a rollback to generation %d, which takes every write since its export, "
          "and its limit of %d MiB leaves %d. Run `genpin forget %d`, or give the replicas more memory, or "
          "add replicas",
          name, (need.for_rollback >> 20) + 1, need.target, replica.limit >> 20, room >> 20, need.target);
    }
    return absl::StrFormat(
        "%s would need %d MiB for its generations and a rollout, and its limit of %d MiB leaves %d. Publish "
        "an export %s, with `index build --position`, or give the replicas more memory, or add replicas",
        name, (need.most >> 20) + 1, replica.limit >> 20, room >> 20,
        change.dim() == 0 ? "that has the changed values" : "with fewer items");
  }
  return std::nullopt;
}

absl::Status ItemRoom::Take(const ClusterState& state, const pb::ItemLogHead& head,
                            const pb::ItemChange& change) {
  const std::string& run = change.training_run();
  Look(state, head.position());
  Forget(change.token(), head.position());

  std::vector<std::pair<uint64_t, int>> by_price;
  for (int number = 0; const pb::ItemBatch& batch : change.batches()) {
    ASSIGN_OR_RETURN(const Attributes attributes, ColumnsOf(batch));
    by_price.emplace_back(
        run.empty() ? ChangedBytes(attributes) : AddedBytes(change.dim(), batch.ids_size(), attributes),
        number++);
  }
  std::ranges::sort(by_price);
  std::vector<uint64_t> sums = {0};
  for (const auto& [price, number] : by_price) sums.push_back(sums.back() + price);
  const auto shortage = [&](size_t last) {
    return Shortage(state, change, sums[last + 1], by_price[last].first);
  };
  const auto all_fit = [&] { return by_price.empty() || !shortage(by_price.size() - 1); };
  // Since the last measure, writes may have repeated others, and targets may have been forgotten.
  if (!by_price.empty() && (kept_.rough || !all_fit())) MeasureKept(state, head);
  if (all_fit()) {
    if (run.empty() && Shortage(state, change, sums.back(), kSmallChangeBytes)) overdrawn_ += sums.back();
    taken_[run].emplace_back(head.position() + 1, change.token(), sums.back());
    Grow(run, static_cast<int64_t>(sums.back()));
    return absl::OkStatus();
  }
  const size_t fitting =
      *std::ranges::partition_point(std::views::iota(size_t{0}, by_price.size()), std::not_fn(shortage));
  pb::ItemRefusal refusal;
  for (const auto& [price, number] : by_price | std::views::drop(fitting)) refusal.add_batches(number);
  std::ranges::sort(*refusal.mutable_batches());
  refusal.set_reason(absl::StrFormat("there is no memory for more %s: %s",
                                     run.empty() ? "changed attributes" : "items",
                                     shortage(fitting).value_or("")));
  return absl::ResourceExhaustedError(ReasonFor(change, refusal));
}

}  // namespace genpin
