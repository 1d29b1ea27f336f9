// The attributes that one request returns for its answer's items, as the replicas' replies bring them.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "absl/status/statusor.h"
#include "genpin/v1/candidates.pb.h"
#include "search/lookup/item_values.h"

namespace genpin {

// The numbers of the request's `return_attributes`. INVALID_ARGUMENT if one is unknown, and
// FAILED_PRECONDITION if the index has no texts for it.
absl::StatusOr<std::vector<uint32_t>> ReturnedAttributes(const v1::CandidatesRequest& request,
                                                         const Schema& schema);

// One thread at a time.
class AnswerValues {
 public:
  // `schema` must outlive it.
  AnswerValues(const Schema& schema, std::vector<uint32_t> returned, size_t items);

  // As ValuesWanted has them.
  uint64_t attributes() const { return attributes_; }
  // `places` are in the answer, one for each id that was wanted.
  void Add(std::span<const uint32_t> places, FoundValues found);

  // The next three may be asked in this order, each if the last has nothing to say.
  bool too_large() const { return too_large_; }
  bool lacks_items() const { return found_items_ < items_; }
  // The values of strings that no reply has had a text for.
  std::vector<Value> LackedTexts() const;
  // For the client, if there still are some when all shards have been asked.
  absl::Status WhyTextsLack(std::span<const int64_t> ids) const;

  // At least what WriteTo adds to the size of a response.
  size_t MostBytes() const;
  void WriteTo(v1::CandidatesResponse& response) const;

 private:
  struct Cell {
    std::span<const Value> values;
    uint32_t reply = kNoReply;
  };
  static constexpr uint32_t kNoReply = UINT32_MAX;

  const pb::Attribute& AttributeOf(uint32_t number) const { return schema_[static_cast<int>(number)]; }
  const Cell& CellOf(size_t item, uint32_t attribute) const;
  std::optional<std::string_view> TextOf(const Cell& cell, Value value) const;
  void ForEachLacked(absl::FunctionRef<void(size_t item, uint32_t attribute, Value)> visit) const;

  const Schema& schema_;
  std::vector<uint32_t> returned_;
  uint64_t attributes_ = 0;
  size_t items_;
  size_t found_items_ = 0;
  bool too_large_ = false;
  std::vector<FoundValues> replies_;
  std::vector<Cell> cells_;  // by item, and within that as FoundValues::counts
};

}  // namespace genpin
