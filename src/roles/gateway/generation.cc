#include "roles/gateway/generation.h"

#include "base/status.h"
#include "io/sections/position.h"
#include "search/format/description.h"
#include "tower/process/session.h"

namespace genpin {

absl::StatusOr<std::unique_ptr<Resident>> GatewayGeneration::Load(const LocalGeneration& files) {
  auto loaded = std::make_unique<GatewayGeneration>();
  ASSIGN_OR_RETURN(loaded->tower, Tower::Load(files.tower, *files.manifest));
  ASSIGN_OR_RETURN(loaded->searcher, Searcher::Open(files.manifest->index(),
                                                    files.manifest->calibration().settings(), files.routing));
  if (loaded->tower->dim() != loaded->searcher->dim()) {
    return absl::FailedPreconditionError(absl::StrCat("the tower gives ", loaded->tower->dim(),
                                                      " dimensions and the index has ",
                                                      loaded->searcher->dim(), "; publish a matching pair"));
  }
  loaded->training_run = files.manifest->training_run();
  loaded->required_filters.assign(files.manifest->required_filters().begin(),
                                  files.manifest->required_filters().end());
  loaded->mean_recall = files.manifest->calibration().settings().mean_recall();
  loaded->bytes = loaded->tower->session()->resident_bytes() + SampleLoadBytes(files.manifest->index());
  return loaded;
}

absl::Status GatewayGeneration::Health() const { return tower->session()->Health(); }

Round GatewayGeneration::EmptyRound(const Pin& pin) {
  return {.key = pin.generation->key,
          .shards = Of(pin).searcher->shards(),
          .takedown_version = pin.takedown_version,
          .takedown_subsets = pin.takedown_subsets,
          .takedown_check = pin.takedown_check,
          .restored = pin.restored};
}

Round GatewayGeneration::PlanRound(const Pin& pin, SearchBatch& search, std::vector<uint32_t> skipped,
                                   size_t unreachable) {
  Round round = EmptyRound(pin);
  round.request = search.Plan(std::max(unreachable, skipped.size()));
  round.queries = search.planned();
  round.sections = search.sections();
  round.skipped = std::move(skipped);
  if (round.sections.Find(SectionId::kSelection) || round.sections.Find(SectionId::kBoosts))
    round.sections = WithPosition(std::move(round.sections), SectionId::kLeastPosition, pin.item_position);
  round.planned = BootClock::now();
  return round;
}

}  // namespace genpin
