#include "search/format/version2.h"

#include <Eigen/Cholesky>
#include <algorithm>
#include <random>

#include "search/format/limits.h"

namespace genpin {
namespace {

constexpr std::array<char, 8> kShardMagic{'g', 'p', 's', 'h', 'a', 'r', 'd', '_'};
constexpr std::string_view kRows = "0";
constexpr std::string_view kNumber = "1";
constexpr std::string_view kTags = "9";

struct ItemTag {
  int64_t id;
  uint32_t row;  // all ones for padding
  float length;
};

constexpr std::array<char, 8> kRoutingMagic{'g', 'p', 'r', 'o', 'u', 't', 'e', 's'};
constexpr std::string_view kHeadWidth = "1";
constexpr std::string_view kMean = "2";
constexpr std::string_view kRotation = "3";
constexpr std::string_view kCovariance = "4";
constexpr std::string_view kCodes = "6";
constexpr std::string_view kScales = "7";
constexpr std::string_view kTraits = "8";
enum Trait : uint8_t { kHeadSpread, kTailSpread, kSize = 4, kMeanLength, kLengthSpread, kTraitCount = 8 };

// Centroids lie in blocks of [width / 4][16][4] bytes, each its code plus 64.
float CentroidCode(std::span<const uint8_t> codes, size_t width, size_t list, size_t i) {
  return static_cast<float>(codes[(list / 16 * 16 * width) + (i / 4 * 64) + (list % 16 * 4) + (i % 4)] - 64);
}

}  // namespace

absl::StatusOr<Items> ReadVersion2Shard(SectionFile file) {
  Items items{.dim = file.table().dim, .rows = file.Section<float>(kRows)};
  std::vector<int64_t> ids(items.rows.size() / items.dim);
  size_t found = 0;
  for (const ItemTag& tag : file.Section<ItemTag>(kTags)) {
    if (tag.row >= ids.size()) continue;
    ids[tag.row] = tag.id;
    ++found;
  }
  const auto number = file.Section<uint32_t>(kNumber);
  if (file.table().magic != kShardMagic || number.size() != 1 || found * items.dim != items.rows.size())
    return file.Damaged();
  items.shard = number[0];
  items.ids = items.Keep(std::move(ids));
  items.storage.push_back(std::make_shared<SectionFile>(std::move(file)));
  return items;
}

// An item was a length times a direction. A direction was the mean plus, in rotated coordinates, its
// list's centroid and a residual, whose head and tail each had a spread.
absl::StatusOr<Items> ImitateVersion2Sample(const SectionFile& routing, size_t count) {
  const size_t dim = routing.table().dim;
  const auto head_width = routing.Section<uint32_t>(kHeadWidth);
  const MatrixView mean = ViewOf(routing.Section<float>(kMean), dim);
  const MatrixView rotation = ViewOf(routing.Section<float>(kRotation), dim);
  const MatrixView covariance = ViewOf(routing.Section<float>(kCovariance), dim);
  const auto codes = routing.Section<uint8_t>(kCodes);
  const auto scales = routing.Section<float>(kScales);
  if (routing.table().magic != kRoutingMagic || head_width.size() != 1 || mean.rows() != 1 ||
      rotation.rows() != rotation.cols() || covariance.rows() != covariance.cols() || scales.empty() ||
      scales.size() % 16 != 0 || codes.size() != scales.size() * ByteWidth(dim) ||
      routing.Section<float>(kTraits).size() != kTraitCount * scales.size()) {
    return routing.Damaged();
  }
  const MatrixView traits = ViewOf(routing.Section<float>(kTraits), scales.size());

  // The spreads were means of the widest residuals, and real scores have lighter tails than Gaussian ones.
  // A threshold that is too low costs far less than one that is too high.
  constexpr float kCaution = 0.85F;
  const Eigen::LDLT<Eigen::MatrixXf> factors(covariance);
  const Eigen::MatrixXf root = factors.transpositionsP().transpose() * Eigen::MatrixXf(factors.matrixL()) *
                               factors.vectorD().cwiseMax(0).cwiseSqrt().asDiagonal();
  Matrix rotated = Times(Gaussians(count, dim, 1), PackedMatrix<float>(root.transpose())).leftCols(dim);
  Matrix lengths = Gaussians(count, 1, 2);
  const double step = traits.row(kSize).cast<double>().sum() / static_cast<double>(count);
  double before = 0;  // items in earlier lists
  for (Eigen::Index item = 0, list = 0; item < rotated.rows(); ++item) {
    while (list + 1 < traits.cols() &&
           before + traits(kSize, list) <= (static_cast<double>(item) + 0.5) * step)
      before += traits(kSize, list++);
    for (uint32_t i = 0; i < dim; ++i) {
      rotated(item, i) =
          (kCaution * traits(i < head_width[0] ? kHeadSpread : kTailSpread, list) * rotated(item, i)) +
          (scales[list] * CentroidCode(codes, ByteWidth(dim), list, i));
    }
    lengths(item) = traits(kMeanLength, list) + (kCaution * traits(kLengthSpread, list) * lengths(item));
  }
  const Matrix directions = Times(rotated, PackedMatrix<float>(rotation.transpose()));
  std::vector<float> rows(count * dim);
  Eigen::Map<Matrix>(rows.data(), rotated.rows(), rotated.cols()) =
      lengths.col(0).asDiagonal() * (directions.leftCols(dim).rowwise() + mean.row(0));

  Items items{.dim = dim};
  items.rows = items.Keep(std::move(rows));
  // Ids that no request is likely to exclude.
  std::vector<int64_t> ids(count);
  std::ranges::generate(ids, std::mt19937_64(3));
  items.ids = items.Keep(std::move(ids));
  return items;
}

}  // namespace genpin
