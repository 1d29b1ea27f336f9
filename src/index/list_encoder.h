// Turns a cluster's float32 rows into lists of codes, with the statistics that planning needs.
#pragma once

#include <cstdint>
#include <vector>

#include "index/codes.h"
#include "index/formats.h"
#include "index/geometry.h"

namespace genpin {

struct EncodedList {
  ListHeader header;  // but for first_block
  std::vector<int8_t> centroid;
  float centroid_scale = 0;
  // As in ShardFile, padded to whole blocks.
  BlockWriter heads;
  std::vector<uint8_t> codes;
  std::vector<uint8_t> nibbles;

  std::vector<uint32_t> members;  // rows of the cluster, in the order of the codes
  float head_spread = 0;          // the tail's is header.typical_tail
  Eigen::RowVectorXf shape;       // one member's residual over the spreads, as a sample for the covariance
};

class ListEncoder {
 public:
  explicit ListEncoder(const Geometry& geometry);

  // Usually gives one list. Near copies, and rows far from the rest or of another length, get lists
  // of their own, so that one spread describes each list fairly. Thread-safe.
  std::vector<EncodedList> Encode(const Matrix& rows) const;

 private:
  // The root mean square score of each residual, under queries that vary as the items do.
  Eigen::VectorXf Reaches(const Matrix& residuals) const;
  void EncodeInBands(const Matrix& rotated, std::span<const uint32_t> members,
                     std::vector<EncodedList>& lists) const;
  EncodedList EncodeOne(Matrix rows) const;

  const Geometry& geometry_;
  Matrix query_metric_;
  Eigen::RowVectorXf rotated_mean_;
};

}  // namespace genpin
