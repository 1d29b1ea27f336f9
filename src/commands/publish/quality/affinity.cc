#include "commands/publish/quality/affinity.h"

#include <algorithm>
#include <numeric>
#include <random>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "absl/strings/str_format.h"
#include "base/threads.h"
#include "search/math/matrix.h"

namespace genpin {
namespace {

constexpr size_t kRivals = 512;
// A tower may forget older views.
constexpr size_t kNewestViews = 20;
constexpr size_t kFewestUsersToCompare = 100;
// Users share their topics, so a wrong pair does not average out to 0.5 however many there are.
constexpr double kLeastAffinity = 0.6;
constexpr double kBeyondLuck = 0.75;
constexpr size_t kFewestUsersForLuck = 50;
// Tables begin with up to a few rows for padding, unknown ids and the like.
constexpr int kMostShift = 4;
constexpr size_t kUsersForShift = 1024;
// A shift costs a sound pair 0.14 or more. Where neighbours are so alike that it costs less, mending it must
// halve the losses.
constexpr double kClearGain = 0.05;
constexpr double kLeastGain = 0.005;

struct User {
  std::vector<float> vector;  // all of the user's, end to end
  std::vector<const float*> items;
};

double WinsOf(const User& user, std::span<const float* const> rivals, size_t dim) {
  const auto score = [&](const float* item) { return HighestScore(user.vector, {item, dim}); };
  std::vector<float> own(user.items.size());
  std::ranges::transform(user.items, own.begin(), score);
  double wins = 0;
  for (const float* rival : rivals) {
    const float bar = score(rival);
    for (const float mine : own) wins += mine == bar ? 0.5 : mine > bar;
  }
  return wins / static_cast<double>(own.size() * rivals.size());
}

double MeanWins(std::span<const User> users, std::span<const float* const> rivals, size_t dim) {
  std::vector<double> wins(users.size());
  ParallelFor(users.size(), [&](size_t i) { wins[i] = WinsOf(users[i], rivals, dim); });
  return std::reduce(wins.begin(), wins.end()) / static_cast<double>(users.size());
}

double OverRandom(std::span<const User> users, const LocalIndex& index) {
  const std::vector<float> sample = index.SampleVectors(kRivals, /*seed=*/1);
  std::vector<const float*> rivals;
  for (size_t at = 0; at < sample.size(); at += index.description().dim()) rivals.push_back(&sample[at]);
  return MeanWins(users, rivals, index.description().dim());
}

double OverOthers(std::vector<User> users, size_t dim) {
  for (size_t d = 0; d < users[0].vector.size(); ++d) {
    double sum = 0;
    for (const User& user : users) sum += user.vector[d];
    for (User& user : users) user.vector[d] -= static_cast<float>(sum / static_cast<double>(users.size()));
  }
  std::mt19937 random(1);
  std::vector<const float*> rivals(kRivals);
  for (const float*& rival : rivals) {
    const User& other = users[random() % users.size()];
    rival = other.items[random() % other.items.size()];
  }
  return MeanWins(users, rivals, dim);
}

// A wrong pair is like a right one whose users are turned at random. The trace of the covariance between
// users and their items is then about normal, with a variance of its squared norm over the dimension. The
// limits rest on journal/bugs/B361-unrelated-pair-passes.md.
bool IsLikeTurnedAtRandom(std::span<const User> users) {
  constexpr double kStandardErrors = 4;
  // With fewer, a right pair may not stand out.
  constexpr Eigen::Index kFewestDims = 32;
  constexpr double kRidge = 0.01;
  const Eigen::Index dim = std::ssize(users[0].vector);
  if (dim < kFewestDims) return false;
  RowMajor<double> vectors(users.size(), dim);
  RowMajor<double> items = RowMajor<double>::Zero(std::ssize(users), dim);
  for (Eigen::Index row = 0; const User& user : users) {
    vectors.row(row) = MatrixView(user.vector.data(), 1, dim).cast<double>();
    for (const float* item : user.items) items.row(row) += MatrixView(item, 1, dim).cast<double>();
    items.row(row++) /= static_cast<double>(user.items.size());
  }
  vectors.rowwise() -= vectors.colwise().mean().eval();
  items.rowwise() -= items.colwise().mean().eval();
  // It takes minutes for thousands of dimensions.
  const auto whitener = [&](const RowMajor<double>& rows) {
    RowMajor<double> spread = rows.transpose() * rows;
    spread.diagonal().array() += kRidge * spread.diagonal().mean();
    return Power(spread, -0.5);
  };
  const RowMajor<double> covariance = vectors.transpose() * items;
  const auto stands_out = [&](const RowMajor<double>& it) {
    return std::sqrt(dim) * it.trace() >= kStandardErrors * it.norm();
  };
  // One long axis, such as an item's bias, would hide all others.
  return !stands_out(covariance) && !stands_out(whitener(vectors) * covariance * whitener(items));
}

using Vectors = absl::flat_hash_map<int64_t, std::vector<float>>;

struct Viewer {
  std::span<const float> vector;
  std::vector<int64_t> ids;
};

std::vector<Viewer> ViewersOf(std::span<const v1::CandidatesRequest> requests, std::span<const float> vectors,
                              size_t most = SIZE_MAX) {
  const size_t width = vectors.size() / std::max<size_t>(1, requests.size());
  requests = requests.first(std::min(requests.size(), most));
  std::vector<Viewer> viewers;
  viewers.reserve(requests.size());
  for (size_t i = 0; i < requests.size(); ++i)
    viewers.push_back({vectors.subspan(i * width, width), NewestLiked(requests[i])});
  return viewers;
}

// Leaves out those who watched nothing for which `find` has a vector.
std::vector<User> UsersOf(std::span<const Viewer> viewers, absl::FunctionRef<const float*(int64_t)> find) {
  std::vector<User> users;
  for (const Viewer& viewer : viewers) {
    User user{.vector = {viewer.vector.begin(), viewer.vector.end()}};
    for (const int64_t id : viewer.ids) {
      if (const float* item = find(id)) user.items.push_back(item);
    }
    if (!user.items.empty()) users.push_back(std::move(user));
  }
  return users;
}

const float* Find(const Vectors& items, int64_t id) {
  const auto item = items.find(id);
  return item == items.end() ? nullptr : item->second.data();
}

Vectors LikedBy(std::span<const Viewer> viewers, const LocalIndex& index) {
  std::vector<int64_t> liked;
  for (const Viewer& viewer : viewers) std::ranges::copy(viewer.ids, std::back_inserter(liked));
  return index.VectorsOf(liked);
}

}  // namespace

bool Affinity::is_weak() const { return std::min(over_random, over_others.value_or(1)) < kLeastAffinity; }

std::string Affinity::Describe() const {
  if (users == 0) return "no item of the sample is in the index";
  std::string text =
      absl::StrFormat("a user's own items score above random items %.0f%% of the time", 100 * over_random);
  if (over_others) absl::StrAppendFormat(&text, ", and above other users' items %.0f%%", 100 * *over_others);
  if (is_weak())
    absl::StrAppendFormat(&text, ", where chance is 50%% and a pair needs %.0f%%", 100 * kLeastAffinity);
  return text;
}

std::vector<int64_t> NewestLiked(const v1::CandidatesRequest& request) {
  std::vector<int64_t> ids;
  for (int i = request.item_ids_size() - 1; i >= 0 && ids.size() < kNewestViews; --i) {
    if (request.weights().empty() || request.weights(i) > 0) ids.push_back(request.item_ids(i));
  }
  return ids;
}

Affinity MeasureAffinity(const LocalIndex& index, std::span<const v1::CandidatesRequest> requests,
                         std::span<const float> vectors) {
  const std::vector<Viewer> viewers = ViewersOf(requests, vectors);
  const Vectors items = LikedBy(viewers, index);
  std::vector<User> users = UsersOf(viewers, [&](int64_t id) { return Find(items, id); });

  Affinity affinity{.users = users.size()};
  if (!users.empty()) affinity.over_random = OverRandom(users, index);
  if (users.size() >= kFewestUsersToCompare)
    affinity.over_others = OverOthers(std::move(users), index.description().dim());
  return affinity;
}

bool MayBeLuck(const LocalIndex& index, std::span<const v1::CandidatesRequest> requests,
               std::span<const float> vectors) {
  const std::vector<Viewer> viewers = ViewersOf(requests, vectors);
  const Vectors items = LikedBy(viewers, index);
  const std::vector<User> users = UsersOf(viewers, [&](int64_t id) { return Find(items, id); });
  if (users.size() < kFewestUsersForLuck) return false;
  const size_t dim = index.description().dim();
  const double over_others = OverOthers(users, dim);
  if (users.size() < kFewestUsersToCompare || users[0].vector.size() != dim)
    return over_others < kLeastAffinity;
  return over_others < kBeyondLuck && IsLikeTurnedAtRandom(users);
}

int FindShift(const LocalIndex& index, std::span<const int64_t> order,
              std::span<const v1::CandidatesRequest> requests, std::span<const float> vectors,
              const HeldOut& held_out) {
  const std::vector<Viewer> own = ViewersOf(requests, vectors, kUsersForShift);
  std::vector<Viewer> next;
  for (size_t i = 0; i < std::min(held_out.views.size(), kUsersForShift); ++i) {
    if (!held_out.users[i].empty()) next.push_back({held_out.users[i], {held_out.views[i]}});
  }
  absl::flat_hash_set<int64_t> watched(held_out.views.begin(), held_out.views.end());
  for (const Viewer& viewer : own) watched.insert(viewer.ids.begin(), viewer.ids.end());
  absl::flat_hash_map<int64_t, ptrdiff_t> places;
  std::vector<int64_t> wanted;
  const auto id_at = [&](ptrdiff_t place) {
    return order[std::clamp<ptrdiff_t>(place, 0, std::ssize(order) - 1)];
  };
  for (ptrdiff_t place = 0; place < std::ssize(order); ++place) {
    if (!watched.contains(order[place])) continue;
    places[order[place]] = place;
    for (int shift = -kMostShift; shift <= kMostShift; ++shift) wanted.push_back(id_at(place + shift));
  }
  const Vectors items = index.VectorsOf(wanted);
  const auto wins = [&](std::span<const Viewer> viewers, int shift) -> std::optional<double> {
    std::vector<User> users = UsersOf(viewers, [&](int64_t id) {
      const auto place = places.find(id);
      return place == places.end() ? nullptr : Find(items, id_at(place->second + shift));
    });
    if (users.size() < kFewestUsersToCompare) return std::nullopt;
    return OverOthers(std::move(users), index.description().dim());
  };

  const std::optional<double> as_given = wins(own, 0);
  if (!as_given) return 0;
  int best = 0;
  double bar = std::max(*as_given + std::clamp((1 - *as_given) / 2, kLeastGain, kClearGain), kLeastAffinity);
  for (int shift = -kMostShift; shift <= kMostShift; ++shift) {
    const double shifted = shift == 0 ? 0 : wins(own, shift).value_or(0);
    if (shifted > bar) std::tie(best, bar) = std::pair(shift, shifted);
  }
  // A model may rightly favour the item after the one that was watched, such as the next episode.
  return best != 0 && wins(next, best) >= wins(next, 0) ? best : 0;
}

}  // namespace genpin
