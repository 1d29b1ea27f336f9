#include "roles/gateway/trial/live_trial.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <utility>

#include "absl/log/log.h"
#include "base/pause.h"
#include "base/status.h"
#include "base/threads.h"
#include "roles/gateway/generation.h"
#include "roles/gateway/request/model_choice.h"
#include "roles/gateway/request/request_vectors.h"
#include "roles/gateway/request/selections.h"
#include "rollout/record/lineup.h"
#include "tower/process/session.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;

constexpr Duration kWindow = 250ms;
// Nine times in ten, this many hold a kind of request that is 1% of the traffic.
constexpr size_t kEnough = 256;
// With too little traffic to fill the batches, and with towers so dear that the windows are long.
constexpr Duration kLongestInLull = 4s;
constexpr Duration kLongestTrial = 20s;
constexpr Duration kRollbackTrial = 1s;
// Of the gateway's cores. Windows grow longer to keep to it.
constexpr double kCpuShare = 0.1;

// Requests whose outcomes are kept, and whose answers are dropped. A request's tag is its place.
class MirroredCall final : public Call {
 public:
  explicit MirroredCall(std::vector<v1::CandidatesRequest> requests)
      : requests_(std::move(requests)), outcomes_(requests_.size()), open_(requests_.size()) {
    arrived = BootClock::now();
    for (v1::CandidatesRequest& request : requests_) {
      request.set_tag(pointers_.size());
      pointers_.push_back(&request);
    }
  }

  std::span<const v1::CandidatesRequest* const> requests() const override { return pointers_; }

  void Deliver(v1::ResponseBatch& outcomes, Instant /*write_by*/) override {
    const absl::MutexLock lock(mutex_);
    for (const v1::Refusal& refusal : outcomes.refusals())
      outcomes_[refusal.tag()] = {static_cast<absl::StatusCode>(refusal.code()), refusal.message()};
    open_ -= outcomes.responses_size() + outcomes.refusals_size();
  }

  std::vector<absl::Status> Await() {
    const absl::MutexLock lock(mutex_, absl::Condition(+[](size_t* open) { return *open == 0; }, &open_));
    return outcomes_;
  }

 private:
  std::vector<v1::CandidatesRequest> requests_;
  std::vector<const v1::CandidatesRequest*> pointers_;
  absl::Mutex mutex_;
  std::vector<absl::Status> outcomes_ ABSL_GUARDED_BY(mutex_);
  size_t open_;  // under the mutex too
};

// The serving tower's outcome and the staged one's, with the checks of the filter. It is all that a rollback
// asks, since the serving tower may be very slow, and the replicas saturated.
std::pair<TrialTally::Outcome, TrialTally::Outcome> InTowers(const Pin& serving, const Pin& staged,
                                                             const v1::CandidatesRequest& request) {
  const auto embed = [&](const Pin& pin) {
    const GatewayGeneration& generation = GatewayGeneration::Of(pin);
    RETURN_IF_ERROR(
        Selections(generation.searcher->schema(), generation.required_filters).Add(request).status());
    if (!UsesTower(request)) return absl::OkStatus();
    RETURN_IF_ERROR(CheckVectorCount(request, generation.tower->vectors()));
    return generation.tower->EmbedAlone(request).status();
  };
  const absl::Status after = embed(staged);
  return {{.tower = after.ok() ? after : embed(serving)}, {.tower = after}};
}

// Each takes from the memory that the other's runs are left, so the serving one may have had room for a
// request before the staged one came. If neither has room now, its history is shortened until one has.
void AddWhereOneHasRoom(const Pin& serving, const Pin& staged, const v1::CandidatesRequest& request,
                        Instant end, TrialTally& tally) {
  for (size_t views = request.item_ids_size(); views > 0 && BootClock::now() < end;) {
    views = views * 3 / 4;
    const auto embed = [&](const Pin& pin) {
      const Tower& tower = *GatewayGeneration::Of(pin).tower;
      return tower.EmbedAlone(tower.Shorten(request, views)).status();
    };
    const absl::Status after = embed(staged);
    if (!absl::IsResourceExhausted(after)) return;
    if (embed(serving).ok()) return tally.AddChosen({}, {.tower = after});
  }
}

// The least CPU time that a tower has taken for some requests, each alone and all in a batch. The least,
// because a cold cache, an interrupt or a stalled virtual machine only adds time.
class TowerTimer {
 public:
  TowerTimer(const Pin& pin, const std::vector<v1::CandidatesRequest>& requests)
      : tower_(*GatewayGeneration::Of(pin).tower),
        vectors_(requests.size() * tower_.vectors() * tower_.dim()),
        alone_ms_(requests.size(), HUGE_VAL) {
    for (const v1::CandidatesRequest& request : requests) requests_.push_back(&request);
  }

  void Time() {
    for (size_t i = 0; i < requests_.size(); ++i) Time(std::span(requests_).subspan(i, 1), alone_ms_[i]);
    Time(requests_, batched_ms_);
  }

  // Returns each request's outcome.
  std::vector<absl::Status> AddTo(pb::TrialReport::Tower& times) const {
    times.set_batched_ms(times.batched_ms() + batched_ms_);
    for (const double ms : alone_ms_) times.add_alone_ms(static_cast<float>(std::min(ms, batched_ms_)));
    return outcomes_;
  }

 private:
  void Time(Tower::Requests some, double& least_ms) {
    const double began = ThreadAndTowerCpuSeconds();
    outcomes_ = tower_.Embed(some, vectors_);
    least_ms = std::min(least_ms, 1e3 * (ThreadAndTowerCpuSeconds() - began));
  }

  const Tower& tower_;
  std::vector<const v1::CandidatesRequest*> requests_;
  std::vector<float> vectors_;
  std::vector<absl::Status> outcomes_;
  std::vector<double> alone_ms_;
  double batched_ms_ = HUGE_VAL;
};

}  // namespace

LiveTrial::LiveTrial(Node& node, std::function<void(const std::shared_ptr<Call>&)> submit)
    : node_(node), submit_(std::move(submit)), thread_([this](const std::stop_token& stop) { Run(stop); }) {}

void LiveTrial::Offer(const Call& call) {
  if (!sampling_.load(std::memory_order_relaxed)) return;
  const std::shared_ptr<const pb::Lineup> lineup = node_.lineup();
  const absl::MutexLock lock(mutex_);
  for (const v1::CandidatesRequest* request : call.requests()) {
    if (const auto model = ModelFor(*request, *lineup); model.ok() && *model == model_)
      sample_.Offer(*request);
  }
}

absl::StatusOr<Pin> LiveTrial::Pinned() const {
  const absl::MutexLock lock(mutex_);
  if (!pinned_) return absl::UnavailableError("no trial is under way");
  return *pinned_;
}

void LiveTrial::Run(const std::stop_token& stop) {
  for (std::map<ModelName, uint64_t> tried; Pause(stop, kWindow);) {
    std::vector<ModelName> models = OtherModels(*node_.lineup());
    models.emplace(models.begin());
    for (const ModelName& model : models) {
      if (!node_.PinFloor(model).ok()) lapsed_at_[model] = BootClock::now();
      uint64_t asked = 0;
      if (const std::optional<Pin> staged = node_.PinTrial(model)) asked = staged->generation->key.id;
      if (asked == 0 || asked == tried[model]) continue;
      LOG(INFO) << "trying generation " << asked << " on live requests";
      if (std::optional<pb::TrialReport> report = Try(model, asked, stop)) {
        tried[model] = asked;
        node_.ReportTrial(*std::move(report));
      }
      const absl::MutexLock lock(mutex_);
      sample_ = {};
    }
  }
}

std::optional<pb::TrialReport> LiveTrial::Try(const ModelName& model, uint64_t generation,
                                              const std::stop_token& stop) {
  {
    const absl::MutexLock lock(mutex_);
    model_ = model;
  }
  pb::TrialReport report;
  report.set_generation(generation);
  TrialTally tally;
  const Instant began = BootClock::now();
  const bool rollback = node_.staged_is_rollback(model);
  Instant end = began + (rollback ? kRollbackTrial : kLongestInLull);
  for (Duration window = kWindow; tally.told() < kEnough && BootClock::now() + window < end;) {
    const auto [requests, novel, places] = Sample(window, stop);
    const std::optional<Pin> staged = node_.PinTrial(model);
    const absl::StatusOr<Pin> serving = node_.PinWithoutLease(model);
    if (!serving.ok()) lapsed_at_[model] = BootClock::now();
    if (stop.stop_requested() || !serving.ok() || !staged || staged->generation->key.id != generation)
      return std::nullopt;
    // A rollback's model has served under this limit.
    if (!rollback) tally.SetSizes(serving->generation->bytes, staged->generation->bytes);
    if (rollback) {
      for (const v1::CandidatesRequest& request : requests) {
        const auto [before, after] = InTowers(*serving, *staged, request);
        tally.Add(before, after);
      }
    } else if (!requests.empty()) {
      const Duration took = Compare(*serving, *staged, requests, tally, report);
      window = std::max(kWindow, std::chrono::duration_cast<Duration>(took / (kCpuShare * CoreCount())));
    }
    for (const v1::CandidatesRequest& request : novel) {
      // A rollback is too urgent to be held for a rarity.
      if (rollback || BootClock::now() >= began + kLongestTrial) break;
      const auto [before, after] = InTowers(*serving, *staged, request);
      tally.AddChosen(before, after);
      if (absl::IsResourceExhausted(before.tower) && absl::IsResourceExhausted(after.tower))
        AddWhereOneHasRoom(*serving, *staged, request, began + kLongestTrial, tally);
    }
    // What was learnt of a tower that is lost says nothing of the one that replaces it.
    if (!staged->generation->Health().ok() || !serving->generation->Health().ok()) return std::nullopt;
    if (rollback) continue;
    // A hiccup is given time to pass, and clients that a lapse has sent away time to return.
    const bool lull = 2 * requests.size() <= places && !tally.fails_silently();
    end = lull ? std::max(began, lapsed_at_[model] + kClientsReturnWithin) + kLongestInLull
               : began + kLongestTrial;
  }
  tally.Report(report);
  return report;
}

TrialSample::Window LiveTrial::Sample(Duration window, const std::stop_token& stop) {
  sampling_ = true;
  Pause(stop, window);
  sampling_ = false;
  const absl::MutexLock lock(mutex_);
  TrialSample::Window taken = sample_.Take();
  for (v1::CandidatesRequest& request : taken.uniform) {
    request.clear_timeout_ms();
    request.clear_generation();
    request.clear_min_generation();
    request.clear_min_position();
    request.clear_explain_item_id();
  }
  return taken;
}

Duration LiveTrial::Compare(const Pin& serving, const Pin& staged, const Requests& requests,
                            TrialTally& tally, pb::TrialReport& report) {
  const double began = ThreadAndTowerCpuSeconds();
  TowerTimer serving_timer(serving, requests);
  TowerTimer staged_timer(staged, requests);
  for (TowerTimer* timer : {&serving_timer, &staged_timer, &serving_timer, &staged_timer}) timer->Time();
  const std::vector<absl::Status> before = serving_timer.AddTo(*report.mutable_serving());
  const std::vector<absl::Status> after = staged_timer.AddTo(*report.mutable_staged());
  // Each tower ran four times here, and runs once more on the path.
  const std::chrono::duration<double> took(1.25 * (ThreadAndTowerCpuSeconds() - began));

  const auto all_ok = [](const auto& outcomes) { return std::ranges::all_of(outcomes, &absl::Status::ok); };
  std::vector<absl::Status> staged_path = Mirror(staged, requests);
  // One worker may be too few for a slow tower to answer any of a batch in time.
  if (std::ranges::none_of(staged_path, &absl::Status::ok)) staged_path[0] = Mirror(staged, {requests[0]})[0];
  const std::vector<absl::Status> serving_path =
      all_ok(after) && all_ok(staged_path) ? staged_path : Mirror(serving, requests);
  for (size_t i = 0; i < requests.size(); ++i)
    tally.Add({before[i], serving_path[i]}, {after[i], staged_path[i]});
  return std::chrono::duration_cast<Duration>(took);
}

std::vector<absl::Status> LiveTrial::Mirror(const Pin& pin, Requests requests) {
  const auto set_pin = [this](std::optional<Pin> next) {
    const absl::MutexLock lock(mutex_);
    pinned_ = std::move(next);
  };
  set_pin(pin);
  const auto call = std::make_shared<MirroredCall>(std::move(requests));
  submit_(call);
  std::vector<absl::Status> outcomes = call->Await();
  set_pin(std::nullopt);
  return outcomes;
}

}  // namespace genpin
