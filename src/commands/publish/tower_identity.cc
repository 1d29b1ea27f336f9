#include "commands/publish/tower_identity.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <vector>

#include "absl/strings/str_join.h"
#include "base/sha256.h"
#include "search/tower/session.h"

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
  for (const pb::TowerWeights& one : weights) blank += one.blank_bytes();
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

std::string WeightsDigest(Weights weights) { return Sha256Of(absl::StrJoin(Digests(weights), " ")); }

}  // namespace genpin
