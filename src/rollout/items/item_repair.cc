#include "rollout/items/item_repair.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <utility>

#include "absl/strings/str_format.h"
#include "base/parallel_try.h"
#include "base/status.h"
#include "io/store/deadline.h"
#include "rollout/items/hole_finder.h"
#include "rollout/items/item_client.h"
#include "rollout/items/segment_chain.h"

namespace genpin {
namespace {

constexpr std::chrono::seconds kPatience{30};
constexpr std::chrono::milliseconds kPause{100};

using Holes = std::vector<pb::ItemHole>;
using Names = std::set<std::string>;

// Ascending, and with no two that touch.
Holes Joined(Holes holes) {
  std::ranges::sort(holes, {}, &pb::ItemHole::through);
  Holes joined;
  for (const pb::ItemHole& hole : holes) {
    if (joined.empty() || joined.back().through() < hole.after()) joined.push_back(hole);
    joined.back().set_through(hole.through());
  }
  return joined;
}

uint64_t CountPositions(const Holes& holes, uint64_t after = 0) {
  uint64_t count = 0;
  for (const pb::ItemHole& hole : holes)
    count += std::max(after, hole.through()) - std::max(after, hole.after());
  return count;
}

// A way through a stream, of objects that have all been verified.
struct Survey {
  Holes AllHoles() const {
    Holes all = earlier;
    all.insert(all.end(), fresh.begin(), fresh.end());
    return Joined(all);
  }

  Names shunned;
  std::vector<SegmentName> chain;
  Holes earlier;  // that have been given up
  Holes fresh;
};

class Surveyor {
 public:
  Surveyor(const ItemLog& log, const pb::ItemStream& stream) : log_(log), stream_(stream) {}

  absl::StatusOr<Survey> FindBest() {
    const auto& shunned = stream_.repairs().shunned();
    ASSIGN_OR_RETURN(Survey best, Look({shunned.begin(), shunned.end()}));
    if (!best.fresh.empty() && !shunned.empty()) {
      ASSIGN_OR_RETURN(Survey with_all, Look({}));
      if (CountPositions(with_all.fresh) < CountPositions(best.fresh)) best = std::move(with_all);
    }
    RETURN_IF_ERROR(ShunPacksAcrossOpenHoles(best));
    return best;
  }

  const std::vector<SegmentName>& damaged() const { return damaged_; }
  const HoleFinder& finder() const { return finder_; }

 private:
  absl::StatusOr<Survey> Look(const Names& shunned) {
    pb::ItemStream unrepaired = stream_;
    unrepaired.clear_lost();
    unrepaired.clear_repairs();
    unrepaired.mutable_repairs()->mutable_shunned()->Assign(shunned.begin(), shunned.end());
    while (true) {
      Survey survey{shunned};
      const auto cross = [&](const Joint& end) -> absl::StatusOr<Joint> {
        ASSIGN_OR_RETURN(Joint start, finder_.FindStart(end));
        const bool known =
            HoleAt(stream_, end.position) || std::ranges::count(OpenHoles(stream_), end.position) > 0;
        (known ? survey.earlier : survey.fresh).push_back(HoleBetween(start, end.position));
        return start;
      };
      ASSIGN_OR_RETURN(survey.chain, WalkChain(log_, unrepaired, 0, {.without = damaged_}, cross));
      const size_t known = damaged_.size();
      RETURN_IF_ERROR(Verify(survey.chain));
      if (damaged_.size() == known) return survey;
    }
  }

  absl::Status Verify(std::vector<SegmentName> names) {
    std::erase_if(names, [&](const SegmentName& name) { return !read_.insert(name.ToString()).second; });
    std::vector<absl::Status> found(names.size());
    const auto verify = [&, terms = StoreDeadline::Current()](size_t i) {
      const StoreDeadline deadline(terms);
      found[i] = log_.VerifySegment(stream_.training_run(), names[i]);
      return absl::IsDataLoss(found[i]) ? absl::OkStatus() : found[i];
    };
    RETURN_IF_ERROR(ParallelTry(names.size(), verify, ItemLog::kSegmentsAtOnce));
    for (size_t i = 0; i < names.size(); ++i) {
      if (!found[i].ok()) damaged_.push_back(names[i]);
    }
    return absl::OkStatus();
  }

  // 0.6.0 packed across its holes, and these may be wrong. So such a pack goes wherever other objects have
  // all that it has.
  absl::Status ShunPacksAcrossOpenHoles(Survey& best) {
    for (const uint64_t position : OpenHoles(stream_)) {
      while (true) {
        const auto pack = std::ranges::upper_bound(best.chain, position, {}, &SegmentName::position);
        if (pack == best.chain.end() || !pack->is_pack() || pack->previous_position >= position) break;
        Names shunned = best.shunned;
        shunned.insert(pack->ToString());
        absl::StatusOr<Survey> other = Look(shunned);
        if (!absl::IsDataLoss(other.status())) RETURN_IF_ERROR(other.status());
        if (!other.ok() || CountPositions(other->fresh) > CountPositions(best.fresh)) break;
        ASSIGN_OR_RETURN(const bool needed, HasBatchIn(*pack, other->earlier));
        if (needed) break;
        best = *std::move(other);
      }
    }
    return absl::OkStatus();
  }

  absl::StatusOr<bool> HasBatchIn(const SegmentName& pack, const Holes& holes) const {
    ASSIGN_OR_RETURN(const pb::ItemSegment content, log_.ReadSegment(stream_.training_run(), pack));
    return std::ranges::any_of(content.batches(), [&](const pb::ItemBatch& batch) {
      return std::ranges::any_of(holes, [&](const pb::ItemHole& hole) {
        return hole.after() < batch.position() && batch.position() <= hole.through();
      });
    });
  }

  const ItemLog& log_;
  const pb::ItemStream& stream_;
  HoleFinder finder_{log_, stream_};
  Names read_;
  std::vector<SegmentName> damaged_;
};

pb::ItemChange ChangeFor(const pb::ItemStream& stream, Survey survey, std::span<const SegmentName> damaged) {
  pb::ItemChange change;
  change.set_training_run(stream.training_run());
  // 0.6.0 goes by these.
  for (const pb::ItemHole& hole : survey.fresh) {
    change.add_lost(hole.through());
    for (const SegmentName& name : RecentSegmentsOf(stream)) {
      if (hole.after() < name.position && name.position < hole.through()) change.add_lost(name.position);
    }
  }
  pb::ItemStream repaired;
  pb::ItemRepairs& repairs = *repaired.mutable_repairs();
  repairs.set_lost_count(stream.lost_size() + change.lost_size());
  for (const pb::ItemHole& hole : survey.AllHoles()) *repairs.add_holes() = hole;
  for (const SegmentName& name : damaged) {
    if (name.is_pack() && !ReachesIntoHole(repaired, name)) survey.shunned.insert(name.ToString());
  }
  repairs.mutable_shunned()->Assign(survey.shunned.begin(), survey.shunned.end());
  *change.mutable_repairs() = repairs;
  return change;
}

bool IsRepeating(const pb::ItemLogHead& head) {
  return std::ranges::any_of(head.entry().streams(), &pb::ItemStream::repeat_through);
}

// DATA_LOSS unless the leader can read all that the streams had from `first` on and have not trimmed. What
// has been given up counts as lost. `outcome` begins the advice.
absl::Status CheckWhole(const ItemLog& log, const pb::ItemLogHead& head, uint64_t first,
                        std::string_view outcome) {
  // While a repeat waits, the leader takes only repairs, so no export can trim the log.
  const std::string_view other_way =
      IsRepeating(head) ? "give it up with `genpin items repair`" : "publish a new export";
  for (const pb::ItemStream& stream : head.entry().streams()) {
    const auto lost = [&](uint64_t position) {
      return absl::DataLossError(absl::StrFormat(
          "position %d of the item log is missing or damaged under %s in the store. %s Restore it from a "
          "backup and run this again, or %s",
          position, ItemLog::SegmentPrefix(stream.training_run()), outcome, other_way));
    };
    // A pack of 0.6.0 may hide these.
    for (const uint64_t position : OpenHoles(stream)) {
      if (position >= first && position > stream.trimmed()) return lost(position);
    }
    const auto cross = [&](const Joint& end) -> absl::StatusOr<Joint> { return lost(end.position); };
    ASSIGN_OR_RETURN(const std::vector<SegmentName> names, WalkChain(log, stream, first - 1, {}, cross));
    const auto verify = [&, terms = StoreDeadline::Current()](size_t i) {
      const StoreDeadline deadline(terms);
      const absl::Status found = log.VerifySegment(stream.training_run(), names[i]);
      return absl::IsDataLoss(found) ? lost(names[i].position) : found;
    };
    RETURN_IF_ERROR(ParallelTry(names.size(), verify, ItemLog::kSegmentsAtOnce));
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<StreamRepair> RepairStream(Etcd& etcd, const ItemLog& log, Environment& environment,
                                          const pb::ItemStream& stream, OnLoss on_loss) {
  Surveyor surveyor(log, stream);
  ASSIGN_OR_RETURN(const Survey survey, surveyor.FindBest());
  if (on_loss == OnLoss::kFail && !survey.fresh.empty())
    return ItemLog::Lost(stream.training_run(), survey.fresh.front().through());

  const pb::ItemRepairs& before = stream.repairs();
  StreamRepair repair{.given_up = Joined(survey.fresh), .earlier = Joined(survey.earlier)};
  for (const pb::ItemHole& hole : repair.given_up) {
    if (surveyor.finder().IsGuess(StartOf(hole))) repair.doubted.push_back(hole.after());
  }
  repair.regained = std::cmp_greater(survey.shunned.size(), before.shunned_size()) ||
                    CountPositions(survey.earlier, stream.trimmed()) <
                        CountPositions({before.holes().begin(), before.holes().end()}, stream.trimmed());
  pb::ItemChange change = ChangeFor(stream, survey, surveyor.damaged());
  change.mutable_repairs()->set_regains(before.regains() + (repair.regained ? 1 : 0));
  repair.changed = change.repairs().SerializeAsString() != before.SerializeAsString();
  if (repair.changed) {
    const ItemClient client(etcd, log.catalog(), environment);
    RETURN_IF_ERROR(client.Append(change, environment.Now() + kPatience).status());
  }
  return repair;
}

absl::StatusOr<pb::ItemLogHead> RepeatFrom(Etcd& etcd, const ItemLog& log, Environment& environment,
                                           uint64_t first) {
  ASSIGN_OR_RETURN(const pb::ItemLogHead before, log.ReadHead(etcd));
  RETURN_IF_ERROR(
      CheckWhole(log, before, first, "Nothing was repeated, since earlier writes could undo the lost ones."));
  pb::ItemChange change;
  change.set_repeat_from(first);
  Instant deadline = environment.Now() + kPatience;
  ASSIGN_OR_RETURN(uint64_t reached, ItemClient(etcd, log.catalog(), environment).Append(change, deadline));
  pb::ItemLogHead head;
  for (deadline = environment.Now() + kPatience; environment.Now() < deadline; environment.Sleep(kPause)) {
    ASSIGN_OR_RETURN(head, log.ReadHead(etcd));
    if (!IsRepeating(head)) {
      RETURN_IF_ERROR(
          CheckWhole(log, head, first, "The repeat has run, and may have undone the lost writes."));
      return head;
    }
    if (std::exchange(reached, head.position()) < head.position()) deadline = environment.Now() + kPatience;
  }
  RETURN_IF_ERROR(CheckWhole(log, head, first, "The repeat waits for it, and so do all other writes."));
  return absl::UnavailableError(
      "the leader has stopped repeating, and will go on by itself; see genpin status");
}

}  // namespace genpin
