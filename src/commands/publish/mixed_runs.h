// A job that is late leaves the previous run's half of the export under the new run's name. After
// warm-started training such a pair passes every statistical check, so each half is compared with the runs in
// the store.
#pragma once

#include <span>
#include <string>

#include "absl/status/statusor.h"
#include "commands/publish/publish.h"
#include "search/tower/tower.h"

namespace genpin {

// Refuses a new tower with an earlier run's vectors, and a tower that has served with other vectors, unless
// the options say that this half is frozen. Otherwise returns what the pair shares with an earlier run, as a
// sentence, or nothing. Changes nothing.
absl::StatusOr<std::string> CheckOneRun(const PublishOptions& options, const StoreLayout& catalog,
                                        const Tower& tower, std::span<const v1::CandidatesRequest> sample,
                                        const pb::RunRecord& run);

}  // namespace genpin
