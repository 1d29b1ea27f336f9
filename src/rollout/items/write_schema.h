// Turns the attributes of a write into what the item log holds: each column under the name and with the type
// that the cluster's schema has for it.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "rollout/items/cluster_schema.h"

namespace genpin {

// The serving generation of that run, or else its newest. The run "" stands for any. Null if there is none.
const KeptGeneration* ForemostOf(const std::vector<KeptGeneration>& kept, std::string_view training_run);

// No I/O.
class WriteSchema {
 public:
  // For an addition to that run, or else for a change of attributes. `schema` has adopted `kept`, which
  // must outlive this.
  WriteSchema(const ClusterSchema& schema, const std::vector<KeptGeneration>& kept,
              std::string_view training_run = "");

  // The schema's attributes, and those that only a staged generation has, which a write declares.
  const Schema& known() const { return known_; }
  // INVALID_ARGUMENT names the attributes that there are.
  absl::StatusOr<const pb::Attribute*> Find(std::string_view name) const;

  // It refuses a value that its attribute cannot hold. A column that is not known keeps its name and type.
  // `warnings` gets what an earlier release's generation cannot hold. Pass the result to DeclareWritten.
  absl::StatusOr<Attributes> Resolve(const Attributes& given, std::span<const int64_t> ids,
                                     std::vector<std::string>& warnings) const;

 private:
  void Warn(const Attributes& resolved, std::span<const int64_t> ids,
            std::vector<std::string>& warnings) const;

  const std::vector<KeptGeneration>& kept_;
  const std::string run_;
  Schema known_;
};

}  // namespace genpin
