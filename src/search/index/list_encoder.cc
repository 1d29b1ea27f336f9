#include "search/index/list_encoder.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <limits>
#include <numeric>

#include "search/index/kernels.h"

namespace genpin {
namespace {

// A row that reaches this many times further than the median row goes into another list.
constexpr float kOutlier = 2;

// A list's lengths differ by at most this factor, which keeps its scores near a Gaussian.
constexpr float kLengthRatio = 2.5F;
constexpr float kLeastScale = 1e-6F;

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

// Where lists are cut, a direction must score about 6 standard deviations, and each of those divides
// the chance of a hit by about e^4. So the chance goes with this power of the item's length.
constexpr float kDeviationsForLength = 6;
constexpr float kLengthPower = 25;

void DescribeLengths(EncodedList& list) {
  constexpr float kVisitItems = 48;  // a visit takes about as long as scanning this many
  const Eigen::Map<const Eigen::ArrayXf> lengths(list.lengths.data(), std::ssize(list.lengths));
  const float longest = std::max(lengths[0], kLeastLength);
  const Eigen::ArrayXf shares = lengths.max(kLeastLength) / longest;
  const Eigen::ArrayXf chances = shares.pow(kLengthPower);
  float best = 0;  // chance for each item of work, of any first part of the list
  float sum = 0;
  for (Eigen::Index i = 0; i < chances.size(); ++i) {
    sum += chances[i];
    best = std::max(best, sum / std::max(kVisitItems, static_cast<float>(i + 1)));
  }
  list.header.size = lengths.size();
  list.header.longest = list.traits[kLongest] = longest;
  list.header.shortest = std::max(list.lengths.back(), kLeastLength);
  list.header.handicap = list.traits[kHandicap] =
      std::max(0.F, -std::log(best) * kDeviationsForLength / kLengthPower);
  list.traits[kSize] = static_cast<float>(lengths.size());
  list.traits[kMeanLength] = longest * shares.mean();
  list.traits[kLengthSpread] = longest * std::sqrt((shares - shares.mean()).square().mean());
  list.traits[kContenders] = sum / best;
}

void EncodeResiduals(const Matrix& residuals, size_t head_width, EncodedList& list) {
  const size_t width = CodeWidth(residuals.cols());
  const size_t places = BlocksFor(residuals.rows()) * kBlockSize;
  const float scale = std::max(residuals.cwiseAbs().maxCoeff() / (2 * kMaxShortCode), kLeastScale);
  list.header.scale = scale;
  list.heads.resize(places / kBlockSize * HeadBlockBytes(head_width));
  list.codes.resize(places * width);
  list.nibbles.resize(places * width / 2);
  std::vector<int8_t> head(head_width);
  for (size_t i = 0; i < places; ++i) {
    float inverse_length = std::numeric_limits<float>::quiet_NaN();
    if (i < list.lengths.size()) {
      const std::span<const float> row = RowOf(residuals, static_cast<Eigen::Index>(i));
      QuantizeFinely(row, scale, reinterpret_cast<int8_t*>(&list.codes[i * width]),
                     &list.nibbles[i * width / 2]);
      RoundToCodes(row.first(std::min(head_width, row.size())), 0.5F / scale, head.data());
      inverse_length = InverseLength(list.lengths[i]);
    }
    uint8_t* block = &list.heads[i / kBlockSize * HeadBlockBytes(head_width)];
    PutInBlock(head.data(), head_width, kShortBias, i % kBlockSize, block);
    std::memcpy(block + kBlockSize * head_width + i % kBlockSize * sizeof(float), &inverse_length,
                sizeof(float));
  }
  for (uint8_t& code : list.codes) code ^= kCodeBias;
}

}  // namespace

ListEncoder::ListEncoder(const Geometry& geometry)
    : geometry_(geometry), query_metric_(geometry.rotation.transpose() * geometry.Metric(2)) {}

Eigen::VectorXf ListEncoder::Reaches(const Matrix& residuals) const {
  return Product(residuals, query_metric_).rowwise().norm();
}

std::vector<EncodedList> ListEncoder::Encode(Matrix rows) const {
  const Eigen::VectorXf lengths = Normalise(rows);
  const Matrix directions = Product(rows.rowwise() - geometry_.mean, geometry_.rotation);
  std::vector<EncodedList> lists;
  for (std::vector<uint32_t>& group : GroupCopies(directions.rowwise() - directions.colwise().mean())) {
    if (!group.empty())
      EncodeInBands(directions(group, Eigen::placeholders::all), lengths(group), group, lists);
  }
  return lists;
}

void ListEncoder::EncodeInBands(const Matrix& directions, const Eigen::VectorXf& lengths,
                                std::span<const uint32_t> members, std::vector<EncodedList>& lists) const {
  const Eigen::VectorXf reaches = Reaches(directions.rowwise() - directions.colwise().mean());
  std::vector<uint32_t> order(members.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::less(), [&](uint32_t row) { return reaches[row]; });

  for (std::span<uint32_t> rest = order; !rest.empty();) {
    const float limit = kOutlier * reaches[rest[rest.size() / 2]];
    std::span band(rest.begin(),
                   std::ranges::partition_point(rest, [&](uint32_t row) { return reaches[row] <= limit; }));
    rest = rest.subspan(band.size());
    std::ranges::stable_sort(band, std::greater(), [&](uint32_t row) { return lengths[row]; });
    while (!band.empty()) {
      const float least = lengths[band[0]] / kLengthRatio;
      const std::span rows(band.begin(), std::ranges::partition_point(
                                             band, [&](uint32_t row) { return lengths[row] >= least; }));
      EncodedList& list = lists.emplace_back();
      for (const uint32_t row : rows) {
        list.members.push_back(members[row]);
        list.lengths.push_back(lengths[row]);
      }
      EncodeOne(directions(rows, Eigen::placeholders::all), list);
      band = band.subspan(rows.size());
    }
  }
}

void ListEncoder::EncodeOne(const Matrix& directions, EncodedList& list) const {
  const Eigen::Index dim = directions.cols();
  const Eigen::Index head_dim = std::min<Eigen::Index>(dim, geometry_.head_width);
  ListHeader& header = list.header;
  DescribeLengths(list);

  // Weighted by length, so that the centroid times the mean length is the items' mean.
  const Eigen::VectorXf weights =
      Eigen::Map<const Eigen::ArrayXf>(list.lengths.data(), directions.rows()).max(kLeastLength) /
      list.traits[kMeanLength];
  const Matrix mean = (weights.asDiagonal() * directions).colwise().mean();
  list.centroid.resize(CodeWidth(dim));
  const CodeRow coded = Quantize(Flat(mean), kMaxShortCode, list.centroid.data());
  const Eigen::RowVectorXf centroid =
      Eigen::Map<const Eigen::RowVectorX<int8_t>>(coded.codes, dim).cast<float>() * coded.scale;
  header.centroid_scale = coded.scale;
  header.centroid_sum = coded.sum;
  header.centroid_length = centroid.norm();

  Matrix residuals = directions.rowwise() - centroid;
  EncodeResiduals(residuals, geometry_.head_width, list);
  header.reach = header.centroid_length + residuals.rowwise().norm().maxCoeff();
  const Eigen::VectorXf tails = residuals.rightCols(dim - head_dim).rowwise().norm();
  header.longest_tail = tails.maxCoeff();
  header.tail_spread = list.traits[kTailSpread] = UpperMean(tails);
  list.shape = residuals.row(residuals.rows() / 2);
  residuals.rightCols(dim - head_dim).setZero();
  header.head_spread = list.traits[kHeadSpread] = UpperMean(Reaches(residuals));
  list.shape.head(head_dim) /= std::max(header.head_spread, kLeastLength);
  list.shape.tail(dim - head_dim) /= std::max(header.tail_spread, kLeastLength);
}

}  // namespace genpin
