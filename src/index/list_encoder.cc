#include "index/list_encoder.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace genpin {
namespace {

// A row that reaches this many times further than the median row goes into another list.
const float kOutlier = getenv("OUT") ? atof(getenv("OUT")) : 2;

std::span<const float> RowOf(const Matrix& matrix, Eigen::Index row) {
  return {matrix.row(row).data(), static_cast<size_t>(matrix.cols())};
}

// The widest members fill the tail of a list's scores, so they weigh more than in a plain mean.
float UpperMean(const Eigen::VectorXf& values) {
  return static_cast<float>(std::pow(values.cast<double>().array().cube().square().mean(), 1.0 / 6));
}

}  // namespace

ListEncoder::ListEncoder(const Geometry& geometry)
    : geometry_(geometry), query_metric_(geometry.rotation.transpose() * geometry.Metric(2)) {}

Eigen::VectorXf ListEncoder::Reaches(const Matrix& residuals) const {
  return Product(residuals, query_metric_).rowwise().norm();
}

std::vector<EncodedList> ListEncoder::Encode(const Matrix& rows) const {
  const Matrix rotated = Product(rows.rowwise() - geometry_.mean, geometry_.rotation);
  const Eigen::VectorXf lengths = rows.rowwise().norm();
  const Eigen::VectorXf reaches = Reaches(rotated.rowwise() - rotated.colwise().mean());
  std::vector<uint32_t> order(rows.rows());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::less(), [&](uint32_t row) { return reaches[row]; });

  std::vector<EncodedList> lists;
  for (auto first = order.begin(); first != order.end();) {
    const float limit = kOutlier * reaches[first[(order.end() - first) / 2]];
    const auto last =
        std::partition_point(first, order.end(), [&](uint32_t row) { return reaches[row] <= limit; });
    lists.push_back(EncodeOne(rotated, lengths, {first, last}));
    first = last;
  }
  return lists;
}

EncodedList ListEncoder::EncodeOne(const Matrix& rotated, const Eigen::VectorXf& lengths,
                                   std::vector<uint32_t> members) const {
  const Eigen::Index dim = rotated.cols();
  const size_t width = CodeWidth(dim);
  const Eigen::Index head = geometry_.head_width;
  // Long items are the likeliest hits, so sorting by length gathers hits into few blocks.
  std::ranges::stable_sort(members, std::greater(), [&](uint32_t row) { return lengths[row]; });
  Matrix residuals = rotated(members, Eigen::placeholders::all);

  EncodedList list{
      .centroid = std::vector<int8_t>(width), .heads = BlockWriter(head), .tails = BlockWriter(width - head)};
  list.header.size = members.size();
  list.header.longest = residuals.rowwise().norm().maxCoeff();
  list.header.centroid_scale = Quantize(RowOf(residuals.colwise().mean(), 0), list.centroid.data()).scale;
  using Codes = Eigen::Map<const Eigen::RowVectorX<int8_t>>;
  residuals.rowwise() -= Codes(list.centroid.data(), dim).cast<float>() * list.header.centroid_scale;

  std::vector<int8_t> codes(width);
  const Eigen::Index head_dim = std::min(dim, head);
  for (Eigen::Index i = 0; i < residuals.rows(); ++i) {
    const float head_scale = Quantize(RowOf(residuals, i).first(head_dim), codes.data()).scale;
    const float tail_scale = Quantize(RowOf(residuals, i).subspan(head_dim), codes.data() + head).scale;
    list.heads.Add(codes.data(), head_scale);
    list.tails.Add(codes.data() + head, tail_scale);
    list.header.max_scale = std::max({list.header.max_scale, head_scale, tail_scale});
    list.shortest.resize(i / kBlockSize + 1);
    list.shortest.back() = lengths[members[i]];
  }

  list.spread = UpperMean(Reaches(residuals));
  list.header.tail_length = UpperMean(residuals.rightCols(dim - head_dim).rowwise().norm());
  list.shape = residuals.row(residuals.rows() / 2) / std::max(list.spread, 1e-30F);
  list.members = std::move(members);
  return list;
}

}  // namespace genpin
