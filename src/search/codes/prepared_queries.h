// What the kernels need of some queries of length 1.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "absl/functional/function_ref.h"
#include "search/codes/code_kernels.h"
#include "search/codes/sieve.h"

namespace genpin {

// Sets a query's picks, and its bars for the plan's looks, from its coordinates after the rotation.
void CodeQuery(std::span<const double> coordinates, const LookPlan& plan, double miss_chance,
               CodedQuery& coded);

class PreparedQueries {
 public:
  PreparedQueries() = default;
  // Each query's looks lose an item with at most its share of the plan's chance.
  PreparedQueries(MatrixView units, const Rotation& rotation, const LookPlan& plan,
                  absl::FunctionRef<double(size_t query)> share_of);

  // What one takes.
  static size_t Bytes(size_t dim);

  struct Query {
    const CodedQuery* coded;
    const int8_t* bytes;   // [ByteWidth(dim)]
    float inverse_length;  // after the map
    float inverse_scale;   // of the bytes
    Rounding rounding;
    const int8_t* rotated_bytes;  // [ByteWidth(axes)]
    SieveTerms sieve;
  };
  const Query& operator[](size_t i) const { return queries_[i]; }

 private:
  std::vector<Query> queries_;
  std::unique_ptr<CodedQuery[]> coded_;
  hwy::AlignedVector<int8_t> bytes_;
  hwy::AlignedVector<int8_t> rotated_bytes_;
};

}  // namespace genpin
