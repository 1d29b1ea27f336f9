// Items' attributes in a table or in CSV: `item_id`, and a column for each attribute.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "base/file.h"
#include "search/filter/attributes.h"

namespace genpin {

class AttributeFile {
 public:
  struct Options {
    std::string id_column;  // It is the ids if the table has it.
    // The table is also the items' own. Its vectors are no attribute, and its reader judges if it is whole.
    bool holds_vectors = false;
    // A column that is a KnownAttribute gets its name and type, or is refused. So pandas may turn integers
    // with gaps into floats, and a column of only nulls needs no type.
    Schema known;
    Schema declared;  // by --schema, besides `known`
  };

  // Attributes in the order of some ids.
  struct Aligned {
    Attributes attributes;
    size_t absent = 0;  // of the ids, which the file lacks
    size_t unused = 0;  // of the file's rows
  };

  // Refuses duplicate ids, and files that change meanwhile.
  static absl::StatusOr<AttributeFile> Read(const Path& path, const Options& options);

  // Both by the file's rows.
  std::span<const int64_t> ids() const { return ids_; }
  const Attributes& attributes() const { return attributes_; }
  // The columns that were left out, since they have only nulls and no type.
  const std::vector<std::string>& untyped() const { return untyped_; }

  // `ids` are distinct. Refuses a file that has none of them.
  absl::StatusOr<Aligned> For(std::span<const int64_t> ids) &&;

 private:
  Path path_;
  std::vector<int64_t> ids_;
  std::vector<uint32_t> by_id_;  // the rows
  Attributes attributes_;
  std::vector<std::string> untyped_;
};

}  // namespace genpin
