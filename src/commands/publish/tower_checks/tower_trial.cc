#include "commands/publish/tower_checks/tower_trial.h"

#include <onnx/inliner/inliner.h>

#include <algorithm>
#include <atomic>
#include <numeric>
#include <ranges>
#include <set>

#include "absl/strings/match.h"
#include "base/parallel_try.h"
#include "base/status.h"
#include "commands/publish/batching/batch_proof.h"
#include "commands/publish/tower_checks/sample.h"
#include "commands/publish/tower_checks/tower_feeding.h"
#include "commands/publish/tower_checks/unseen_requests.h"
#include "commands/seal/seal.h"
#include "tower/complaints.h"
#include "tower/ports.h"
#include "tower/process/session.h"
#include "tower/signature.h"

namespace genpin {
namespace {

using Request = v1::CandidatesRequest;

// About what a busy gateway embeds at once.
constexpr size_t kChunk = 128;
constexpr size_t kProbes = 256;

void CheckRun(const PublishOptions& options, const std::string& stamped, const std::string& of_index,
              Complaints& complaints) {
  const std::string& run = stamped.empty() ? options.tower_run : stamped;
  if (run.empty()) {
    complaints.Add("it names no training run; set its metadata training_run, or give --tower-run");
  } else if (!options.tower_run.empty() && options.tower_run != run) {
    complaints.Add(
        "it is from training run \"%s\", not \"%s\"; leave out --tower-run, which is for a tower without "
        "metadata",
        run, options.tower_run);
  } else if (run != of_index) {
    complaints.Add(
        "it is from training run \"%s\", but index %s is from \"%s\"; publish the tower and index of one run",
        run, options.index.string(), of_index);
  }
}

std::set<std::string> FeatureNames(const std::vector<Request>& requests) {
  std::set<std::string> names;
  for (const Request& request : requests) {
    for (const auto& [name, feature] : request.features()) names.insert(name);
  }
  return names;
}

// Names in `ports` the inputs that have a row for each view, or for each that fits, in every request of
// `sample`. Some exporters name all axes apart, so that the graph does not tell.
void FindViewFeatures(const TowerSession& session, std::span<const Request> sample, pb::TowerPorts& ports) {
  // Among histories of one length, any feature of that size would seem to follow them. That does no harm
  // under a fixed length, where such a feature may also be given whole.
  const bool varied =
      std::ranges::adjacent_find(sample, std::not_equal_to(), &Request::item_ids_size) != sample.end();
  const std::vector<int64_t>& ids = session.inputs().at(ports.ids_input()).shape;
  const int64_t slots = ids.size() == 2 ? ids[1] : 0;
  for (const auto& [name, port] : session.inputs()) {
    if (port.shape.size() < 2 || !(slots > 0 ? port.shape[1] == slots : port.shape[1] <= 0 && varied))
      continue;
    const int64_t step = std::reduce(port.shape.begin() + 2, port.shape.end(), int64_t{1}, std::multiplies());
    const auto has_rows = [&](const Request& request, int64_t rows) {
      const auto feature = request.features().find(name);
      return feature != request.features().end() && std::cmp_equal(SizeOf(feature->second), step * rows);
    };
    const auto follows_views = [&](const Request& one) { return has_rows(one, one.item_ids_size()); };
    const auto is_whole = [&](const Request& one) { return slots > 0 && has_rows(one, slots); };
    const auto follows_or_is_cut = [&](const Request& one) {
      return follows_views(one) || (one.item_ids_size() > slots && is_whole(one));
    };
    // One that is always whole may have that size by chance.
    if (std::ranges::all_of(sample, follows_views) ||
        (std::ranges::all_of(sample, follows_or_is_cut) && !std::ranges::all_of(sample, is_whole)))
      ports.add_view_features(name);
  }
}

// The sample must bear out what only an input's form suggests.
void CheckWeightsInput(const PublishOptions& options, const TowerSession& session,
                       const pb::TowerPorts& ports, std::span<const Request> sample, Complaints& complaints) {
  if (!options.ports.weights_input().empty() || !session.Metadata("weights_input").empty()) return;
  const bool weighted =
      std::ranges::any_of(sample, [](const Request& one) { return !one.weights().empty(); });
  const std::string& name = ports.weights_input();
  if (!weighted && !name.empty() && !absl::StrContainsIgnoreCase(name, "weight")) {
    complaints.Add(
        "the histories have no weights, and no feature %1$s; add that feature, or if the input takes the "
        "weights, "
        "give --weights-input %1$s",
        name);
  } else if (weighted && name.empty() && session.inputs().contains("weights") &&
             sample[0].features().contains("weights")) {
    complaints.Add(
        "the histories have both weights and a feature of that name; leave one out, or if the input weights "
        "takes "
        "the former, give --weights-input weights");
  }
}

// Returns the CPU microseconds of a mean request.
absl::StatusOr<double> EmbedAll(const Tower& tower, TowerTrial& trial) {
  std::vector<const Request*> all;
  all.reserve(trial.requests.size());
  for (const Request& request : trial.requests) all.push_back(&request);
  const size_t width = tower.vectors() * tower.dim();
  trial.vectors.resize(all.size() * width);
  std::atomic<double> seconds = 0;
  RETURN_IF_ERROR(ParallelTry((all.size() + kChunk - 1) / kChunk, [&](size_t chunk) {
    const size_t first = chunk * kChunk;
    const double began = ThreadAndTowerCpuSeconds();
    absl::Status outcome = tower.EmbedAll(std::span(all).subspan(first, std::min(kChunk, all.size() - first)),
                                          std::span(trial.vectors).subspan(first * width));
    seconds += ThreadAndTowerCpuSeconds() - began;
    return outcome;
  }));
  return 1e6 * seconds / static_cast<double>(all.size());
}

// Whether the requests that have `vectors` get the same alone, or if none has, the first ones twice alone.
bool Repeats(const Tower& tower, const std::vector<Request>& requests, std::span<const float> vectors,
             size_t exceptions = 0) {
  const size_t count =
      vectors.empty() ? std::min(kProbes, requests.size()) : vectors.size() / tower.vectors() / tower.dim();
  std::atomic<size_t> differing = 0;
  return ParallelTry(count,
                     [&](size_t i) {
                       ASSIGN_OR_RETURN(const std::vector<float> alone, tower.EmbedAlone(requests[i]));
                       std::vector<float> again;
                       if (vectors.empty()) {
                         ASSIGN_OR_RETURN(again, tower.EmbedAlone(requests[i]));
                       }
                       const bool same = SameUserVector(
                           alone, vectors.empty() ? again : vectors.subspan(i * alone.size(), alone.size()));
                       return same || ++differing <= exceptions ? absl::OkStatus()
                                                                : absl::FailedPreconditionError("");
                     })
      .ok();
}

// A graph that mixes users was probably exported for training, and is then wrong for one user too.
bool KeepsUsersApart(const Tower& tower, const std::vector<Request>& requests) {
  pb::TowerPorts ports = tower.ports();
  ports.set_batches(true);
  std::vector<const Request*> some;
  for (const Request& request : requests | std::views::take(kProbes)) some.push_back(&request);
  std::vector<float> vectors(some.size() * tower.vectors() * tower.dim());
  Tower::Create(tower.session(), ports).value()->EmbedAll(some, vectors).IgnoreError();  // it shows below
  // A batch rounds otherwise, which tips a quantised value over for a rare user. Mixing moves most of a
  // batch.
  constexpr size_t kUsersForEachException = 32;
  return Repeats(tower, requests, vectors, some.size() / kUsersForEachException);
}

void CheckBehaviour(const Tower& tower, const Path& graph, const TowerTrial& trial, Complaints& complaints) {
  // A tower that fails one of these fails the later ones too, for the same reason.
  if (!Repeats(tower, trial.requests, {})) {
    complaints.Add(
        "it gives different vectors for the same request; export it in evaluation mode, without dropout or "
        "other randomness");
  } else if (const absl::Status feeding = CheckFeeding(tower, graph, trial.requests); !feeding.ok()) {
    complaints.Add(feeding);
  } else if (!KeepsUsersApart(tower, trial.requests) ||
             (tower.ports().batches() && !Repeats(tower, trial.requests, trial.vectors))) {
    complaints.Add(
        "its output depends on its neighbours in a batch; export it without batch statistics, or with a "
        "fixed "
        "batch size of 1");
  }
}

// Of a tower that its own process has loaded without a crash.
absl::StatusOr<Graph> ReadInlined(const Path& path, const FileRefs& files) try {
  ASSIGN_OR_RETURN(Graph graph, Graph::Read(path, &files));
  if (!graph.model.functions().empty()) onnx::inliner::InlineLocalFunctions(graph.model);
  return graph;
} catch (const std::exception&) {
  return Graph::Read(path, &files);
}

// Returns the fault that keeps it from looking for further ones.
absl::Status Try(const PublishOptions& options, pb::Manifest& manifest, TowerTrial& trial,
                 Complaints& complaints) {
  ASSIGN_OR_RETURN(const std::shared_ptr<const TowerSession> session,
                   TowerSession::Open(options.tower, nullptr));
  manifest.set_tower_load_bytes(session->load_bytes());
  *manifest.mutable_tower_files() = session->files();
  *manifest.mutable_tower_weights() = session->weights();
  ASSIGN_OR_RETURN(trial.sealed, CheckSeal(options.tower, session->files(), manifest.index()));
  if (!trial.sealed && !options.unsealed) {
    return absl::FailedPreconditionError(absl::StrCat(
        "the export is unsealed, so nothing proves that this tower and the index come from one checkpoint; ",
        kHowToSeal, ". To publish it without that proof, give --unsealed or set GENPIN_UNSEALED=1"));
  }
  CheckRun(options, session->Metadata("training_run"), manifest.index().training_run(), complaints);
  if (!session->not_finite().empty()) {
    complaints.Add("it has NaN or infinite weights in: %s; export a checkpoint from before training diverged",
                   absl::StrJoin(session->not_finite(), ", "));
  }
  ASSIGN_OR_RETURN(std::optional<Graph> graph, ReadInlined(options.tower, session->files()));
  ASSIGN_OR_RETURN(trial.requests, ReadSample(options.histories));
  ASSIGN_OR_RETURN(*manifest.mutable_tower_ports(),
                   FindPorts(*session, options.ports, FeatureNames(trial.requests)));
  CheckWeightsInput(options, *session, manifest.tower_ports(), trial.requests, complaints);
  FindViewFeatures(*session, trial.requests, *manifest.mutable_tower_ports());
  trial.stand_ins = StandInsFor(graph->model);
  const absl::Status apart =
      options.ports.batches() ? ProveUsersApart(*graph, manifest.tower_ports()) : absl::OkStatus();
  graph.reset();
  if (!apart.ok()) {
    manifest.mutable_tower_ports()->set_batches(false);
    trial.notes.push_back(absl::StrFormat("Each request gets a run of its own in spite of --batch-users: %s.",
                                          apart.message()));
  }
  ASSIGN_OR_RETURN(std::unique_ptr<Tower> tower, Tower::Create(session, manifest.tower_ports()));
  if (tower->dim() != manifest.index().dim()) {
    complaints.Add(
        "it gives %d dimensions, but index %s has %d; build the index from this tower's item vectors",
        tower->dim(), options.index.string(), manifest.index().dim());
  }
  DropPadding(*tower, trial.requests);
  const absl::StatusOr<double> cpu_us = EmbedAll(*tower, trial);
  if (!cpu_us.ok()) {
    RETURN_IF_ERROR(ReadSample(options.histories, tower.get()).status());
    return cpu_us.status();
  }
  std::ranges::move(TryUnseenRequests(*tower, trial.requests, options.bounded_features, complaints),
                    std::back_inserter(trial.notes));
  CheckBehaviour(*tower, options.tower, trial, complaints);

  manifest.set_tower_cpu_us(*cpu_us);
  trial.tower = std::move(tower);
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<TowerTrial> TryTower(const PublishOptions& options, pb::Manifest& manifest) {
  const std::string name = absl::StrCat("tower ", options.tower.string());
  TowerTrial trial;
  Complaints complaints;
  complaints.Add(Try(options, manifest, trial, complaints));
  RETURN_IF_ERROR(Annotate(complaints.status(), name));
  return trial;
}

}  // namespace genpin
