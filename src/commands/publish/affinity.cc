#include "commands/publish/affinity.h"

#include <algorithm>
#include <numeric>
#include <random>
#include <vector>

#include "base/threads.h"

namespace genpin {
namespace {

constexpr size_t kRivals = 512;
// A tower may forget older views.
constexpr size_t kNewestViews = 20;
constexpr size_t kFewestUsersToCompare = 100;

struct User {
  std::vector<float> vector;
  std::vector<const float*> items;
};

double WinsOf(const User& user, std::span<const float* const> rivals) {
  const auto score = [&](const float* item) {
    return std::transform_reduce(user.vector.begin(), user.vector.end(), item, 0.0F);
  };
  std::vector<float> own(user.items.size());
  std::ranges::transform(user.items, own.begin(), score);
  double wins = 0;
  for (const float* rival : rivals) {
    const float bar = score(rival);
    for (const float mine : own) wins += mine == bar ? 0.5 : mine > bar;
  }
  return wins / static_cast<double>(own.size() * rivals.size());
}

double MeanWins(std::span<const User> users, std::span<const float* const> rivals) {
  std::vector<double> wins(users.size());
  ParallelFor(users.size(), [&](size_t i) { wins[i] = WinsOf(users[i], rivals); });
  return std::reduce(wins.begin(), wins.end()) / static_cast<double>(users.size());
}

double OverRandom(std::span<const User> users, const LocalIndex& index) {
  const std::vector<float> sample = index.SampleVectors(kRivals, /*seed=*/1);
  std::vector<const float*> rivals;
  for (size_t at = 0; at < sample.size(); at += index.description().dim()) rivals.push_back(&sample[at]);
  return MeanWins(users, rivals);
}

double OverOthers(std::vector<User> users) {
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
  return MeanWins(users, rivals);
}

}  // namespace

std::vector<int64_t> NewestLiked(const v1::CandidatesRequest& request) {
  std::vector<int64_t> ids;
  for (int i = request.item_ids_size() - 1; i >= 0 && ids.size() < kNewestViews; --i) {
    if (request.weights().empty() || request.weights(i) > 0) ids.push_back(request.item_ids(i));
  }
  return ids;
}

Affinity MeasureAffinity(const LocalIndex& index, std::span<const v1::CandidatesRequest> requests,
                         std::span<const float> vectors) {
  std::vector<int64_t> all_liked;
  for (const v1::CandidatesRequest& request : requests) {
    std::ranges::copy(NewestLiked(request), std::back_inserter(all_liked));
  }
  const auto items = index.VectorsOf(all_liked);
  const size_t dim = index.description().dim();
  std::vector<User> users;
  for (size_t i = 0; i < requests.size(); ++i) {
    const std::span<const float> vector = vectors.subspan(i * dim, dim);
    User user{.vector = {vector.begin(), vector.end()}};
    for (const int64_t id : NewestLiked(requests[i])) {
      if (const auto item = items.find(id); item != items.end()) user.items.push_back(item->second.data());
    }
    if (!user.items.empty()) users.push_back(std::move(user));
  }

  Affinity affinity{.users = users.size()};
  if (!users.empty()) affinity.over_random = OverRandom(users, index);
  if (users.size() >= kFewestUsersToCompare) affinity.over_others = OverOthers(std::move(users));
  return affinity;
}

}  // namespace genpin
