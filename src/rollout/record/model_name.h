// A cluster's models, and what they share.
//
// A model is one line of generations. Each model has its own record and wait in etcd (keys.h), and its own
// markers in the store (store_layout.h). They lie under its name.
// So it has its own floor, and the promises of the cutover hold for each model by itself.
//
// All models share the nodes and their plans, the leader, the takedowns, the artifacts, the names of training
// runs, and one sequence of ids, so that an id alone names a generation. These lie under the name of the
// first model, `default`, which therefore always exists. Its record and its markers also carry what is about
// the whole cluster: the version of the takedown list, and the drained names. Other models leave those empty.
//
// StoreLayout, Operator and RolloutDriver each act for one model, which is fixed when they are
// made. Takedowns, drains and recovery need the ones for `default`. The store's clean-up acts for all models.
// lineup.h says which models there are.
#pragma once

#include <array>
#include <compare>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"

namespace genpin {

// Always fit to be a part of a key, a file's name or a metric's label.
class ModelName {
 public:
  ModelName() = default;
  // No function presumes it. Code that is about `default` alone says so by this name.
  static ModelName Default() { return {}; }
  // Takes up to 63 small letters, digits, `-` and `_`, the first of them a letter. Empty means `default`.
  static absl::StatusOr<ModelName> Parse(std::string_view name);

  bool is_default() const { return stored_[0] == '\0'; }
  std::string_view text() const { return is_default() ? kDefault : stored(); }
  // For a message's field. It is empty for `default`, as in all that earlier releases wrote.
  std::string_view stored() const { return stored_.data(); }

  // `default` comes first.
  auto operator<=>(const ModelName&) const = default;

 private:
  static constexpr std::string_view kDefault = "default";
  static constexpr size_t kLongest = 63;

  std::array<char, kLongest + 1> stored_{};  // in place, so that a StoreLayout stays cheap to copy
};

// Gives --model to each command that a message advises, and that acts on one model.
std::string NamingModel(std::string_view message, const ModelName& model);

}  // namespace genpin
