#include "truth.h"

#include <numeric>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"

namespace genpin::planted {
namespace {

std::vector<int64_t> Ranked(const Eigen::VectorXd& scores) {
  std::vector<int64_t> ids(scores.size());
  std::iota(ids.begin(), ids.end(), 0);
  std::ranges::stable_sort(ids, std::greater(), [&](int64_t id) { return scores[id]; });
  return ids;
}

}  // namespace

Truth::Truth(const Catalog& catalog, const Case& kind, const Matrix& vectors)
    : catalog_(catalog), kind_(kind) {
  const Eigen::MatrixXd all = catalog.items.cast<double>() * vectors.cast<double>().transpose();
  scores_ = all.rowwise().maxCoeff();
  tie_ = 2e-7 * scores_.maxCoeff();
  ranking_ = Ranked(scores_);
  for (Eigen::Index i = 0; kind.min_per_vector > 0 && i < all.cols(); ++i)
    own_rankings_.push_back(Ranked(all.col(i)));
}

bool Truth::InCatalog(int64_t id) const {
  return !(kind_.takedowns && IsTakenDown(id)) &&
         std::ranges::all_of(kind_.filter, [&](const Condition& condition) {
           const Value value = catalog_.values[id][condition.attribute];
           return value <= condition.max && !std::ranges::binary_search(condition.none_of, value);
         });
}

std::vector<int64_t> Truth::Best(absl::FunctionRef<bool(int64_t)> open) const {
  absl::flat_hash_set<int64_t> best(kind_.count);
  for (const std::vector<int64_t>& own : own_rankings_) {
    for (uint32_t taken = 0; const int64_t id : own) {
      if (!InCatalog(id) || !open(id)) continue;
      best.insert(id);
      if (++taken == kind_.min_per_vector) break;
    }
  }
  absl::flat_hash_map<Value, uint32_t> counts;
  for (const int64_t id : ranking_) {
    if (best.size() == kind_.count) break;
    if (!InCatalog(id) || !open(id)) continue;
    if (!kind_.cap || ++counts[catalog_.values[id][kind_.cap->attribute]] <= kind_.cap->most) best.insert(id);
  }
  return {best.begin(), best.end()};
}

Truth::Verdict Truth::Judge(std::span<const int64_t> answer, absl::FunctionRef<bool(int64_t)> open) const {
  const std::vector<int64_t> best = Best(open);
  const absl::flat_hash_set<int64_t> given(answer.begin(), answer.end());
  Verdict verdict{.lawful = answer.size() == best.size() && given.size() == best.size()};
  absl::flat_hash_map<Value, uint32_t> counts;
  for (const int64_t id : answer) {
    verdict.lawful &= InCatalog(id) && open(id);
    if (kind_.cap) verdict.lawful &= ++counts[catalog_.values[id][kind_.cap->attribute]] <= kind_.cap->most;
  }
  absl::flat_hash_set<int64_t> stand_ins = given;
  for (const int64_t id : best) stand_ins.erase(id);
  for (const int64_t id : best) {
    if (given.contains(id)) continue;
    const auto tied = std::ranges::find_if(
        stand_ins, [&](int64_t other) { return std::abs(scores_[id] - scores_[other]) <= tie_; });
    if (tied == stand_ins.end()) {
      ++verdict.lacking;
    } else {
      stand_ins.erase(tied);
    }
  }
  return verdict;
}

}  // namespace genpin::planted
