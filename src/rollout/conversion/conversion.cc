#include "rollout/conversion/conversion.h"

#include <algorithm>
#include <array>

#include "base/status.h"
#include "rollout/conversion/attributes.h"
#include "rollout/conversion/ignored_changes.h"
#include "rollout/conversion/old_generations.h"
#include "rollout/conversion/old_settings.h"
#include "rollout/conversion/routes.h"
#include "rollout/record/lineup.h"
#include "rollout/record/store/own_store.h"

namespace genpin {
namespace {

// So that earlier releases stay locked out if etcd is lost.
absl::Status NoteLockOut(const Conversion& conversion) {
  return conversion.last ? conversion.catalog.NoteRecordFormat(kNewestRecordFormat) : absl::OkStatus();
}

constexpr std::array kSteps = {
    ConversionStep{"the record's format", NoteLockOut},
    ConversionStep{"the settings", LockSettings},
    ConversionStep{"the generations", ConvertGenerations},
    ConversionStep{"the runs that 0.6.0 has trimmed", BarForgottenRuns},
    ConversionStep{"the routes", ConvertRoutes},
    ConversionStep{"the item log of a restored cluster", NameIgnoredChanges},
    ConversionStep{"the attributes", ConvertAttributes},  // last, as its doubts may stay for long
};

// A command with `--model` reads only that model's record.
bool AreLockedOut(const ClusterState& state) {
  const auto locks_out = [&](const ModelName& model) {
    const absl::StatusOr<pb::Record>& record = state.Of(model).record;
    return record.ok() && record->format() >= kNewestRecordFormat;
  };
  return locks_out(ModelName()) && std::ranges::all_of(OtherModels(state.record->lineup()), locks_out);
}

}  // namespace

std::span<const ConversionStep> ConversionSteps() { return kSteps; }

absl::StatusOr<bool> ConvertStore(Etcd& etcd, const StoreLayout& catalog, const ClusterState& state,
                                  Environment& environment, std::span<const ConversionStep> steps) {
  ASSIGN_OR_RETURN(const bool converted, catalog.HasReached(Milestone::kConverted));
  if (converted) return true;
  RETURN_IF_ERROR(CheckCurrentStore(catalog, state));
  const Conversion conversion{etcd, catalog, state, environment, AreLockedOut(state)};
  absl::Status status;
  for (const ConversionStep& step : steps)
    status.Update(Annotate(step.run(conversion), absl::StrCat("cannot convert ", step.subject)));
  RETURN_IF_ERROR(status);
  if (conversion.last) RETURN_IF_ERROR(catalog.Note(Milestone::kConverted));
  return conversion.last;
}

}  // namespace genpin
