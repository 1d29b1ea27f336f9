#include "rollout/manifest/choices.h"

#include <set>
#include <tuple>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "base/sha256.h"

namespace genpin {
namespace {

std::string FlagsDigest(const pb::Manifest& manifest) {
  const pb::SearchSettings& settings = manifest.calibration().settings();
  const std::tuple flags(manifest.tower_ports().SerializeAsString(), settings.exact(), settings.mean_recall(),
                         absl::StrJoin(manifest.required_filters(), ","));
  return Sha256Of(absl::StrJoin(flags, "\n"));
}

// The index's own digest has only their values.
std::string AttributeTypes(const pb::IndexDescription& index) {
  std::set<std::string> types;
  for (const pb::Attribute& one : index.attributes())
    types.insert(absl::StrCat(one.name(), ":", one.type(), one.list() ? "[]" : ""));
  return absl::StrJoin(types, ",");
}

}  // namespace

bool HaveSameChoices(const pb::Manifest& one, const pb::Manifest& other) {
  return ChoicesDigest(one) == ChoicesDigest(other);
}

std::string ChoicesDigest(const pb::Manifest& manifest) {
  const pb::IndexDescription& index = manifest.index();
  const std::tuple choices(manifest.pair_digest(), index.shards_size(), index.attributes_digest(),
                           index.position(), FlagsDigest(manifest), AttributeTypes(index));
  return Sha256Of(absl::StrJoin(choices, "\n"));
}

}  // namespace genpin
