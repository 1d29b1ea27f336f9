#include "rollout/manifest/choices.h"

#include <tuple>

#include "absl/strings/str_join.h"

namespace genpin {

bool HaveSameChoices(const pb::Manifest& one, const pb::Manifest& other) {
  const auto choices = [](const pb::Manifest& manifest) {
    const pb::SearchSettings& settings = manifest.calibration().settings();
    const pb::IndexDescription& index = manifest.index();
    return std::tuple(manifest.pair_digest(), index.shards_size(), index.attributes_digest(),
                      index.position(), manifest.tower_ports().SerializeAsString(), settings.exact(),
                      settings.mean_recall(), absl::StrJoin(manifest.required_filters(), ","));
  };
  return choices(one) == choices(other);
}

}  // namespace genpin
