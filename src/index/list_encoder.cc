#include "index/list_encoder.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "index/kernels.h"

namespace genpin {
namespace {

// A row that reaches this many times further than the median row goes into another list.
constexpr float kOutlier = 2;

// A list's items share a scale, so their lengths may differ by at most this factor. That keeps
// each score's error far inside 0.005 x |user| x |item|, and a list's scores near a Gaussian.
constexpr float kLengthRatio = 1.8F;
constexpr float kLeastScale = 1e-30F;

std::span<const float> RowOf(const Matrix& matrix, Eigen::Index row) {
  return {matrix.row(row).data(), static_cast<size_t>(matrix.cols())};
}

// The widest members fill the tail of a list's scores, so they weigh more than in a plain mean.
float UpperMean(const Eigen::VectorXf& values) {
  return static_cast<float>(std::pow(values.cast<double>().array().cube().square().mean(), 1.0 / 6));
}

// Near copies are found or missed together, and one such miss could break the recall floor. So
// each group of them gets a list, whose centroid then tells their score. Returns the groups, and
// last the other rows.
std::vector<std::vector<uint32_t>> GroupCopies(const Matrix& residuals) {
  constexpr size_t kLeastGroup = 5;
  constexpr float kNear = 0.1F;  // of the mean squared residual
  const Matrix products = Product(residuals, residuals.transpose());
  const Eigen::ArrayXf squares = products.diagonal();
  const float near = kNear * squares.mean();
  std::vector<std::vector<uint32_t>> groups;
  std::vector<uint32_t> others(residuals.rows());
  std::iota(others.begin(), others.end(), 0);
  for (size_t i = 0; i < others.size();) {
    const auto apart = [&, row = others[i]](uint32_t other) {
      return squares[row] + squares[other] - 2 * products(row, other) > near;
    };
    if (others.size() - std::ranges::count_if(others, apart) < kLeastGroup) {
      ++i;
      continue;
    }
    const auto copies = std::ranges::stable_partition(others, apart);
    groups.emplace_back(copies.begin(), copies.end());
    others.erase(copies.begin(), copies.end());
  }
  groups.push_back(std::move(others));
  return groups;
}

void EncodeRows(const Matrix& rows, EncodedList& list) {
  const size_t width = CodeWidth(rows.cols());
  const size_t places = BlocksFor(rows.rows()) * kBlockSize;
  list.codes.resize(places * width);
  list.nibbles.resize(places * width / 2);
  list.header.size = rows.rows();
  list.header.row_scale = std::max(rows.cwiseAbs().maxCoeff() / kMaxCode, kLeastScale);
  list.header.longest = rows.rowwise().norm().maxCoeff();
  for (Eigen::Index i = 0; i < rows.rows(); ++i) {
    auto* codes = reinterpret_cast<int8_t*>(&list.codes[i * width]);
    QuantizeFinely(RowOf(rows, i), list.header.row_scale, codes, &list.nibbles[i * width / 2]);
  }
  for (uint8_t& code : list.codes) code ^= kCodeBias;
}

}  // namespace

ListEncoder::ListEncoder(const Geometry& geometry)
    : geometry_(geometry),
      query_metric_(geometry.rotation.transpose() * geometry.Metric(2)),
      rotated_mean_(geometry.mean * geometry.rotation) {}

Eigen::VectorXf ListEncoder::Reaches(const Matrix& residuals) const {
  return Product(residuals, query_metric_).rowwise().norm();
}

std::vector<EncodedList> ListEncoder::Encode(const Matrix& rows) const {
  const Matrix rotated = Product(rows, geometry_.rotation);
  std::vector<EncodedList> lists;
  for (std::vector<uint32_t>& group : GroupCopies(rotated.rowwise() - rotated.colwise().mean())) {
    if (!group.empty()) EncodeInBands(rotated(group, Eigen::placeholders::all), group, lists);
  }
  return lists;
}

void ListEncoder::EncodeInBands(const Matrix& rotated, std::span<const uint32_t> members,
                                std::vector<EncodedList>& lists) const {
  const Eigen::VectorXf lengths = rotated.rowwise().norm();
  const Eigen::VectorXf reaches = Reaches(rotated.rowwise() - rotated.colwise().mean());
  std::vector<uint32_t> order(members.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::less(), [&](uint32_t row) { return reaches[row]; });

  for (std::span<uint32_t> rest = order; !rest.empty();) {
    const float limit = kOutlier * reaches[rest[rest.size() / 2]];
    std::span band(rest.begin(),
                   std::ranges::partition_point(rest, [&](uint32_t row) { return reaches[row] <= limit; }));
    rest = rest.subspan(band.size());
    // Long items are the likeliest hits, so this order also gathers hits into few blocks.
    std::ranges::stable_sort(band, std::greater(), [&](uint32_t row) { return lengths[row]; });
    while (!band.empty()) {
      const float least = lengths[band[0]] / kLengthRatio;
      const auto end =
          std::ranges::partition_point(band, [&](uint32_t row) { return lengths[row] >= least; });
      lists.push_back(EncodeOne(rotated(std::span(band.begin(), end), Eigen::placeholders::all)));
      for (const uint32_t row : std::span(band.begin(), end)) lists.back().members.push_back(members[row]);
      band = {end, band.end()};
    }
  }
}

EncodedList ListEncoder::EncodeOne(Matrix rows) const {
  const Eigen::Index dim = rows.cols();
  const Eigen::Index head_dim = std::min<Eigen::Index>(dim, geometry_.head_width);

  EncodedList list{.centroid = std::vector<int8_t>(CodeWidth(dim)),
                   .heads = BlockWriter(geometry_.head_width)};
  EncodeRows(rows, list);

  rows.rowwise() -= rotated_mean_;
  list.centroid_scale = Quantize(RowOf(rows.colwise().mean(), 0), list.centroid.data()).scale;
  const Eigen::RowVectorXf centroid =
      Eigen::Map<const Eigen::RowVectorX<int8_t>>(list.centroid.data(), dim).cast<float>() *
      list.centroid_scale;
  rows.rowwise() -= centroid;

  const Eigen::VectorXf tails = rows.rightCols(dim - head_dim).rowwise().norm();
  list.header.head_scale = std::max(rows.leftCols(head_dim).cwiseAbs().maxCoeff() / kMaxCode, kLeastScale);
  list.header.reach = centroid.norm() + rows.leftCols(head_dim).rowwise().norm().maxCoeff();
  list.header.typical_tail = UpperMean(tails);
  list.header.longest_tail = tails.maxCoeff();
  std::vector<int8_t> head(geometry_.head_width);
  for (Eigen::Index i = 0; i < rows.rows(); ++i) {
    RoundToCodes(RowOf(rows, i).first(head_dim), 1 / list.header.head_scale, head.data());
    list.heads.Add(head.data(), 0);
  }
  list.shape = rows.row(rows.rows() / 2);
  rows.rightCols(dim - head_dim).setZero();
  list.head_spread = UpperMean(Reaches(rows));
  list.shape.head(head_dim) /= std::max(list.head_spread, kLeastScale);
  list.shape.tail(dim - head_dim) /= std::max(list.header.typical_tail, kLeastScale);

  return list;
}

}  // namespace genpin
