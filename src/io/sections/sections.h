// The parts of a frame's body. Each is a 32-bit id, a 32-bit length and that many bytes, with no alignment.
//
// A feature adds a section, and no version of the frames:
//
//  1. Add its id to SectionId, and to kFeatureSections once both ends obey it. Never reuse a number.
//  2. Make it required if a peer that skipped it could give or take a wrong answer, as with a filter. A peer
//     refuses a frame with a required section that it does not know, and skips an optional one.
//  3. The gateway puts it in Round::sections, and the replica finds it in Frame::sections. What the replica
//     puts in its reply's Frame::sections arrives in ScanReply::sections.
//
// Rounds travel together in one frame, so a section that is about single queries must be `kByQuery`. Its
// entries are then renumbered as rounds join and part. Any other section is about the whole frame: rounds
// join only if theirs are equal, and each of them gets all of a reply's.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"

namespace genpin {

inline constexpr uint32_t kRequired = 1U << 31;
// Its bytes are entries: a query's 32-bit number, a 32-bit length and that many bytes. The numbers ascend,
// and a query that has nothing to say has no entry.
inline constexpr uint32_t kByQuery = 1U << 30;

enum class SectionId : uint32_t {
  // These have fields of their own in Frame.
  kShards = 1 | kRequired,
  kTerms = 2 | kRequired,
  kReport = 3,
  kPayload = 4 | kRequired,
  kTakesPackedHits = 6,  // empty

  // In an inquiry, item ids as int64. The earlier versions that its terms count are subsets of its takedown
  // list but for these ids.
  kRestored = 5,
  // In a scan, the queries' filters, caps and Bloom filters (search/filter/scan_selection.h).
  kSelection = 250 | kRequired | kByQuery,
  // In the reply to an inquiry, a CorePool.
  kCorePool = 16,
  // In the reply to an inquiry, and empty. The replica has no shard of any generation in memory.
  kNoShards = 17,
  // In an answer, the position of the item log that all its shards have reached. See position.h.
  kPosition = 270,
  // In a scan, positions that they must have reached, or else it is dropped. By query, so that rounds can
  // join.
  kLeastPosition = 271 | kRequired | kByQuery,
  // In a scan, a position. The answer then has, as int64, the ids that the log has added or changed from
  // there
  // on, unless they are too many.
  kChangedFrom = 272,
  kChangedIds = 273,
  // In a scan, which queries are the vectors of one request (search/codes/siblings.h).
  kSiblings = 340 | kRequired | kByQuery,
  // In a scan, ids as int64. The answer has those that its shards hold (search/lookup/found_item.h).
  kLookUp = 341 | kRequired | kByQuery,
  kFoundItems = 342 | kRequired | kByQuery,
  // In a scan, an empty entry asks for the vectors of a query's hits. The answer has them
  // (search/codes/hit_rows.h).
  kHitRows = 343 | kRequired | kByQuery,
  // In a scan, it has a query count the items ahead of one, and keep none. The answer has that number
  // (search/codes/rank_messages.h), unless its replica is from before 0.7.
  kCountAhead = 344 | kByQuery,
  kAhead = 345 | kByQuery,
  // In a scan, an empty entry. The answer has the TopCounts of one shard's added items
  // (search/filter/top_counts.h), unless its replica is from before 0.8.
  kAddedCounts = 400 | kByQuery,
  // In a scan, what is added to the queries' scores (search/filter/boosts.h).
  kBoosts = 520 | kRequired | kByQuery,
  // In a scan, items whose attributes are wanted. The answer has those of the items that its shards hold
  // (search/lookup/item_values.h).
  kValuesWanted = 521 | kRequired | kByQuery,
  kValues = 522 | kRequired | kByQuery,
  // As kValuesWanted, for a gateway that can do without.
  kValuesIfKnown = 523 | kByQuery,
};

// Those that this build takes into Frame::sections.
inline constexpr std::array kFeatureSections = {
    SectionId::kRestored,      SectionId::kCorePool,    SectionId::kSelection,    SectionId::kPosition,
    SectionId::kLeastPosition, SectionId::kChangedFrom, SectionId::kChangedIds,   SectionId::kSiblings,
    SectionId::kLookUp,        SectionId::kFoundItems,  SectionId::kHitRows,      SectionId::kCountAhead,
    SectionId::kAhead,         SectionId::kNoShards,    SectionId::kAddedCounts,  SectionId::kBoosts,
    SectionId::kValuesWanted,  SectionId::kValues,      SectionId::kValuesIfKnown};

constexpr bool IsRequired(SectionId id) { return (static_cast<uint32_t>(id) & kRequired) != 0; }
constexpr bool IsByQuery(SectionId id) { return (static_cast<uint32_t>(id) & kByQuery) != 0; }

struct Section {
  SectionId id;
  std::string_view bytes;

  bool operator==(const Section&) const = default;
};

struct QueryEntry {
  uint32_t query;
  std::string_view bytes;

  bool operator==(const QueryEntry&) const = default;
};

// Well-formed sections with distinct ids. It is immutable, and a copy shares the bytes. The views that it
// gives are valid while any copy lives. An empty one allocates nothing.
class Sections {
 public:
  Sections() = default;
  // `all` must come from TakeSection, and `storage` keep their bytes valid.
  Sections(std::vector<Section> all, std::shared_ptr<const void> storage)
      : all_(std::move(all)), storage_(std::move(storage)) {}

  std::span<const Section> all() const { return all_; }
  std::optional<std::string_view> Find(SectionId id) const;
  // Of a section by query, and none if it is absent. A peer may name any query, so check the numbers.
  std::vector<QueryEntry> Entries(SectionId id) const;

  // Whether both say the same about the whole frame.
  bool MayJoin(const Sections& other) const;
  // What concerns `count` queries from `first` on, which are numbered from 0 again.
  Sections Slice(uint32_t first, uint32_t count) const;

 private:
  std::vector<Section> all_;
  std::shared_ptr<const void> storage_;
};

class SectionsBuilder {
 public:
  // For a section about the whole frame.
  void Set(SectionId id, std::string_view bytes);
  // For a section by query. Call with ascending queries for each id.
  void AddEntry(SectionId id, QueryEntry entry);
  // Takes the sections of a round whose queries are numbered from `first` on in the frame.
  void Join(const Sections& round, uint32_t first);

  Sections Build() &&;

 private:
  std::map<SectionId, std::string> bytes_;
};

// Moves one section from the front of `body`, and checks its form.
absl::StatusOr<Section> TakeSection(std::string_view& body);
// Appends what goes before a section's bytes.
void AppendSectionPrefix(std::string& body, SectionId id, size_t bytes);

}  // namespace genpin
