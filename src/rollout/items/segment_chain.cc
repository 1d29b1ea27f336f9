// Finds the objects that make up a stream of the item log, from its end backwards.
#include <algorithm>
#include <map>
#include <ranges>

#include "absl/strings/match.h"
#include "absl/strings/str_format.h"
#include "base/status.h"
#include "rollout/items/item_log.h"

namespace genpin {
namespace {

// The names that are known so far.
class Links {
 public:
  Links(const ItemLog& log, std::string_view run, uint64_t after) : log_(log), run_(run), after_(after) {}

  void Note(const SegmentName& name, bool at_hand = false) {
    known_.emplace(name.position, Link{name, at_hand});
  }

  // Of those that `next` follows, one that is at hand, or else the longest. Null if there is none. A pack
  // that begins before the reader's position counts only with `overlap`.
  const SegmentName* Before(const SegmentName& next, bool overlap) const {
    const Link* best = nullptr;
    for (auto [at, end] = known_.equal_range(next.previous_position); at != end; ++at) {
      const Link& link = at->second;
      if (!next.Follows(link.name) ||
          (!overlap && link.name.is_pack() && link.name.previous_position < after_))
        continue;
      if (best == nullptr || link.Cost() < best->Cost()) best = &link;
    }
    return best == nullptr ? nullptr : &best->name;
  }

  const SegmentName* LastBelow(uint64_t position) const {
    const auto above = known_.lower_bound(position);
    return above == known_.begin() ? nullptr : &std::prev(above)->second.name;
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
      const SegmentName* const below = LastBelow(position);
      const uint64_t from = std::max(after_, below == nullptr ? 0 : below->position) + 1;
      start = absl::FindLongestCommonPrefix(number, absl::StrFormat("%010d", from));
    }
    ASSIGN_OR_RETURN(const std::vector<SegmentName> names, log_.ListStored(run_, start));
    for (const SegmentName& name : names) Note(name);
    listed_all_ = start.empty();
    listed_.push_back(std::move(start));
    return true;
  }

 private:
  struct Link {
    std::pair<bool, uint64_t> Cost() const { return {!at_hand, name.previous_position}; }

    SegmentName name;
    bool at_hand = false;
  };

  const ItemLog& log_;
  const std::string_view run_;
  const uint64_t after_;
  std::multimap<uint64_t, Link> known_;  // by position
  std::vector<std::string> listed_;      // how their names begin
  bool listed_all_ = false;
};

SegmentName Following(const SegmentName& name) { return SegmentName::After(name, UINT64_MAX, ""); }

}  // namespace

const SegmentName* PackOver(std::span<const SegmentName> chain, const SegmentName& name) {
  const auto found = std::ranges::lower_bound(chain, name.position, {}, &SegmentName::position);
  const bool covers = found != chain.end() && found->is_pack() && found->previous_position < name.position &&
                      found->ToString() != name.ToString();
  return covers ? &*found : nullptr;
}

absl::StatusOr<std::vector<SegmentName>> ItemLog::ListStored(std::string_view training_run,
                                                             std::string_view start) const {
  const std::string prefix = SegmentPrefix(training_run);
  ASSIGN_OR_RETURN(const std::vector<StoredObject> objects,
                   catalog_.store().List(absl::StrCat(prefix, start)));
  std::vector<SegmentName> names;
  for (const StoredObject& object : objects) {
    if (const auto name = SegmentName::Parse(std::string_view(object.key).substr(prefix.size())))
      names.emplace_back(*name).bytes = object.bytes;
  }
  return names;
}

absl::StatusOr<std::vector<SegmentName>> ItemLog::ListSegments(const pb::ItemStream& stream, uint64_t after,
                                                               const ChainOptions& options) const {
  after = std::max(after, stream.trimmed());
  Links links(*this, stream.training_run(), after);
  for (const SegmentName& name : options.at_hand) links.Note(name, /*at_hand=*/true);
  for (const std::string& text : stream.recent()) {
    if (const std::optional<SegmentName> name = SegmentName::Parse(text)) links.Note(*name);
  }
  const auto given_up = [&](uint64_t position) { return std::ranges::count(stream.lost(), position) > 0; };
  std::vector<SegmentName> chain;
  for (SegmentName next = Following(LastSegmentOf(stream)); next.previous_position > after;) {
    const uint64_t wanted = next.previous_position;
    if (const SegmentName* const found = links.Before(next, /*overlap=*/!options.resuming)) {
      next = *found;
      if (next.is_pack() || !given_up(wanted)) chain.push_back(next);
      continue;
    }
    ASSIGN_OR_RETURN(const bool more, links.ListMore(wanted));
    if (more) continue;
    // These lead into the midst of a pack, whose segments may be deleted.
    if (options.resuming || !options.at_hand.empty())
      return ListSegments(stream, after, {.lost = options.lost});
    if (options.lost == nullptr && !given_up(wanted)) return Lost(stream.training_run(), wanted);
    if (!given_up(wanted)) options.lost->push_back(wanted);
    // Its name is gone with it. Whatever is stored before it was submitted by some client.
    const SegmentName* const below = links.LastBelow(wanted);
    if (below == nullptr) break;
    next = Following(*below);
  }
  std::ranges::reverse(chain);
  return chain;
}

}  // namespace genpin
