#include "commands/publish/identity/tower_identity.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <vector>

#include "tower/process/session.h"

namespace genpin {
namespace {

using Weights = std::span<const pb::TowerWeights>;

std::set<std::string> Digests(Weights weights) {
  std::set<std::string> digests;
  for (const pb::TowerWeights& one : weights) digests.insert(one.digest());
  return digests;
}

std::vector<pb::TowerWeights> OnlyIn(Weights one, Weights other) {
  const std::set<std::string> others = Digests(other);
  std::vector<pb::TowerWeights> own(one.begin(), one.end());
  std::erase_if(own, [&](const pb::TowerWeights& weights) { return others.contains(weights.digest()); });
  return own;
}

// Whether the two may be one tensor at two times. A table grows with the catalog.
bool HaveLikeRows(const pb::TowerWeights& a, const pb::TowerWeights& b) {
  return a.type() == b.type() && a.shape_size() == b.shape_size() &&
         std::ranges::equal(a.shape() | std::views::drop(1), b.shape() | std::views::drop(1));
}

// Whether a tensor of the one has other values in the other. One that was only added, dropped or recast
// does not count.
bool IsRetrained(Weights before, Weights after) {
  const std::vector<pb::TowerWeights> gone = OnlyIn(before, after);
  return std::ranges::find_first_of(gone, OnlyIn(after, before), HaveLikeRows) != gone.end();
}

// Whether they differ only as two quantisations of one checkpoint do: in no matrix, but in scales.
bool IsCalibratedAgain(Weights before, Weights after) {
  const auto is_matrix = [](const pb::TowerWeights& it) { return it.shape_size() > 1; };
  const bool quantised = std::ranges::any_of(after, [&](const pb::TowerWeights& it) {
    return it.type() == ONNX_TENSOR_ELEMENT_DATA_TYPE_INT8 ||
           it.type() == ONNX_TENSOR_ELEMENT_DATA_TYPE_UINT8;
  });
  // A quantised bias has a scale for each channel.
  const auto is_scale = [&](const pb::TowerWeights& it) {
    return quantised ? !is_matrix(it) : it.bytes() <= sizeof(double);
  };
  return IsRetrained(before, after) && std::ranges::any_of(after, is_matrix) &&
         std::ranges::all_of(OnlyIn(before, after), is_scale) &&
         std::ranges::all_of(OnlyIn(after, before), is_scale);
}

}  // namespace

std::vector<pb::TowerWeights> WeightsOf(const Tower& tower) {
  return {tower.session()->weights().begin(), tower.session()->weights().end()};
}

uint64_t BlankBytesOf(Weights weights) {
  uint64_t blank = 0;
  for (const pb::TowerWeights& one : weights) blank += one.indices() ? 0 : one.blank_bytes();
  return blank;
}

bool IsTrainedOn(Weights before, Weights after) {
  return IsRetrained(before, after) && std::ranges::is_permutation(before, after, HaveLikeRows);
}

pb::TowerTraits TraitsOf(const Tower& tower, const pb::Manifest& manifest) {
  pb::TowerTraits traits;
  *traits.mutable_weights() = tower.session()->weights();
  std::ranges::sort(*traits.mutable_weights(), {}, &pb::TowerWeights::digest);
  traits.set_inputs(tower.session()->inputs().size());
  traits.set_fixed_history(tower.fixed_history());
  *traits.mutable_answers() = manifest.tower_answers();
  // The known answers are of ordinary users. A repair may concern only the others.
  v1::CandidatesRequest odd = manifest.tower_answers(0).request();
  odd.set_weights(0, -0.7F);
  *odd.mutable_weights()->rbegin() = 3;
  *odd.mutable_item_ids()->rbegin() = INT32_MAX;
  for (const v1::CandidatesRequest& request : {odd, tower.Shorten(odd, 0)}) {
    const absl::StatusOr<std::vector<float>> vector = tower.EmbedAlone(request);
    if (!vector.ok()) continue;
    pb::TowerAnswer& answer = *traits.add_answers();
    *answer.mutable_request() = request;
    answer.mutable_user_vector()->Add(vector->begin(), vector->end());
  }
  return traits;
}

Likeness LikenessTo(const pb::TowerTraits& earlier, const Tower& tower) {
  if (earlier.answers().empty()) return Likeness::kUnknown;
  int same = 0;
  int other = 0;
  for (pb::TowerAnswer known : earlier.answers()) {
    // Any two towers may agree on a vector of zeros.
    const bool tells = std::ranges::count(known.user_vector(), 0) < known.user_vector_size();
    // Shorten fills in the features that the request lacks.
    *known.mutable_request() = tower.Shorten(known.request(), known.request().item_ids_size());
    tower.Gives(std::move(known)).value_or(false) ? same += tells : ++other;
  }
  const std::vector<pb::TowerWeights> before(earlier.weights().begin(), earlier.weights().end());
  const std::vector<pb::TowerWeights> after = WeightsOf(tower);
  const bool reads_the_same =
      earlier.inputs() == 0 || (earlier.inputs() == tower.session()->inputs().size() &&
                                earlier.fixed_history() == tower.fixed_history());
  if (IsCalibratedAgain(before, after))
    return reads_the_same ? Likeness::kCalibratedAgain : Likeness::kVariant;
  // Half of the ordinary answers are for features of 0, at which a further one does nothing.
  if (IsRetrained(before, after) || 2 * same <= other)
    return same > 0 ? Likeness::kTrainedInPart : Likeness::kOther;
  return reads_the_same && other == 0 ? Likeness::kSame : Likeness::kVariant;
}

}  // namespace genpin
