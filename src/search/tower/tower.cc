#include "search/tower/tower.h"

#include <algorithm>
#include <cmath>

#include "absl/log/check.h"
#include "absl/strings/str_format.h"
#include "base/finite.h"
#include "base/status.h"
#include "base/threads.h"
#include "search/tower/batch_limits.h"
#include "search/tower/element_types.h"
#include "search/tower/ports.h"
#include "search/tower/run_budget.h"
#include "search/tower/session.h"
#include "search/tower/signature.h"

namespace genpin {
namespace {

// CPU seconds. No request lives longer than the first. The second leaves the other requests of a call
// time for their answers.
constexpr double kLongestRun = 1;
constexpr double kPatience = 0.2;

absl::Status Named(const absl::Status& status, const Path& graph) {
  return Annotate(status, absl::StrCat("tower ", graph.string()));
}

}  // namespace

struct Tower::Model {
  // Returns the output, whose first axis is the batch.
  absl::StatusOr<Ort::Value> Run(Requests requests, size_t slots, const RunBudget& budget) const try {
    Ort::Value output =
        session->Run(signature.names(), signature.Fill(requests, slots), ports.output().c_str());
    const std::vector<int64_t> shape = output.GetTensorTypeAndShapeInfo().GetShape();
    if (shape.size() < 2 || shape.size() > 3 || std::ranges::count(shape, 0) > 0 ||
        std::cmp_not_equal(shape[0], std::max(requests.size(), signature.fixed_batch())) ||
        (!row_shape.empty() && !std::ranges::equal(std::span(shape).subspan(1), row_shape))) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "the tower's %s does not have one shape, [batch, dim] or [batch, vectors, dim]", ports.output()));
    }
    return output;
  } catch (const std::exception& error) {
    RETURN_IF_ERROR(budget.status());
    return absl::InvalidArgumentError(absl::StrCat("the tower failed on this request: ", error.what()));
  }

  absl::StatusOr<Ort::Value> RunBlank(size_t rows, size_t slots) const {
    const v1::CandidatesRequest blank = signature.Shorten({}, 0);
    return Run(std::vector(rows, &blank), slots, RunBudget(kPatience, /*shared=*/false));
  }

  absl::StatusOr<std::vector<int64_t>> FindRowShape() const {
    const auto output = session->outputs().find(ports.output());
    if (output == session->outputs().end())
      return absl::FailedPreconditionError("it has no output " + ports.output());
    std::vector<int64_t> shape = output->second.shape;
    // Exporters often leave a size symbolic.
    if (shape.size() < 2 || *std::min_element(shape.begin() + 1, shape.end()) <= 0) {
      const absl::StatusOr<Ort::Value> vector = RunBlank(1, signature.Slots({}));
      RETURN_IF_ERROR(Annotate(vector.status(),
                               ports.output() + " has no declared size, and an empty history gave none"));
      shape = vector->GetTensorTypeAndShapeInfo().GetShape();
    }
    return std::vector(shape.begin() + 1, shape.end());
  }

  // The least CPU seconds of a few runs on empty histories.
  absl::StatusOr<double> Time(size_t rows, size_t slots) const {
    double least = INFINITY;
    for (int run = 0; run < 5; ++run) {
      const double began = ThreadCpuSeconds();
      RETURN_IF_ERROR(RunBlank(rows, slots).status());
      least = std::min(least, ThreadCpuSeconds() - began);
    }
    return least;
  }

  absl::Status MeasureCosts() {
    const size_t rows = batch > 0 ? batch : 8;
    const size_t fixed = signature.fixed_history();
    const size_t slots = fixed > 0 ? fixed : 32;
    ASSIGN_OR_RETURN(run_seconds, Time(1, fixed > 0 ? fixed : 1));
    ASSIGN_OR_RETURN(const double small, fixed > 0 ? run_seconds : Time(rows, 1));
    ASSIGN_OR_RETURN(const double large, Time(rows, slots));
    const size_t further_slots = (rows * slots) - (fixed > 0 ? fixed : rows);
    slot_seconds = std::max(large - small, 0.0) / static_cast<double>(std::max<size_t>(further_slots, 1));
    limits = BatchLimits::For(run_seconds, slot_seconds);
    return absl::OkStatus();
  }

  // Far more than a run takes unless its values, or a cost that is not linear, make it slow.
  double AmpleSeconds(size_t slots) const {
    return 0.002 + (4 * (run_seconds + (slot_seconds * static_cast<double>(slots))));
  }

  std::shared_ptr<const TowerSession> session;
  pb::TowerPorts ports;
  Signature signature;
  std::vector<int64_t> row_shape;
  size_t batch = 0;  // the most requests in a run, or 0 if `limits` decide
  BatchLimits limits;
  double run_seconds = 0;
  double slot_seconds = 0;
  bool serving = false;
};

// One call of Embed. Requests of similar length share a batch, so a long history costs only itself.
class Tower::Job {
 public:
  Job(const Tower& tower, Requests requests, std::span<float> vectors, double patience)
      : model_(*tower.model_),
        width_(tower.vectors_ * tower.dim_),
        patience_(patience),
        requests_(requests),
        vectors_(vectors),
        outcomes_(requests.size()) {
    CHECK_GE(vectors.size(), requests.size() * width_);
  }

  std::vector<absl::Status> Run(size_t padding) && {
    std::vector<Entry> entries;
    entries.reserve(requests_.size());
    for (size_t i = 0; i < requests_.size(); ++i) {
      outcomes_[i] = model_.signature.Accepts(*requests_[i]);
      if (outcomes_[i].ok()) entries.push_back({model_.signature.Slots(*requests_[i]) + padding, i});
    }
    std::ranges::sort(entries, {}, &Entry::slots);
    for (std::span<const Entry> rest = entries; !rest.empty();) {
      const size_t size = NextBatchSize(rest);
      RunBatch(rest.first(size));
      rest = rest.subspan(size);
    }
    return std::move(outcomes_);
  }

 private:
  struct Entry {
    size_t slots;
    size_t request;
  };

  size_t NextBatchSize(std::span<const Entry> sorted) const {
    const size_t fixed = model_.batch;
    size_t used = sorted[0].slots;
    size_t size = 1;
    for (; size < sorted.size(); ++size) {
      const Entry& next = sorted[size];
      used += next.slots;
      const size_t padded = (size + 1) * next.slots;
      const bool full = fixed > 0 ? size == fixed
                                  : padded > model_.limits.slots || padded - used > model_.limits.padding ||
                                        next.slots - sorted[0].slots > BatchLimits::kMaxPaddingOfOne;
      if (full || !model_.signature.CanShareBatch(*requests_[sorted[0].request], *requests_[next.request]))
        break;
    }
    return size;
  }

  void RunBatch(std::span<const Entry> batch) {
    const absl::Status status = TryBatch(batch);
    if (status.ok()) return;
    // The error does not say whose fault it was.
    for (const Entry& entry : batch) {
      if (const absl::Status alone = batch.size() == 1 ? status : TryBatch({&entry, 1}); !alone.ok()) {
        outcomes_[entry.request] = alone;
      }
    }
  }

  absl::Status TryBatch(std::span<const Entry> batch) {
    rows_.clear();
    for (const Entry& entry : batch) rows_.push_back(requests_[entry.request]);
    const size_t slots = batch.back().slots;
    const RunBudget budget(std::clamp(model_.AmpleSeconds(batch.size() * slots), patience_, kLongestRun),
                           model_.serving);
    const absl::StatusOr<Ort::Value> output = model_.Run(rows_, slots, budget);
    // However many requests of a call overrun, together they take little longer than one.
    if (!budget.status().ok()) patience_ /= 4;
    RETURN_IF_ERROR(output.status());
    bool finite = true;
    WithElementType(output->GetTensorTypeAndShapeInfo().GetElementType(), [&]<typename T>(T) {
      const T* next = output->GetTensorData<T>();
      for (const Entry& entry : batch) {
        const std::span row = vectors_.subspan(entry.request * width_, width_);
        ConvertAll(std::span(std::exchange(next, next + width_), width_), row);
        finite &= AllFinite(row);
      }
    });
    if (finite) return absl::OkStatus();
    return absl::InvalidArgumentError("the tower gave a NaN or infinite vector for this request");
  }

  const Model& model_;
  size_t width_;
  double patience_;
  Requests requests_;
  std::span<float> vectors_;
  std::vector<absl::Status> outcomes_;
  std::vector<const v1::CandidatesRequest*> rows_;
};

double RelativeDistance(std::span<const float> a, std::span<const float> b) {
  if (a.size() != b.size()) return INFINITY;
  double distance = 0;
  double length = 0;
  for (size_t i = 0; i < a.size(); ++i) {
    distance += std::pow(double{a[i]} - b[i], 2);
    length += std::pow(a[i], 2);
  }
  return distance == 0 ? 0 : std::sqrt(distance / length);
}

bool SameUserVector(std::span<const float> a, std::span<const float> b) {
  return RelativeDistance(a, b) <= 1e-3;
}

Tower::Tower() : model_(std::make_unique<Model>()) {}

Tower::~Tower() = default;

absl::StatusOr<std::unique_ptr<Tower>> Tower::Load(const Path& graph, const pb::Manifest& manifest) {
  const auto session = TowerSession::Open(graph, &manifest.tower_files());
  RETURN_IF_ERROR(Named(session.status(), graph));
  auto tower = Create(*session, manifest.has_tower_ports() ? manifest.tower_ports() : StandardPorts());
  RETURN_IF_ERROR(Named(tower.status(), graph));
  RETURN_IF_ERROR((*tower)->Check(manifest));
  (*tower)->model_->serving = true;
  return tower;
}

absl::StatusOr<std::unique_ptr<Tower>> Tower::Load(const Path& graph) {
  const auto session = TowerSession::Open(graph, nullptr);
  RETURN_IF_ERROR(Named(session.status(), graph));
  ASSIGN_OR_RETURN(const pb::TowerPorts ports, FindPorts(**session, {}, {}));
  return Create(*session, ports);
}

absl::StatusOr<std::unique_ptr<Tower>> Tower::Create(std::shared_ptr<const TowerSession> session,
                                                     const pb::TowerPorts& ports) {
  std::unique_ptr<Tower> tower(new Tower);
  Model& model = *tower->model_;
  model.session = std::move(session);
  model.ports = ports;
  ASSIGN_OR_RETURN(model.signature, Signature::Of(model.session->inputs(), ports));
  model.batch = model.session->quantises_dynamically() ? 1 : model.signature.fixed_batch();
  ASSIGN_OR_RETURN(model.row_shape, model.FindRowShape());
  tower->dim_ = model.row_shape.back();
  tower->vectors_ = model.row_shape.size() == 2 ? model.row_shape[0] : 1;
  model.MeasureCosts().IgnoreError();  // a tower may refuse blank features, or the length
  return tower;
}

const std::shared_ptr<const TowerSession>& Tower::session() const { return model_->session; }
const pb::TowerPorts& Tower::ports() const { return model_->ports; }
size_t Tower::fixed_history() const { return model_->signature.fixed_history(); }
bool Tower::narrow_ids() const { return model_->signature.narrow_ids(); }

absl::Status Tower::Accepts(const v1::CandidatesRequest& request) const {
  return model_->signature.Accepts(request);
}

v1::CandidatesRequest Tower::Shorten(const v1::CandidatesRequest& request, size_t views) const {
  return model_->signature.Shorten(request, views);
}

v1::CandidatesRequest Tower::WithoutNewest(const v1::CandidatesRequest& request) const {
  return model_->signature.WithoutNewest(request);
}

std::vector<absl::Status> Tower::Embed(Requests requests, std::span<float> vectors) const {
  return Job(*this, requests, vectors, kPatience).Run(0);
}

absl::StatusOr<std::vector<float>> Tower::EmbedAlone(const v1::CandidatesRequest& request,
                                                     size_t padding) const {
  std::vector<float> vectors(vectors_ * dim_);
  const v1::CandidatesRequest* const one = &request;
  if (fixed_history() > 0 || model_->batch == 1) padding = 0;
  RETURN_IF_ERROR(Job(*this, {&one, 1}, vectors, kLongestRun).Run(padding)[0]);
  return vectors;
}

absl::Status Tower::Check(const pb::Manifest& manifest) const {
  for (const pb::TowerAnswer& known : manifest.tower_answers()) {
    RETURN_IF_ERROR(ValidateRequest(known.request()));
    // The caller logs our error, so it leaves out the run's own, which may quote ids.
    const absl::StatusOr<std::vector<float>> vector = EmbedAlone(known.request());
    if (!vector.ok() || !SameUserVector(known.user_vector(), *vector)) {
      return absl::FailedPreconditionError(absl::StrFormat(
          "the tower of training run %s gives other vectors here than it did at publish; check that this "
          "machine runs the same genpin release as the publisher, or publish from a machine with this kind "
          "of CPU",
          manifest.training_run()));
    }
  }
  return absl::OkStatus();
}

}  // namespace genpin
