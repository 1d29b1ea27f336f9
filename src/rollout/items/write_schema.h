// What the attributes of a write mean to the kept generations, which may spell and type them differently.
//
// The log has each value with the type that it was given, under every generation's spelling, and each replica
// converts it. What a serving generation gets depends on no generation that does not serve.
#pragma once

#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/functional/function_ref.h"
#include "rollout/items/kept_runs.h"

namespace genpin {

// No I/O.
class WriteSchema {
 public:
  // For an addition to that run, or else for a change of attributes. `kept` must outlive it.
  explicit WriteSchema(const std::vector<KeptGeneration>& kept, std::string_view training_run = "");

  // The run's serving generation, or else its newest. It must have one.
  const KeptGeneration& foremost() const { return *kept_.front(); }

  // Text has no type, so `read` is to read a file by each serving model's types in turn, with its columns in
  // one order. Returns values that give each model what its own reading would, if it has one.
  absl::StatusOr<Attributes> Read(absl::FunctionRef<absl::StatusOr<Attributes>(const Schema&)> read) const;

  // Whether each generation that the write reaches takes both names for the same attribute.
  bool AreSynonyms(std::string_view one, std::string_view other) const;

  // INVALID_ARGUMENT names the attributes that there are.
  absl::Status CheckKnown(std::string_view name) const;
  // For values that would mean something else in another type.
  absl::Status CheckServedAs(const pb::Attribute& column) const;
  // For text that looks like a list, and would be taken for one of its members.
  absl::Status CheckIsNoList(std::string_view name) const;
  // What the log is to hold. It refuses a column that no serving generation can hold, or no other one if none
  // that serves has the attribute. `warnings` gets what other generations cannot hold.
  absl::StatusOr<Attributes> Resolve(const Attributes& given, std::span<const int64_t> ids,
                                     std::vector<std::string>& warnings) const;

 private:
  // One for each serving generation, with the attributes of others that it lacks.
  std::vector<Schema> Readings() const;
  bool Reaches(const KeptGeneration& generation) const;
  bool Decides(const KeptGeneration& generation) const;
  absl::Status CheckValues(const Attributes& given, const pb::Attribute& column, std::span<const int64_t> ids,
                           std::vector<std::string>& warnings) const;
  // Whether a serving generation would take that spelling of `name` for another attribute.
  bool Misleads(std::string_view spelling, std::string_view name) const;
  std::set<std::string> Rivals(std::string_view name) const;  // the alike names that mislead
  // A generation that the write reaches, and that has two attributes of these names. Null if there is none.
  const KeptGeneration* WithBoth(std::string_view one, std::string_view other) const;

  const std::string run_;
  std::vector<const KeptGeneration*> kept_;  // those that decide first, and then the others that it reaches
};

}  // namespace genpin
