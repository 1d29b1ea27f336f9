// The right answers by brute force in float64. It shares no logic with the search.
#pragma once

#include "absl/functional/function_ref.h"
#include "cases.h"

namespace genpin::planted {

// Of one request. Its arguments outlive it.
class Truth {
 public:
  Truth(const Catalog& catalog, const Case& kind, const Matrix& vectors);

  struct Verdict {
    int lacking = 0;
    bool lawful = true;  // it has the right length, and breaks no filter, cap or exclusion
  };
  // An item is `open` if it is on a covered shard and not excluded.
  Verdict Judge(std::span<const int64_t> answer, absl::FunctionRef<bool(int64_t)> open) const;

 private:
  bool InCatalog(int64_t id) const;
  std::vector<int64_t> Best(absl::FunctionRef<bool(int64_t)> open) const;

  const Catalog& catalog_;
  const Case& kind_;
  Eigen::VectorXd scores_;
  double tie_;  // scores that lie closer than this may swap
  std::vector<int64_t> ranking_;
  std::vector<std::vector<int64_t>> own_rankings_;
};

}  // namespace genpin::planted
