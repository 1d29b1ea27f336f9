// Attributes in a shard's file, or the sample's. The sections are optional, since a release that does not
// know them does not know a frame's filter either, and refuses that.
//
//   attributes  a pb::AttributeSchema
//   values.N    int64: Column::values() of attribute N
//   starts.N    uint32: its starts()
//   texts       int64: Texts::words() of all their strings, from 0.8 on; the sample has none
#pragma once

#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "search/filter/attributes.h"
#include "search/format/section_file.h"

namespace genpin {

// `attributes` must outlive it.
class AttributeSections {
 public:
  explicit AttributeSections(const Attributes& attributes);
  AttributeSections(const AttributeSections&) = delete;
  AttributeSections& operator=(const AttributeSections&) = delete;

  void AddTo(SectionTable& table) const;
  // Once that table is laid out.
  absl::Status Write(const SectionTable& table, const File& file) const;

 private:
  std::string schema_;
  Texts texts_;
  std::vector<std::pair<std::string, std::span<const std::byte>>> sections_;
};

// The columns keep the file's memory.
absl::StatusOr<Attributes> ReadAttributes(const SectionFile& file, size_t items);
// Without their texts or the rest of the file, and so unverified: for reports, not for answers.
absl::StatusOr<Attributes> ReadAttributes(ReadRange read, size_t items);

}  // namespace genpin
