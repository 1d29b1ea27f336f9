#include "search/tower/tower.h"

#include <algorithm>
#include <cmath>

#include "absl/log/check.h"
#include "absl/strings/str_format.h"
#include "base/finite.h"
#include "base/status.h"
#include "base/threads.h"
#include "search/tower/batch_limits.h"
#include "search/tower/external_data.h"
#include "search/tower/session.h"
#include "search/tower/signature.h"

namespace genpin {
struct Tower::Model {
  // Returns the output, which is [at least requests.size(), dim] if `dim` is given.
  absl::StatusOr<Ort::Value> Run(Requests requests, size_t slots, size_t dim) try {
    const std::vector<Ort::Value> inputs = signature.Fill(requests, slots);
    Ort::Value output{nullptr};
    opened.session.Run(Ort::RunOptions{nullptr}, input_names.data(), inputs.data(), inputs.size(),
                       &kUserVector, &output, 1);
    const std::vector<int64_t> shape = output.GetTensorTypeAndShapeInfo().GetShape();
    if (shape.size() != 2 ||
        std::cmp_not_equal(shape[0], std::max(requests.size(), signature.fixed_batch())) ||
        (dim > 0 && std::cmp_not_equal(shape[1], dim))) {
      return absl::InvalidArgumentError("the tower's user_vector does not have the shape [batch, dim]");
    }
    return output;
  } catch (const Ort::Exception& error) {
    return absl::InvalidArgumentError(absl::StrCat("the tower failed on this request: ", error.what()));
  }

  absl::StatusOr<size_t> FindDim() {
    const std::vector<std::string> names = opened.session.GetOutputNames();
    const Ort::TypeInfo output =
        opened.session.GetOutputTypeInfo(std::ranges::find(names, kUserVector) - names.begin());
    const std::vector<int64_t> declared = output.GetTensorTypeAndShapeInfo().GetShape();
    if (declared.size() == 2 && declared[1] > 0) return declared[1];
    // Exporters often leave the size symbolic.
    const v1::CandidatesRequest blank = signature.WithoutHistory({});
    const v1::CandidatesRequest* const one = &blank;
    const absl::StatusOr<Ort::Value> vector = Run({&one, 1}, signature.Slots(blank), 0);
    RETURN_IF_ERROR(
        Annotate(vector.status(), "user_vector has no declared size, and an empty history gave none"));
    return vector->GetTensorTypeAndShapeInfo().GetShape()[1];
  }

  // The least CPU seconds of a few runs on empty histories.
  absl::StatusOr<double> Time(size_t rows, size_t slots) {
    const v1::CandidatesRequest blank = signature.WithoutHistory({});
    const std::vector<const v1::CandidatesRequest*> requests(rows, &blank);
    double least = INFINITY;
    for (int run = 0; run < 5; ++run) {
      const double began = ThreadCpuSeconds();
      RETURN_IF_ERROR(Run(requests, slots, 0).status());
      least = std::min(least, ThreadCpuSeconds() - began);
    }
    return least;
  }

  absl::StatusOr<BatchLimits> MeasureLimits() {
    constexpr size_t kRows = 8;
    constexpr size_t kSlots = 32;
    const size_t fixed = signature.fixed_history();
    ASSIGN_OR_RETURN(const double alone, Time(1, fixed > 0 ? fixed : 1));
    ASSIGN_OR_RETURN(const double small, fixed > 0 ? alone : Time(kRows, 1));
    ASSIGN_OR_RETURN(const double large, Time(kRows, fixed > 0 ? fixed : kSlots));
    const size_t further_slots = fixed > 0 ? (kRows - 1) * fixed : kRows * (kSlots - 1);
    return BatchLimits::For(alone, (large - small) / static_cast<double>(further_slots));
  }

  TowerSession opened;
  BatchLimits limits;
  Signature signature;
  std::vector<const char*> input_names;
};

// One call of Embed. Requests of similar length share a batch, so a long history costs only itself.
class Tower::Job {
 public:
  Job(const Tower& tower, Requests requests, std::span<float> vectors)
      : model_(*tower.model_),
        dim_(tower.dim_),
        requests_(requests),
        vectors_(vectors),
        outcomes_(requests.size()) {
    CHECK_GE(vectors.size(), requests.size() * dim_);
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
    const size_t fixed = model_.signature.fixed_batch();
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
    ASSIGN_OR_RETURN(const Ort::Value output, model_.Run(rows_, batch.back().slots, dim_));
    const std::span<const float> values(output.GetTensorData<float>(), batch.size() * dim_);
    if (!AllFinite(values)) {
      return absl::InvalidArgumentError("the tower gave a NaN or infinite vector for this request");
    }
    for (size_t row = 0; row < batch.size(); ++row) {
      std::ranges::copy(values.subspan(row * dim_, dim_), &vectors_[batch[row].request * dim_]);
    }
    return absl::OkStatus();
  }

  Model& model_;
  size_t dim_;
  Requests requests_;
  std::span<float> vectors_;
  std::vector<absl::Status> outcomes_;
  std::vector<const v1::CandidatesRequest*> rows_;
};

bool SameUserVector(std::span<const float> a, std::span<const float> b) {
  if (a.size() != b.size()) return false;
  double distance = 0;
  double length = 0;
  for (size_t i = 0; i < a.size(); ++i) {
    distance += std::pow(double{a[i]} - b[i], 2);
    length += std::pow(a[i], 2);
  }
  return std::sqrt(distance) <= 1e-3 * std::sqrt(length);
}

Tower::Tower() : model_(std::make_unique<Model>()) {}

Tower::~Tower() = default;

absl::StatusOr<std::unique_ptr<Tower>> Tower::Load(const Path& graph) {
  std::unique_ptr<Tower> tower(new Tower);
  RETURN_IF_ERROR(Annotate(tower->Open(graph), absl::StrCat("tower ", graph.string())));
  return tower;
}

absl::Status Tower::Open(const Path& graph) {
  ASSIGN_OR_RETURN(const std::vector<ExternalTensor> external, FindExternalTensors(graph));
  files_ = {graph.filename()};
  for (const ExternalTensor& tensor : external) {
    if (std::ranges::find(files_, tensor.file) == files_.end()) files_.push_back(tensor.file);
  }
  ASSIGN_OR_RETURN(model_->opened, OpenSession(graph, external));
  const Ort::Session& session = model_->opened.session;
  ASSIGN_OR_RETURN(model_->signature, Signature::Of(session));
  model_->input_names = model_->signature.names();
  ASSIGN_OR_RETURN(dim_, model_->FindDim());
  // A tower may refuse the trial's blank features, or its length.
  if (model_->signature.fixed_batch() == 0) model_->limits = model_->MeasureLimits().value_or(BatchLimits());
  const Ort::AllocatedStringPtr run = session.GetModelMetadata().LookupCustomMetadataMapAllocated(
      "training_run", Ort::AllocatorWithDefaultOptions());
  if (run) training_run_ = run.get();
  return absl::OkStatus();
}

absl::Status Tower::Accepts(const v1::CandidatesRequest& request) const {
  return model_->signature.Accepts(request);
}

v1::CandidatesRequest Tower::WithoutHistory(const v1::CandidatesRequest& request) const {
  return model_->signature.WithoutHistory(request);
}

std::vector<absl::Status> Tower::Embed(Requests requests, std::span<float> vectors) const {
  return Job(*this, requests, vectors).Run(0);
}

absl::StatusOr<std::vector<float>> Tower::EmbedAlone(const v1::CandidatesRequest& request,
                                                     size_t padding) const {
  std::vector<float> vector(dim_);
  const v1::CandidatesRequest* const one = &request;
  RETURN_IF_ERROR(Job(*this, {&one, 1}, vector).Run(model_->signature.fixed_history() > 0 ? 0 : padding)[0]);
  return vector;
}

absl::Status Tower::Check(const pb::Manifest& manifest) const {
  for (const pb::TowerAnswer& known : manifest.tower_answers()) {
    RETURN_IF_ERROR(ValidateRequest(known.request()));
    // The caller logs our error, so it leaves out the run's own, which may quote ids.
    const absl::StatusOr<std::vector<float>> vector = EmbedAlone(known.request());
    if (!vector.ok() || !SameUserVector(known.user_vector(), *vector)) {
      return absl::DataLossError(absl::StrFormat(
          "the tower of training run %s gives other vectors here than it did at publish; check that this "
          "machine runs the same genpin release as the publisher",
          manifest.training_run()));
    }
  }
  return absl::OkStatus();
}

}  // namespace genpin
