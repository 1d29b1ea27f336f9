#include "tower/tower.h"

#include <algorithm>
#include <cmath>

#include "absl/log/check.h"
#include "absl/strings/str_format.h"
#include "base/finite.h"
#include "base/request_limits.h"
#include "base/status.h"
#include "tower/fault.h"
#include "tower/ports.h"
#include "tower/process/session.h"
#include "tower/signature.h"

namespace genpin {
namespace {

// CPU seconds. No request lives longer than the first. The second, which a long history stretches, leaves the
// other requests of a call time for their answers. The third lets a new runner fault its pages in.
constexpr double kLongestRun = 1;
constexpr double kPatience = 0.2;
constexpr double kLeastPatience = 0.025;
// Beyond this, a batch's tensors outgrow the core's cache.
constexpr size_t kMostBatchSlots = 2048;

absl::Status Named(const absl::Status& status, const Path& graph) {
  return Annotate(status, absl::StrCat("tower ", graph.string()));
}

// The output's first axis is the batch. An empty `row_shape` stands for any.
absl::Status CheckResult(const pb::TowerResult& result, size_t rows, std::span<const int64_t> row_shape,
                         const std::string& output) {
  if (result.code() != 0) {
    return WithFault({static_cast<absl::StatusCode>(result.code()), result.message()},
                     result.over_limit() ? TowerFault::kOverLimit : TowerFault::kError);
  }
  const std::span<const int64_t> shape = result.shape();
  if (shape.size() < 2 || shape.size() > 3 || std::cmp_not_equal(shape[0], rows) || result.values().empty() ||
      (!row_shape.empty() && !std::ranges::equal(shape.subspan(1), row_shape))) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "the tower's %s does not have one shape, [batch, dim] or [batch, vectors, dim]", output));
  }
  return absl::OkStatus();
}

}  // namespace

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
  return RelativeDistance(a, b) <= kVectorTolerance;
}

Tower::Tower() = default;
Tower::~Tower() = default;

absl::StatusOr<std::unique_ptr<Tower>> Tower::Load(const Path& graph, const pb::Manifest& manifest) {
  const auto session = TowerSession::Open(graph, &manifest);
  RETURN_IF_ERROR(Named(session.status(), graph));
  auto tower = Create(*session, manifest.has_tower_ports() ? manifest.tower_ports() : StandardPorts());
  RETURN_IF_ERROR(Named(tower.status(), graph));
  (*tower)->usual_seconds_ = manifest.tower_cpu_us() / 1e6;
  // Releases up to 0.4, which list no weights, rounded around an Einsum of float16.
  const bool rounded = (*session)->has_einsum() && manifest.tower_weights().empty();
  for (const pb::TowerAnswer& known : manifest.tower_answers()) {
    const absl::StatusOr<bool> same =
        (*tower)->Gives(known, rounded ? 20 * kVectorTolerance : kVectorTolerance);
    RETURN_IF_ERROR(Named(same.status(), graph));
    if (*same) continue;
    return absl::FailedPreconditionError(absl::StrFormat(
        "the tower of training run %s gives other vectors here than it did at publish; check that this "
        "machine runs the same genpin release as the publisher, or publish from one with this kind of CPU",
        manifest.training_run()));
  }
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
  ASSIGN_OR_RETURN(Signature signature, Signature::Of(session->inputs(), ports));
  tower->session_ = std::move(session);
  tower->ports_ = ports;
  tower->serialised_ports_ = ports.SerializeAsString();
  tower->signature_ = std::make_unique<Signature>(std::move(signature));
  RETURN_IF_ERROR(tower->FindRowShape());
  tower->dim_ = tower->row_shape_.back();
  tower->vectors_ = tower->row_shape_.size() == 2 ? tower->row_shape_[0] : 1;
  if (tower->vectors_ > kMaxRequestVectors) {
    return absl::FailedPreconditionError(
        absl::StrFormat("its %s has %d vectors for a user, and the limit is %d; export it with the output "
                        "[batch, dim], or [batch, vectors, dim] with fewer",
                        ports.output(), tower->vectors_, kMaxRequestVectors));
  }
  return tower;
}

absl::Status Tower::FindRowShape() {
  const auto output = session_->outputs().find(ports_.output());
  if (output == session_->outputs().end())
    return absl::FailedPreconditionError("it has no output " + ports_.output());
  std::vector<int64_t> shape = output->second.shape;
  // Exporters often leave a size symbolic.
  if (shape.size() < 2 || *std::min_element(shape.begin() + 1, shape.end()) <= 0) {
    pb::TowerCall call;
    call.set_ports(serialised_ports_);
    pb::TowerRun& run = *call.add_runs();
    *run.add_requests() = signature_->Shorten({}, 0);
    run.set_slots(signature_->Slots({}));
    run.set_cpu_seconds(kLongestRun);
    const pb::TowerResult result = session_->Run(std::move(call), kLongestRun)[0];
    RETURN_IF_ERROR(
        Annotate(CheckResult(result, std::max<size_t>(signature_->fixed_batch(), 1), {}, ports_.output()),
                 ports_.output() + " has no declared size, and an empty history gave none"));
    shape.assign(result.shape().begin(), result.shape().end());
  }
  row_shape_.assign(shape.begin() + 1, shape.end());
  return absl::OkStatus();
}

size_t Tower::fixed_history() const { return signature_->fixed_history(); }
bool Tower::narrow_ids() const { return signature_->narrow_ids(); }

absl::Status Tower::Accepts(const v1::CandidatesRequest& request) const {
  return signature_->Accepts(request);
}

v1::CandidatesRequest Tower::Shorten(const v1::CandidatesRequest& request, size_t views) const {
  return signature_->Shorten(request, views);
}

v1::CandidatesRequest Tower::WithoutNewest(const v1::CandidatesRequest& request, size_t views) const {
  return signature_->WithoutNewest(request, views);
}

std::vector<std::string> Tower::OptionalFeatures() const { return signature_->OptionalFeatures(); }

bool Tower::CanBatch() const { return !session_->quantises_dynamically() && signature_->fixed_batch() != 1; }

// Only requests of one length share a batch. No check shows that padding never moves a vector.
size_t Tower::NextBatchSize(Requests requests, Batch sorted) const {
  if (!ports_.batches() || !CanBatch()) return 1;
  const size_t fixed = signature_->fixed_batch();
  const Row& first = sorted[0];
  size_t size = 1;
  for (; size < sorted.size() && size != fixed; ++size) {
    const Row& next = sorted[size];
    const bool fits = fixed > 0 || (size + 1) * next.slots <= kMostBatchSlots;
    if (!fits || next.slots != first.slots ||
        !signature_->CanShareBatch(*requests[first.request], *requests[next.request]))
      break;
  }
  return size;
}

std::vector<absl::Status> Tower::Embed(Requests requests, size_t padding, double patience,
                                       std::span<float> vectors, std::span<double> seconds,
                                       double rest) const {
  const size_t width = vectors_ * dim_;
  CHECK_GE(vectors.size(), requests.size() * width);
  std::vector<absl::Status> outcomes(requests.size());
  std::vector<Row> rows;
  rows.reserve(requests.size());
  for (size_t i = 0; i < requests.size(); ++i) {
    outcomes[i] = signature_->Accepts(*requests[i]);
    if (outcomes[i].ok()) rows.push_back({i, signature_->Slots(*requests[i]) + padding});
  }
  std::ranges::sort(rows, {}, &Row::slots);
  std::vector<Batch> batches;
  batches.reserve(rows.size());
  for (Batch left = rows; !left.empty(); left = left.subspan(batches.back().size()))
    batches.push_back(left.first(NextBatchSize(requests, left)));

  const double least = std::clamp(4 * usual_seconds_, kLeastPatience, kLongestRun);
  while (!batches.empty()) {
    pb::TowerCall call;
    call.set_ports(serialised_ports_);
    call.set_rest(rest);
    for (const Batch batch : batches) {
      pb::TowerRun& run = *call.add_runs();
      for (const Row& row : batch) signature_->CopyInputs(*requests[row.request], *run.add_requests());
      run.set_slots(batch.back().slots);
      const double stretch = 1 + (4.0 * static_cast<double>(batch.size() * run.slots()) / kMaxRequestIds);
      run.set_cpu_seconds(std::clamp(patience * stretch, least, kLongestRun));
    }
    const std::vector<pb::TowerResult> results = session_->Run(std::move(call), least);
    for (size_t i = 0; const Batch batch : std::exchange(batches, {})) {
      const pb::TowerResult& result = results[i++];
      absl::Status status =
          CheckResult(result, std::max(batch.size(), signature_->fixed_batch()), row_shape_, ports_.output());
      if (status.ok() && !AllFinite(result.values())) {
        status =
            WithFault(absl::InvalidArgumentError("the tower gave a NaN or infinite vector for this request"),
                      TowerFault::kNotFinite);
      }
      for (size_t row = 0; row < batch.size(); ++row) {
        const size_t request = batch[row].request;
        outcomes[request] = status;
        if (!seconds.empty() && (status.ok() || batch.size() == 1))
          seconds[request] += result.cpu_seconds() / static_cast<double>(batch.size());
        if (status.ok()) {
          std::ranges::copy(std::span(result.values()).subspan(row * width, width),
                            &vectors[request * width]);
        } else if (batch.size() > 1) {
          batches.push_back(batch.subspan(row, 1));  // the error does not say whose fault it was
        }
      }
    }
  }
  return outcomes;
}

std::vector<absl::Status> Tower::Embed(Requests requests, std::span<float> vectors, std::span<double> seconds,
                                       double rest) const {
  return Embed(requests, 0, kPatience, vectors, seconds, rest);
}

absl::Status Tower::EmbedAll(Requests requests, std::span<float> vectors) const {
  constexpr int kFurtherTries = 3;
  std::vector<absl::Status> outcomes = Embed(requests, vectors);
  for (size_t i = 0; i < requests.size(); ++i) {
    for (int tries = 0; !outcomes[i].ok() && tries < kFurtherTries; ++tries)
      outcomes[i] = Embed(requests.subspan(i, 1), vectors.subspan(i * vectors_ * dim_))[0];
    RETURN_IF_ERROR(outcomes[i]);
  }
  return absl::OkStatus();
}

absl::StatusOr<std::vector<float>> Tower::EmbedAlone(const v1::CandidatesRequest& request,
                                                     size_t padding) const {
  std::vector<float> vectors(vectors_ * dim_);
  const v1::CandidatesRequest* const one = &request;
  RETURN_IF_ERROR(Embed({&one, 1}, fixed_history() == 0 ? padding : 0, kLongestRun, vectors)[0]);
  return vectors;
}

absl::StatusOr<bool> Tower::Gives(pb::TowerAnswer known, double tolerance) const {
  // Manifests of 0.3 and before give a float64 input `floats`, and its answer is for just those values.
  for (auto& [name, feature] : *known.mutable_request()->mutable_features()) {
    if (feature.doubles().empty())
      feature.mutable_doubles()->Add(feature.floats().begin(), feature.floats().end());
  }
  if (!ValidateRequest(known.request()).ok()) return false;
  const absl::StatusOr<std::vector<float>> vector = EmbedAlone(known.request());
  if (!vector.ok() && !absl::IsInvalidArgument(vector.status())) return vector.status();
  return vector.ok() && RelativeDistance(known.user_vector(), *vector) <= tolerance;
}

}  // namespace genpin
