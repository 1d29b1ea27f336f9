// The start of every index file, which says where the file's sections lie.
//
// A section is an array with a name. A feature adds sections, and needs no new format number, unless nodes of
// the last release cannot do without them: a cluster waits by that number for its nodes to be upgraded. It
// marks a section as required if a reader that ignored it could give a wrong answer. A reader skips the
// optional sections that it does not know, and refuses a file with a required one that it does not know. A
// released name never changes its meaning.
//
// All numbers are little-endian. A file of any format begins with eight bytes of magic, and then its format
// and its dimension in 32 bits each. Formats 4 and 5 go on with the number of sections in 64 bits, and an
// entry for each: a name of 40 bytes that is padded with zeros, and then flags, offset and size in 64 bits
// each. Bit 0 of the flags means required. Formats 2 and 3 go on with 15 pairs of offset and size, and have
// no names. Sections lie in the table's order, each aligned to 64 bytes.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"

namespace genpin {

inline constexpr uint32_t kIndexFormat = 5;
inline constexpr uint32_t kOldestIndexFormat = 2;

// FAILED_PRECONDITION unless this release reads it.
absl::Status CheckIndexFormat(std::string_view what, uint32_t format);

// The DATA_LOSS for a file whose parts do not fit together.
absl::Status DamagedIndexFile(std::string_view what);

// The sections that every shard and sample has.
namespace index_section {
inline constexpr std::string_view kShard = "shard";          // uint32: its number
inline constexpr std::string_view kCentroids = "centroids";  // float32 [runs, dim]
inline constexpr std::string_view kIds = "ids";              // int64 [items]
inline constexpr std::string_view kRuns = "runs";            // uint32 [items]
inline constexpr std::string_view kRows = "rows";            // float32 [items, dim]
// In place of that, if it holds every value of the catalog exactly. Since format 5.
inline constexpr std::string_view kHalfRows = "rows.float16";  // float16 [items, dim]
// A shard that was dealt at random has this too.
inline constexpr std::string_view kGroups = "groups";  // uint8 [items]
// A sample's, as in Sampling.
inline constexpr std::string_view kWeights = "weights";               // float32 [items]
inline constexpr std::string_view kLists = "lists";                   // uint32 [items]
inline constexpr std::string_view kListCentroids = "list_centroids";  // float32 [lists, dim]
// In a sample, and optional. See shard_guide.cc.
inline constexpr std::string_view kShardGuide = "shard_guide";
// In a shard, and optional. See homes.h.
inline constexpr std::string_view kHomes = "homes";  // int64 [any], and their SHA-256 in hex
}  // namespace index_section

// Gives exactly that many bytes of the file, or fails.
using ReadRange = absl::FunctionRef<absl::StatusOr<std::string>(uint64_t offset, uint64_t bytes)>;

struct SectionTable {
  static constexpr uint64_t kAlignment = 64;

  struct Entry {
    std::string name;
    uint64_t bytes = 0;
    bool required = true;
    uint64_t offset = 0;
  };

  // Errors call the file `what`. The sections of format 3 get the names that they have now, and those of
  // format 2 are named by their numbers.
  static absl::StatusOr<SectionTable> Read(std::string_view what, ReadRange read);

  // Sets the entries' offsets, and returns the bytes that a file of the present format then begins with.
  std::string LayOut();

  // Null if there is no such section.
  const Entry* Find(std::string_view name) const;
  // FAILED_PRECONDITION if a required section is not among `known`. Whoever serves a file must ask this.
  absl::Status CheckKnown(std::string_view what, std::span<const std::string_view> known) const;

  std::array<char, 8> magic{};
  uint32_t format = kIndexFormat;
  uint32_t dim = 0;
  std::vector<Entry> entries;  // with distinct names
};

}  // namespace genpin
