#include "commands/publish/tower_checks/tower_feeding.h"

#include <algorithm>
#include <atomic>
#include <cmath>
#include <set>

#include "absl/strings/str_format.h"
#include "base/parallel_try.h"
#include "base/status.h"
#include "commands/publish/tower_checks/unseen_requests.h"
#include "io/json/read.h"
#include "tower/ports.h"
#include "tower/process/session.h"

namespace genpin {
namespace {

using Request = v1::CandidatesRequest;
using Sample = std::span<const Request>;

constexpr size_t kProbes = 256;
// A share of a vector's length.
constexpr double kNoise = 1e-3;
// How much better another way must do before it counts as the intended one.
constexpr double kClearly = 3;

// Another way of feeding the same graph.
struct Alternative {
  std::unique_ptr<Tower> tower;
  std::string advice;
  bool denied = false;  // the operator said that this is not the way
};

// The first differs only in the side of the padding.
absl::StatusOr<std::vector<Alternative>> Alternatives(const Tower& tower) {
  const pb::TowerPorts& own = tower.ports();
  const bool left = own.padding() == pb::TowerPorts::LEFT;
  std::vector<std::pair<pb::TowerPorts, std::string>> ways = {
      {own, absl::StrFormat("it seems made for padding on the %1$s; give --padding %1$s",
                            left ? "right" : "left")}};
  ways[0].first.set_padding(left ? pb::TowerPorts::RIGHT : pb::TowerPorts::LEFT);
  if (own.mask_input().empty() != own.padding_mask_input().empty()) {
    const std::string mask = own.mask_input() + own.padding_mask_input();
    const bool marks_padding = own.mask_input().empty();
    for (pb::TowerPorts ports : {own, ways[0].first}) {
      ports.set_mask_input(own.padding_mask_input());
      ports.set_padding_mask_input(own.mask_input());
      ways.emplace_back(
          ports, absl::StrFormat("its mask seems to mark the %s; give --%smask-input %s%s",
                                 marks_padding ? "views" : "padding", marks_padding ? "" : "padding-", mask,
                                 ports.padding() == own.padding() ? ""
                                 : left                           ? " --padding right"
                                                                  : " --padding left"));
    }
  }
  std::vector<Alternative> alternatives;
  for (const auto& [ports, advice] : ways) {
    ASSIGN_OR_RETURN(std::unique_ptr<Tower> other, Tower::Create(tower.session(), ports));
    alternatives.push_back({std::move(other), advice,
                            own.padding() != pb::TowerPorts::UNSTATED && ports.padding() != own.padding()});
  }
  return alternatives;
}

// The furthest that padding moves a vector, as a share of its length. Infinite if the tower fails on it.
double EffectOfPadding(const Tower& tower, Sample sample) {
  // A length that the tower is known to take.
  const size_t longest = std::ranges::max_element(sample, {}, &Request::item_ids_size)->item_ids_size();
  // The tower need not take these. A new user has a check of its own.
  std::vector<Request> made_up = {tower.Shorten(sample[0], 0)};
  // A tower may read only its last slots, or treat long histories otherwise, and the sample has few of those.
  for (int views = 64; tower.ports().batches() && views <= kMaxRequestIds; views += views / 2)
    made_up.push_back(Joined(tower, sample.first(std::min(kProbes, sample.size())), views));
  std::vector<double> effects(std::min(kProbes, sample.size()) + made_up.size());
  ParallelFor(effects.size(), [&](size_t i) {
    const Request& request = i < made_up.size() ? made_up[i] : sample[i - made_up.size()];
    const absl::StatusOr<std::vector<float>> plain = tower.EmbedAlone(request);
    if (!plain.ok()) {
      if (i >= made_up.size()) effects[i] = INFINITY;
      return;
    }
    for (const size_t padding : {1, 16, 128}) {
      const absl::StatusOr<std::vector<float>> padded = tower.EmbedAlone(request, padding);
      if (padded.ok()) {
        effects[i] = std::max(effects[i], RelativeDistance(*plain, *padded));
      } else if (request.item_ids_size() + padding <= longest) {
        effects[i] = INFINITY;
      }
    }
  });
  return std::ranges::max(effects);
}

// How far, on average, the vector of a history that leaves room for padding moves.
struct Sensitivity {
  double to_newest_view = 0;
  double to_padding_id = 0;
};

absl::StatusOr<std::unique_ptr<Tower>> PaddedWith(const Tower& tower, int64_t id) {
  pb::TowerPorts ports = tower.ports();
  ports.set_padding_id(id);
  return Tower::Create(tower.session(), ports);
}

// Of histories of at most so many `views`. None at all if the tower fails.
Sensitivity SensitivityOf(const Tower& tower, Sample sample, size_t views) {
  std::vector<Request> probes;
  for (const Request& request : sample) {
    if (!request.item_ids().empty() && probes.size() < kProbes / 4)
      probes.push_back(tower.Shorten(request, views));
  }
  if (probes.empty()) return {};
  const absl::StatusOr<std::unique_ptr<Tower>> repadded = PaddedWith(tower, *probes[0].item_ids().rbegin());
  std::atomic<double> to_view = 0;
  std::atomic<double> to_padding = 0;
  const absl::Status ran = ParallelTry(probes.size(), [&](size_t i) {
    RETURN_IF_ERROR(repadded.status());
    Request changed = probes[i];
    *changed.mutable_item_ids()->rbegin() = probes[(i + 1) % probes.size()].item_ids(0);
    ASSIGN_OR_RETURN(const std::vector<float> plain, tower.EmbedAlone(probes[i]));
    ASSIGN_OR_RETURN(const std::vector<float> other_view, tower.EmbedAlone(changed));
    ASSIGN_OR_RETURN(const std::vector<float> other_padding, (*repadded)->EmbedAlone(probes[i]));
    to_view += std::min(RelativeDistance(plain, other_view), 1.0);
    to_padding += std::min(RelativeDistance(plain, other_padding), 1.0);
    return absl::OkStatus();
  });
  const auto count = static_cast<double>(probes.size());
  return ran.ok() ? Sensitivity{to_view / count, to_padding / count} : Sensitivity{};
}

Sensitivity SensitivityOf(const Tower& tower, Sample sample) {
  const size_t slots = tower.fixed_history();
  return SensitivityOf(tower, sample, slots > 0 ? std::max<size_t>(slots / 2, 1) : 16);
}

bool OnlyFirstReadsPadding(const Sensitivity& first, const Sensitivity& second) {
  return first.to_padding_id > kNoise && second.to_padding_id <= kNoise / kClearly;
}

// Empty if `other` is not clearly the better way.
std::string WhyBetter(const Sensitivity& own, const Sensitivity& other, bool denied) {
  if (other.to_newest_view <= kNoise) return "";
  if (own.to_newest_view <= kNoise / kClearly) return "it ignores the newest view of a short history";
  if (denied) return "";
  if (other.to_newest_view > kClearly * own.to_newest_view)
    return "it barely heeds the newest view of a short history";
  if (OnlyFirstReadsPadding(own, other)) return "it reads padding as if it were a view";
  return "";
}

absl::StatusOr<pb::TrainerVectors> ReadTrainerVectors(const Tower& tower, const Path& path) {
  pb::TrainerVectors trainer;
  if (!std::filesystem::exists(path)) return trainer;
  ASSIGN_OR_RETURN(const std::string json, ReadFile(path));
  RETURN_IF_ERROR(Annotate(ReadJson(json, UnknownFields::kRefuse, trainer), path.string()));
  for (const pb::TowerAnswer& answer : trainer.answers()) {
    RETURN_IF_ERROR(Annotate(ValidateRequest(answer.request()), path.string()));
    RETURN_IF_ERROR(Annotate(tower.Accepts(answer.request()), path.string()));
  }
  return trainer;
}

// Narrow weights move a vector by several percent, and a trainer's mixed precision by one or two. One step of
// training has moved it by 3.5% or more.
double TrainerTolerance(const Tower& tower) {
  const bool wide = std::ranges::all_of(tower.session()->weights(), [](const pb::TowerWeights& weights) {
    return weights.type() == ONNX_TENSOR_ELEMENT_DATA_TYPE_FLOAT ||
           weights.type() == ONNX_TENSOR_ELEMENT_DATA_TYPE_DOUBLE;
  });
  return wide ? 0.03 : 0.1;
}

// The greatest, and infinite if the tower fails.
double DistanceFrom(const pb::TrainerVectors& trainer, const Tower& tower) {
  std::vector<double> distances(trainer.answers_size() + 1);
  ParallelFor(trainer.answers_size(), [&](size_t i) {
    const pb::TowerAnswer& answer = trainer.answers(static_cast<int>(i));
    const absl::StatusOr<std::vector<float>> vector = tower.EmbedAlone(answer.request());
    const double distance = vector.ok() ? RelativeDistance(answer.user_vector(), *vector) : INFINITY;
    distances[i] = std::isnan(distance) ? INFINITY : distance;
  });
  return std::ranges::max(distances);
}

// The inputs item_ids and weights are the standard export, which is defined as padded on the right with 0.
bool IsStandard(const pb::TowerPorts& ports) {
  const pb::TowerPorts standard = StandardPorts();
  return ports.ids_input() == standard.ids_input() && ports.weights_input() == standard.weights_input();
}

// Whether a history gets another vector from `repadded`, which is padded otherwise. Histories are also
// tried short, since those of the sample may all fill the tower's length. One of free length is padded only
// if it is empty.
bool Differ(const Tower& tower, const Tower& repadded, Sample sample) {
  const size_t slots = tower.fixed_history();
  const std::set<size_t> lengths =
      slots == 0 ? std::set<size_t>{0} : std::set<size_t>{0, 1, slots / 2, slots - 1};
  return !ParallelTry(std::min(kProbes, sample.size()), [&](size_t i) {
            for (const size_t views : lengths) {
              const Request request = tower.Shorten(sample[i], views);
              const absl::StatusOr<std::vector<float>> own = tower.EmbedAlone(request);
              const absl::StatusOr<std::vector<float>> other = repadded.EmbedAlone(request);
              if (other.ok() && (!own.ok() || !SameUserVector(*own, *other)))
                return absl::FailedPreconditionError("");
            }
            return absl::OkStatus();
          }).ok();
}

// Whether a history of nothing but padding adds next to nothing, where the `rival` padding adds much.
bool OnlyOwnPaddingIsBlank(const Tower& tower, const Tower& rival, const Request& any) {
  const Request empty = tower.Shorten(any, 0);
  const absl::StatusOr<std::vector<float>> own = tower.EmbedAlone(empty);
  const absl::StatusOr<std::vector<float>> other = rival.EmbedAlone(empty);
  return own.ok() && other.ok() && RelativeDistance(*own, *other) > 1 / kNoise;
}

// Whether each other id that is tried as padding gives the same, or is clearly further from the trainer's
// vectors. No probe can tell: a row of zeros for unknown ids looks just like padding that is passed over.
// So a blank id 0 counts only as bearing out the standard input's name, and only if unknown ids are not
// blank.
absl::StatusOr<bool> PaddingIdIsKnown(const Tower& tower, const pb::TrainerVectors& trainer, Sample sample) {
  constexpr size_t kRivals = 8;
  std::set<int64_t> rivals = {-1};
  int64_t largest = 0;
  for (const Request& request : sample) {
    for (const int64_t id : request.item_ids()) {
      largest = std::max(largest, id);
      if (rivals.size() < kRivals && id != 0) rivals.insert(id);
    }
  }
  if (largest < INT32_MAX) rivals.insert(largest + 1);
  const double distance = DistanceFrom(trainer, tower);
  bool known = true;
  bool alone_blank = tower.ports().ids_input() == StandardPorts().ids_input();
  for (const int64_t id : rivals) {
    ASSIGN_OR_RETURN(const std::unique_ptr<Tower> rival, PaddedWith(tower, id));
    known = known && (DistanceFrom(trainer, *rival) > kClearly * (distance + kNoise) ||
                      !Differ(tower, *rival, sample));
    alone_blank = alone_blank && OnlyOwnPaddingIsBlank(tower, *rival, sample[0]);
  }
  return known || alone_blank;
}

absl::Status Refuse(std::string_view fault, std::string_view advice) {
  return absl::FailedPreconditionError(absl::StrCat(fault, "; ", advice));
}

}  // namespace

absl::Status CheckFeeding(const Tower& tower, const Path& graph, Sample sample) {
  const Path trainer_file = Path(graph).replace_extension(".vectors.json");
  ASSIGN_OR_RETURN(const pb::TrainerVectors trainer, ReadTrainerVectors(tower, trainer_file));
  ASSIGN_OR_RETURN(const std::vector<Alternative> alternatives, Alternatives(tower));
  const double distance = DistanceFrom(trainer, tower);
  const std::string differs =
      absl::StrFormat("its vectors differ from the trainer's in %s, by up to %.0f%% of their length",
                      trainer_file.string(), 100 * distance);
  const double effect = EffectOfPadding(tower, sample);
  // Gateways pad no other tower, but for an empty history. Padding it still shows what its mask means.
  const bool ignores_padding = effect <= kNoise || !tower.CanBatch();
  const double tolerance = TrainerTolerance(tower);
  constexpr std::string_view kSeesPadding =
      "its output depends on padding, which gateways add to fill a batch";
  const Sensitivity own = SensitivityOf(tower, sample);

  for (const Alternative& other : alternatives) {
    const double other_distance = DistanceFrom(trainer, *other.tower);
    if (other_distance > tolerance || other_distance > kClearly * (distance + kNoise)) continue;
    const double other_effect = EffectOfPadding(*other.tower, sample);
    if (other_effect > kNoise && tower.CanBatch()) continue;
    if (distance > kClearly * (other_distance + kNoise)) return Refuse(differs, other.advice);
    const Sensitivity sensitivity = SensitivityOf(*other.tower, sample);
    if (!ignores_padding && sensitivity.to_newest_view > kNoise) return Refuse(kSeesPadding, other.advice);
    const bool other_mask = other.tower->ports().mask_input() != tower.ports().mask_input();
    if (other_mask && effect > kClearly * (other_effect + kNoise) && sensitivity.to_newest_view > kNoise)
      return Refuse("it reads what its mask marks as padding", other.advice);
    if (const std::string why = WhyBetter(own, sensitivity, other.denied); !why.empty()) {
      return Refuse(why, absl::StrCat(other.advice,
                                      ". If it was trained as it is fed now, export the trainer's own "
                                      "vectors, or for a side of padding, state that side"));
    }
  }
  if (!ignores_padding) {
    return Refuse(kSeesPadding,
                  "ignore padding slots in every mean, attention and last-item look-up, or export it with a "
                  "fixed history length");
  }
  if (distance > tolerance) {
    return Refuse(differs,
                  "export both from one checkpoint, and check --padding-id and which input takes what");
  }
  if (IsStandard(tower.ports())) return absl::OkStatus();
  // Such a tower has just been seen to give what it gives with no padding at all.
  if (tower.fixed_history() == 0 && effect <= kNoise) return absl::OkStatus();
  if (!tower.ports().has_padding_id()) {
    ASSIGN_OR_RETURN(const bool known, PaddingIdIsKnown(tower, trainer, sample));
    if (!known) {
      return Refuse(
          "its output depends on the id that pads a history, and nothing shows that training used 0",
          "give --padding-id, or export the trainer's own vectors for an empty history and some short ones");
    }
  }
  if (tower.ports().padding() != pb::TowerPorts::UNSTATED) return absl::OkStatus();
  const Tower& mirrored = *alternatives.front().tower;
  const bool trainer_agrees = DistanceFrom(trainer, mirrored) > kClearly * (distance + kNoise);
  if (trainer_agrees || !Differ(tower, mirrored, sample)) return absl::OkStatus();
  // No tower was trained in a way in which it sees no view, as one is that reads the first `length` slots.
  if (own.to_newest_view > kNoise && SensitivityOf(mirrored, sample).to_newest_view == 0 &&
      SensitivityOf(mirrored, sample, 1).to_newest_view == 0)
    return absl::OkStatus();
  return Refuse("its output depends on which side is padded, and nothing shows which side training padded",
                "give --padding left or --padding right, or export the trainer's own vectors for an empty "
                "history and some short ones");
}

}  // namespace genpin
