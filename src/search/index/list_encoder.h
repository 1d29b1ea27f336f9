// Turns a cluster's float32 rows into lists of codes, with the statistics that planning needs.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <vector>

#include "search/index/codes.h"
#include "search/index/formats.h"
#include "search/index/geometry.h"

namespace genpin {

inline float InverseLength(float length) { return 1 / std::max(length, kLeastLength); }

struct EncodedList {
  ListHeader header;  // but for first_block
  std::array<float, kTraits> traits{};
  // As in ShardFile, padded to whole blocks.
  std::vector<int8_t> centroid;
  std::vector<uint8_t> heads;
  std::vector<uint8_t> codes;
  std::vector<uint8_t> nibbles;

  std::vector<uint32_t> members;  // rows of the cluster, longest first
  std::vector<float> lengths;
  Eigen::RowVectorXf shape;  // one member's residual over the spreads, as a sample for the covariance
};

class ListEncoder {
 public:
  explicit ListEncoder(const Geometry& geometry);

  // Usually gives one list. Near copies, and rows far from the rest or of another length, get lists
  // of their own, so that one spread describes each list fairly. Thread-safe.
  std::vector<EncodedList> Encode(Matrix rows) const;

 private:
  // The root mean square score of each residual, under queries that vary as the items do.
  Eigen::VectorXf Reaches(const Matrix& residuals) const;
  void EncodeInBands(const Matrix& directions, const Eigen::VectorXf& lengths,
                     std::span<const uint32_t> members, std::vector<EncodedList>& lists) const;
  void EncodeOne(const Matrix& directions, EncodedList& list) const;

  const Geometry& geometry_;
  Matrix query_metric_;
};

}  // namespace genpin
