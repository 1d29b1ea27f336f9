// The changes of attributes from before an export's position, for ids that the export lacks. Most of those
// have left the catalog for good, and so they pile up without end. But any may be added again, and then its
// values hold. So they lie in a nameless file, as a hash table of whose chains only the heads are in memory.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/status/statusor.h"
#include "base/file.h"
#include "search/filter/attributes.h"

namespace genpin {

// Not thread-safe.
class ParkedChanges {
 public:
  // By the attribute's number.
  using Values = std::map<size_t, std::vector<Value>>;

  // What cannot be written in `directory` stays in memory.
  explicit ParkedChanges(Path directory) : directory_(std::move(directory)) {}

  // In memory.
  uint64_t bytes() const;

  // Call in the log's order.
  void Note(int64_t id, uint32_t attribute, std::span<const Value> values);
  absl::StatusOr<Values> Find(int64_t id) const;

 private:
  struct Place {
    uint64_t offset = 0;
    uint32_t bytes = 0;  // 0 ends a chain
  };
  // Its values follow.
  struct Record {
    uint64_t check = 0;  // of all after it
    uint64_t older_offset = 0;
    uint32_t older_bytes = 0;
    uint32_t attribute = 0;
    int64_t id = 0;
  };

  absl::Status Flush();
  absl::StatusOr<std::string> Read(Place place) const;

  Path directory_;  // empty once a write has failed
  std::optional<File> file_;
  uint64_t written_ = 0;
  std::string unwritten_;
  absl::flat_hash_map<uint32_t, Place> newest_;  // by chain
};

}  // namespace genpin
