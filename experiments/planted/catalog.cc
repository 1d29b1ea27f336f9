#include "catalog.h"

#include <Eigen/QR>
#include <random>

#include "search/filter/test_attributes.h"

namespace genpin::planted {
namespace {

constexpr int kTopicItems = 700;
constexpr int kFanItems = 300;
constexpr int kEasyItems = 700;
constexpr int kNamedAxes = kTopics + kFans + kBlades + 1;
constexpr float kCrowdScore = 0.5F;
constexpr float kStep = 4e-6F;  // between neighbours in a ranking
constexpr float kNudge = 0.01F;

void PlantTopic(int topic, int edge, float length, Eigen::Ref<Matrix> items) {
  enum Kind : uint8_t { kCopies, kNearCopies, kFiveSetsOfCopies, kUnrelated };
  const auto kind = static_cast<Kind>(topic % 4);
  const int safe = edge - std::array{12, 30, 80, 200}[topic / 4];
  const Matrix noise = Gaussians(kTopicItems, items.cols() - kNamedAxes, topic);
  for (int i = 0; i < kTopicItems; ++i) {
    const bool alike = kind != kUnrelated && i >= safe && i < edge;
    Eigen::RowVectorXf across = noise.row(!alike ? i : kind == kFiveSetsOfCopies ? i % 5 : 0);
    if (alike && kind == kNearCopies) across += 0.3F * noise.row(i);
    const float score = (i < safe ? 0.99F * length : kCrowdScore) -
                        (kStep * (static_cast<float>(i) + (static_cast<float>(topic) / kTopics)));
    items(i, topic) = score;
    items.row(i).tail(noise.cols()) = across.normalized() * std::sqrt((length * length) - (score * score));
  }
}

// All but the best are too long for any look, so the sample shows no risk and the hits add none to a tally.
void PlantFan(int fan, float length, Eigen::Ref<Matrix> items) {
  constexpr float kLong = 4;
  const Matrix noise = Gaussians(kFanItems, items.cols() - kNamedAxes, kTopics + fan);
  for (int i = 0; i < kFanItems; ++i) {
    items(i, kTopics + fan) = kCrowdScore - (kStep * static_cast<float>(i));
    items.row(i).tail(noise.cols()) =
        noise.row(i).normalized() *
        (i > 0 ? kLong : std::sqrt((length * length) - (kCrowdScore * kCrowdScore)));
  }
  items(0, kTopics + fan) += 4 * kNudge * kNudge;
  // So they get lists of their own. A tile is swept, and loses nothing, if all of its lists have such items.
  items.col(kNamedAxes - 1).tail(kFanItems - 1).setConstant(-kLong);
  for (int blade = 0; blade < kBlades; ++blade) items(1 + blade, kTopics + kFans + blade) = 2 * kNudge;
}

void PlantBackground(float length, Eigen::Ref<Matrix> items) {
  const Matrix centres = Gaussians(40, items.cols(), 100);
  items = Gaussians(items.rows(), items.cols(), 101);
  for (int i = 0; i < items.rows(); ++i)
    items.row(i) =
        0.7F * length * (items.row(i).normalized() + (centres.row(i % centres.rows()).normalized() / 2));
}

}  // namespace

Catalog::Catalog(const Options& options) : blades(kFans * kBlades, options.dim) {
  const auto [dim, cosine, scale, background, edge] = options;
  constexpr int kPlanted = (kTopics * kTopicItems) + (kFans * kFanItems);
  items = Matrix::Zero(kPlanted + background + kEasyItems, dim);
  const float length = kCrowdScore / cosine;
  for (int topic = 0; topic < kTopics; ++topic)
    PlantTopic(topic, edge, length, items.middleRows(topic * kTopicItems, kTopicItems));
  for (int fan = 0; fan < kFans; ++fan)
    PlantFan(fan, length, items.middleRows((kTopics * kTopicItems) + (fan * kFanItems), kFanItems));
  PlantBackground(length, items.middleRows(kPlanted, background));
  items.col(kNamedAxes - 1).tail(kEasyItems).setLinSpaced(0.2F, length);

  // A query along an axis would round to bytes without error.
  const Matrix axes = Eigen::HouseholderQR<Eigen::MatrixXf>(Gaussians(dim, dim, 99)).householderQ();
  items = scale * (items * axes).eval();
  topics = axes.topRows(kTopics);
  easy = axes.row(kNamedAxes - 1);
  for (int i = 0; i < blades.rows(); ++i)
    blades.row(i) = axes.row(kTopics + (i / kBlades)) + (kNudge * axes.row(kTopics + kFans + (i % kBlades)));

  std::mt19937 random(1);
  const auto below = [&](Value end) { return static_cast<Value>(random() % end); };
  values.resize(items.rows());
  for (auto& own : values) own = {below(1000), below(150), below(8) == 0 ? below(400) : below(2)};
}

Attributes Catalog::AttributesOf(std::span<const int64_t> ids) const {
  Attributes attributes;
  for (size_t number = 0; const char* const name : {"draw", "creator", "language"}) {
    std::vector<std::vector<Value>> column;
    for (const int64_t id : ids) column.push_back({values[id][number]});
    AddColumn(attributes, name, pb::Attribute::INT64, column);
    ++number;
  }
  return attributes;
}

}  // namespace genpin::planted
