#include "commands/publish/pairing/tower_identity.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <vector>

#include "absl/strings/str_join.h"
#include "base/sha256.h"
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

}  // namespace

std::vector<pb::TowerWeights> WeightsOf(const Tower& tower) {
  return {tower.session()->weights().begin(), tower.session()->weights().end()};
}

uint64_t BlankBytesOf(Weights weights) {
  uint64_t blank = 0;
  for (const pb::TowerWeights& one : weights) blank += one.indices() ? 0 : one.blank_bytes();
  return blank;
}

bool HaveLikeRows(const pb::TowerWeights& a, const pb::TowerWeights& b) {
  return a.type() == b.type() && a.shape_size() == b.shape_size() &&
         std::ranges::equal(a.shape() | std::views::drop(1), b.shape() | std::views::drop(1));
}

bool HaveOneForm(Weights a, Weights b) { return std::ranges::is_permutation(a, b, HaveLikeRows); }

bool IsRetrained(Weights before, Weights after) {
  const std::vector<pb::TowerWeights> gone = OnlyIn(before, after);
  return std::ranges::find_first_of(gone, OnlyIn(after, before), HaveLikeRows) != gone.end();
}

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

bool MovedEveryRow(Weights before, Weights after, uint64_t items) {
  constexpr size_t kSpareRows = 2;
  bool found = false;
  for (const pb::TowerWeights& table : after) {
    if (table.row_sketch().empty() || static_cast<double>(table.shape(0)) < 0.9 * static_cast<double>(items))
      continue;
    for (const pb::TowerWeights& earlier : before) {
      if (earlier.row_sketch().empty() || !HaveLikeRows(table, earlier)) continue;
      std::vector<uint32_t> kept;
      std::ranges::set_intersection(table.row_sketch(), earlier.row_sketch(), std::back_inserter(kept));
      if (kept.size() > kSpareRows) return false;
      found = true;
    }
  }
  return found;
}

std::string WeightsDigest(Weights weights) { return Sha256Of(absl::StrJoin(Digests(weights), " ")); }

}  // namespace genpin
