#include "commands/publish/lost_writes.h"

#include <algorithm>
#include <map>
#include <optional>
#include <ranges>
#include <tuple>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "absl/synchronization/mutex.h"
#include "base/side_by_side.h"
#include "base/status.h"
#include "base/threads.h"
#include "commands/publish/index_position.h"
#include "commands/publish/undone_changes.h"
#include "hwy/contrib/sort/vqsort.h"
#include "rollout/items/added_batches.h"
#include "rollout/items/catalog_ids.h"
#include "rollout/items/item_gap.h"
#include "search/filter/spelling.h"
#include "search/format/attribute_sections.h"

namespace genpin {
namespace {

using enum KeptGeneration::Role;
using Positions = absl::flat_hash_map<int64_t, uint64_t>;  // by id

// An export that has a later write's value has it by chance.
uint64_t LastItMayHave(const pb::IndexDescription& index) {
  return std::max(index.position(), index.latest_position());
}

// An export whose files are lost shows nothing.
absl::Status UnlessLost(const absl::Status& status) { return IsLost(status) ? absl::OkStatus() : status; }

class LossFinder {
 public:
  LossFinder(ItemLog log, const Baseline& baseline, const pb::IndexDescription& index,
             std::span<const Items> shards)
      : log_(log), baseline_(baseline), index_(index), shards_(shards) {
    const auto is_earlier = [](const KeptGeneration& one) { return one.role != kStaged && !one.lost; };
    const bool has_own = std::ranges::any_of(baseline.kept, [&](const KeptGeneration& one) {
      return is_earlier(one) && one.model == baseline.model;
    });
    const KeptGeneration* serving = nullptr;
    for (const KeptGeneration& one : baseline.kept) {
      const bool own = one.model == baseline.model;
      if (own && one.role == kServing && serving == nullptr) serving = &one;
      if (is_earlier(one) && (own || !has_own)) earlier_.push_back(&one.index);
    }
    if (serving != nullptr && !serving->lost) {
      last_ = &serving->index;
    } else if (!earlier_.empty()) {
      last_ = std::ranges::max(earlier_, {}, &pb::IndexDescription::position);
    }
  }

  // Each with the position of its first addition.
  absl::StatusOr<Positions> FindUploads() const {
    Positions uploads;
    const auto note = [&](const pb::ItemBatch& batch, uint64_t position) {
      for (const int64_t id : batch.ids()) {
        uint64_t& first = uploads.try_emplace(id, position).first->second;
        first = std::min(first, position);
      }
    };
    const std::string& run = index_.training_run();
    // A rollback leaves the uploads of a later run behind, and the next export is to bring them back.
    std::map<std::string, uint64_t> runs = {{run, 0}};  // each with the lowest position of its generations
    for (const KeptGeneration& one : baseline_.kept) {
      if (one.model != baseline_.model || one.role == kStaged) continue;
      uint64_t& lowest = runs.try_emplace(one.index.training_run(), UINT64_MAX).first->second;
      lowest = std::min(lowest, one.index.position());
    }
    for (const auto& [name, lowest] : runs)
      RETURN_IF_ERROR(VisitAdditions(name, std::max(lowest, last_->position()), index_.position(), note));
    if (uploads.empty()) return uploads;
    std::vector<std::vector<int64_t>> exported(shards_.size());
    ParallelFor(shards_.size(), [&](size_t shard) {
      std::ranges::copy_if(shards_[shard].ids, std::back_inserter(exported[shard]),
                           [&](int64_t id) { return uploads.contains(id); });
    });
    for (const int64_t id : exported | std::views::join) uploads.erase(id);
    absl::erase_if(uploads, [&](const auto& one) { return baseline_.taken_down->contains(one.first); });
    if (uploads.empty()) return uploads;
    RETURN_IF_ERROR(
        VisitAdditions(run, index_.position(), UINT64_MAX, [&](const pb::ItemBatch& batch, uint64_t) {
          for (const int64_t id : batch.ids()) uploads.erase(id);
        }));
    RETURN_IF_ERROR(LeaveOutExported(uploads));
    return uploads;
  }

  absl::StatusOr<LoggedChanges> FindChanges() const {
    // The last export has replaced the changes up to its position, but only for its own items and attributes.
    const bool has_old = last_->position() > 0 && !index_.attributes().empty() &&
                         LastSegmentOf(StreamOf(baseline_.head, "")).position > 0;
    ASSIGN_OR_RETURN(const absl::flat_hash_set<int64_t> new_ids,
                     has_old ? FindNewIds() : absl::flat_hash_set<int64_t>());
    std::vector<bool> is_new;
    for (const pb::Attribute& attribute : index_.attributes())
      is_new.push_back(KnownAttribute(last_->attributes(), attribute.name()) == nullptr);
    const auto counts = [&](int64_t id, int number, uint64_t position) {
      return position > last_->position() || is_new[number] || new_ids.contains(id);
    };
    ASSIGN_OR_RETURN(LoggedChanges changes, FindUndoneChanges(log_, baseline_.head, index_, shards_, counts));
    for (const pb::IndexDescription* const earlier : earlier_)
      RETURN_IF_ERROR(UnlessLost(LeaveOutExported(*earlier, changes)));
    return changes;
  }

 private:
  Store& store() const { return log_.catalog().store(); }

  // Additions that the store has lost must not keep out the export that brings them back.
  absl::Status VisitAdditions(std::string_view run, uint64_t after, uint64_t through,
                              absl::FunctionRef<void(const pb::ItemBatch&, uint64_t)> visit) const {
    return VisitWhatIsLeft(log_, StreamOf(baseline_.head, run), after,
                           std::min(through, baseline_.head.position()), visit)
        .status();
  }

  absl::Status LeaveOutExported(Positions& uploads) const {
    Positions had;  // how far the exports that have each may have seen the log
    uint64_t furthest = 0;
    for (const pb::IndexDescription* const earlier : earlier_) {
      if (uploads.empty() || (earlier != last_ && LastItMayHave(*earlier) <= last_->position())) continue;
      const absl::StatusOr<std::vector<int64_t>> ids =
          ReadCatalogIds(store(), *earlier, [&](int64_t id) { return uploads.contains(id); });
      RETURN_IF_ERROR(UnlessLost(ids.status()));
      for (const int64_t id : ids.value_or(std::vector<int64_t>())) {
        if (earlier == last_) {
          uploads.erase(id);  // To add it changed nothing.
        } else {
          had[id] = std::max(had[id], LastItMayHave(*earlier));
          furthest = std::max(furthest, had[id]);
        }
      }
    }
    // Writers copy an upload from run to run, so an export that came before the copy may still have seen it.
    const auto note = [&](int64_t id, uint64_t position) {
      const auto found = had.find(id);
      if (found != had.end() && last_->position() < position && position <= found->second) uploads.erase(id);
    };
    for (const pb::ItemStream& stream : baseline_.head.entry().streams()) {
      if (stream.training_run().empty()) continue;
      RETURN_IF_ERROR(VisitAdditions(stream.training_run(), last_->position(), furthest,
                                     [&](const pb::ItemBatch& batch, uint64_t position) {
                                       for (const int64_t id : batch.ids()) note(id, position);
                                     }));
    }
    for (const TrimmedIds& record : baseline_.trimmed) {
      if (!had.empty() && record.through > last_->position())
        RETURN_IF_ERROR(UnlessLost(record.Visit(log_, note)));
    }
    return absl::OkStatus();
  }

  absl::Status LeaveOutExported(const pb::IndexDescription& earlier, LoggedChanges& changes) const {
    absl::flat_hash_set<int64_t> ids;
    for (const auto& [key, change] : changes) {
      if (change.position <= LastItMayHave(earlier)) ids.insert(key.first);
    }
    if (ids.empty()) return absl::OkStatus();
    const Schema& schema = index_.attributes();
    absl::Mutex mutex;
    return VisitCatalog(
        store(), earlier, [&](size_t, std::span<const int64_t> held, ReadRange read) -> absl::Status {
          std::vector<uint32_t> rows;
          for (uint32_t row = 0; row < held.size(); ++row) {
            if (ids.contains(held[row])) rows.push_back(row);
          }
          if (rows.empty()) return absl::OkStatus();
          ASSIGN_OR_RETURN(const Attributes all, ReadAttributes(read, held.size()));
          const Attributes exported = all.Select(rows);
          const absl::MutexLock lock(mutex);
          for (int number = 0; number < schema.size(); ++number) {
            const std::optional<Column> column = ColumnFor(exported, schema, number);
            for (size_t item = 0; column && item < rows.size(); ++item) {
              const auto found = changes.find({held[rows[item]], number});
              if (found != changes.end() && found->second.position <= LastItMayHave(earlier) &&
                  found->second.value.Matches(ValueDigest((*column)[item]), schema[number]))
                changes.erase(found);
            }
          }
          return absl::OkStatus();
        });
  }

  // Those that the last export lacks.
  absl::StatusOr<absl::flat_hash_set<int64_t>> FindNewIds() const {
    const absl::StatusOr<std::vector<int64_t>> known =
        ReadCatalogIds(store(), *last_, [](int64_t) { return true; });
    absl::flat_hash_set<int64_t> new_ids;
    RETURN_IF_ERROR(UnlessLost(known.status()));
    if (!known.ok()) return new_ids;
    std::vector<int64_t> ids;
    ids.reserve(index_.items());
    for (const Items& shard : shards_) ids.insert(ids.end(), shard.ids.begin(), shard.ids.end());
    hwy::VQSort(ids.data(), ids.size(), hwy::SortAscending());
    std::ranges::set_difference(ids, *known, std::inserter(new_ids, new_ids.end()));
    return new_ids;
  }

  const ItemLog log_;
  const Baseline& baseline_;
  const pb::IndexDescription& index_;
  const std::span<const Items> shards_;
  std::vector<const pb::IndexDescription*> earlier_;
  // The serving one, or else the earlier one with the highest position.
  const pb::IndexDescription* last_ = &pb::IndexDescription::default_instance();
};

// Positions, ids, and for changes the attributes' numbers.
using Writes = std::vector<std::tuple<uint64_t, int64_t, int>>;

// Also lowers `first` to the position of the earliest.
Writes Earliest(Writes writes, uint64_t& first) {
  const size_t count = std::min(writes.size(), kMostListedWrites);
  std::ranges::partial_sort(writes, writes.begin() + static_cast<ptrdiff_t>(count));
  writes.resize(count);
  if (count > 0) first = std::min(first, std::get<uint64_t>(writes[0]));
  return writes;
}

}  // namespace

absl::StatusOr<pb::LostWrites> FindLostWrites(const StoreLayout& catalog, std::string_view cluster_id,
                                              const Baseline& baseline, const pb::IndexDescription& index,
                                              std::span<const Items> shards) {
  pb::LostWrites lost;
  if (index.position() == 0) return lost;
  const LossFinder finder(ItemLog(catalog), baseline, index, shards);
  absl::StatusOr<LoggedChanges> changes;
  absl::StatusOr<Positions> found_uploads;
  SideBySide({[&] { changes = finder.FindChanges(); }, [&] { found_uploads = finder.FindUploads(); }});
  if (IsLost(changes.status())) {
    lost.set_unread(changes.status().message());
    return lost;
  }
  RETURN_IF_ERROR(changes.status());
  ASSIGN_OR_RETURN(const Positions uploads, std::move(found_uploads));
  if (changes->empty() && uploads.empty()) return lost;

  lost.set_checked_at(baseline.head.position());
  lost.set_changes(changes->size());
  lost.set_uploads(uploads.size());
  uint64_t first = UINT64_MAX;
  Writes writes;
  for (const auto& [key, change] : *changes) writes.emplace_back(change.position, key.first, key.second);
  for (const auto& [position, id, number] : Earliest(std::exchange(writes, {}), first)) {
    pb::LostWrites::Change& listed = *lost.add_listed_changes();
    listed.set_id(id);
    listed.set_attribute(index.attributes(number).name());
  }
  for (const auto& [id, position] : uploads) writes.emplace_back(position, id, 0);
  for (const auto& [position, id, number] : Earliest(std::move(writes), first)) lost.add_listed_uploads(id);
  if (first >
      LowestPosition(baseline.head, index.training_run(), baseline.kept, baseline.model, baseline.trimmed)) {
    ASSIGN_OR_RETURN(*lost.mutable_sound_position(), PositionText(catalog, first - 1, cluster_id));
  }
  return lost;
}

}  // namespace genpin
