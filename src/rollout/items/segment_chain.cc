#include "rollout/items/segment_chain.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "absl/strings/match.h"
#include "absl/strings/str_format.h"
#include "base/status.h"
#include "io/store/deadline.h"
#include "rollout/items/hole_finder.h"

namespace genpin {
namespace {

constexpr std::chrono::seconds kPatienceAtHole{2};

// The names that are known so far.
class Links {
 public:
  Links(const ItemLog& log, const pb::ItemStream& stream, uint64_t after, const ChainOptions& options)
      : log_(log),
        stream_(stream),
        after_(after),
        resuming_(options.resuming),
        excluded_(stream.repairs().shunned().begin(), stream.repairs().shunned().end()) {
    for (const SegmentName& name : options.without) excluded_.insert(name.ToString());
    for (const SegmentName& name : options.at_hand) Note(name, /*at_hand=*/true);
    for (const SegmentName& name : RecentSegmentsOf(stream)) {
      if (!HoleAt(stream, name.position)) Note(name);
    }
  }

  // The objects that lead down from a joint to the reader's position or to a hole, or else as far as any do.
  absl::StatusOr<std::vector<SegmentName>> Descend(const Joint& from) {
    std::vector<SegmentName> way;
    std::vector<SegmentName> longest;
    for (Joint at = from; at.position > after_; at = way.empty() ? from : way.back().start()) {
      if (const SegmentName* const found = EndingAt(at)) {
        way.push_back(*found);
        continue;
      }
      const bool lowest = longest.empty() || at.position < longest.back().previous_position;
      if (lowest && HoleAt(stream_, at.position)) {
        if (LookIntoHole(at.position)) continue;
        break;
      }
      ASSIGN_OR_RETURN(const bool more, ListMore(at.position));
      if (more) continue;
      if (way.empty()) return longest;
      if (lowest) longest = way;
      dead_ends_.insert(at);
      way.pop_back();
    }
    return way;
  }

 private:
  struct Link {
    std::pair<bool, uint64_t> Cost() const { return {!at_hand, name.previous_position}; }

    SegmentName name;
    bool at_hand = false;
  };

  void Note(const SegmentName& name, bool at_hand = false) {
    if (excluded_.empty() || !excluded_.contains(name.ToString()))
      known_.emplace(name.position, Link{name, at_hand});
  }

  // One that is at hand, or else the longest. Null if there is none.
  const SegmentName* EndingAt(const Joint& joint) const {
    const Link* best = nullptr;
    for (auto [at, end] = known_.equal_range(joint.position); at != end; ++at) {
      const Link& link = at->second;
      const bool overlaps = link.name.is_pack() && link.name.previous_position < after_;
      if (link.name.end() != joint || (resuming_ && overlaps) || dead_ends_.contains(link.name.start()))
        continue;
      if (best == nullptr || link.Cost() < best->Cost()) best = &link;
    }
    return best == nullptr ? nullptr : &best->name;
  }

  // Lists more of what may lie at `position`: the packs, then the segments since the pack before it, and then
  // all. Returns false if nothing was left.
  absl::StatusOr<bool> ListMore(uint64_t position) {
    if (listed_all_) return false;
    const std::string number = absl::StrFormat("%010d", position);
    std::string start;
    if (listed_.empty()) {
      start = SegmentName::kPack;
    } else if (std::ranges::none_of(listed_, [&](const auto& one) { return number.starts_with(one); })) {
      const auto above = known_.lower_bound(position);
      const uint64_t from = std::max(after_, above == known_.begin() ? 0 : std::prev(above)->first) + 1;
      start = absl::FindLongestCommonPrefix(number, absl::StrFormat("%010d", from));
    }
    ASSIGN_OR_RETURN(const std::vector<SegmentName> names, log_.ListStored(stream_.training_run(), start));
    for (const SegmentName& name : names) Note(name);
    listed_all_ = start.empty();
    listed_.push_back(std::move(start));
    return true;
  }

  // What was given up may have been restored. But no reader needs the store to pass a hole.
  bool LookIntoHole(uint64_t position) {
    const StoreDeadline deadline(kPatienceAtHole);
    looks_into_holes_ = looks_into_holes_ && ListMore(position).value_or(false);
    return looks_into_holes_;
  }

  const ItemLog& log_;
  const pb::ItemStream& stream_;
  const uint64_t after_;
  const bool resuming_;
  std::set<std::string> excluded_;
  std::multimap<uint64_t, Link> known_;  // by position
  std::set<Joint> dead_ends_;
  std::vector<std::string> listed_;  // how their names begin
  bool listed_all_ = false;
  bool looks_into_holes_ = !resuming_;
};

}  // namespace

absl::StatusOr<std::vector<SegmentName>> WalkChain(const ItemLog& log, const pb::ItemStream& stream,
                                                   uint64_t after, const ChainOptions& options,
                                                   Crossing cross) {
  after = std::max(after, stream.trimmed());
  Links links(log, stream, after, options);
  std::vector<SegmentName> chain;
  for (Joint at = LastSegmentOf(stream).end(); at.position > after;) {
    ASSIGN_OR_RETURN(const std::vector<SegmentName> way, links.Descend(at));
    chain.insert(chain.end(), way.begin(), way.end());
    ASSIGN_OR_RETURN(at, way.empty() ? cross(at) : way.back().start());
  }
  std::ranges::reverse(chain);
  return chain;
}

std::optional<pb::ItemHole> HoleAt(const pb::ItemStream& stream, uint64_t position) {
  for (const pb::ItemHole& hole : stream.repairs().holes()) {
    if (hole.after() < position && position <= hole.through()) return hole;
  }
  if (std::ranges::count(OpenHoles(stream), position) == 0) return std::nullopt;
  for (const SegmentName& name : RecentSegmentsOf(stream)) {
    if (name.position == position) return HoleBetween(name.start(), position);
  }
  return std::nullopt;
}

bool ReachesIntoHole(const pb::ItemStream& stream, const SegmentName& name) {
  return std::ranges::any_of(stream.repairs().holes(), [&](const pb::ItemHole& hole) {
    return hole.after() < name.position && name.previous_position < hole.through();
  });
}

std::span<const uint64_t> OpenHoles(const pb::ItemStream& stream) {
  const std::span<const uint64_t> lost = stream.lost();
  return lost.subspan(std::min<size_t>(lost.size(), stream.repairs().lost_count()));
}

const SegmentName* Superseding(std::span<const SegmentName> chain, const SegmentName& name) {
  const auto found = std::ranges::lower_bound(chain, name.position, {}, &SegmentName::position);
  if (found == chain.end() || found->previous_position >= name.position) return nullptr;
  const bool another = found->is_pack() ? found->ToString() != name.ToString() : found->end() != name.end();
  return another ? &*found : nullptr;
}

absl::StatusOr<std::vector<SegmentName>> ItemLog::ListSegments(const pb::ItemStream& stream, uint64_t after,
                                                               const ChainOptions& options) const {
  // These may lead into the midst of a pack, whose segments are deleted.
  const bool particular = options.resuming || !options.at_hand.empty();
  HoleFinder finder(*this, stream);
  const auto cross = [&](const Joint& at) -> absl::StatusOr<Joint> {
    if (const std::optional<pb::ItemHole> hole = HoleAt(stream, at.position)) return StartOf(*hole);
    if (!particular && std::ranges::count(OpenHoles(stream), at.position) > 0) return finder.FindStart(at);
    return Lost(stream.training_run(), at.position);
  };
  absl::StatusOr<std::vector<SegmentName>> chain = WalkChain(*this, stream, after, options, cross);
  if (particular && absl::IsDataLoss(chain.status()))
    return ListSegments(stream, after, {.without = options.without});
  return chain;
}

}  // namespace genpin
