#include "commands/publish/tower_checks/unseen_requests.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <set>

#include "tower/fault.h"
#include "tower/process/session.h"
#include "tower/signature.h"

namespace genpin {
namespace {

using Request = v1::CandidatesRequest;
using Sample = std::span<const Request>;

// A sample shows all values of an hour, a weekday or a kind of device. A feature with more than this names
// things such as users, of which there will be new ones.
constexpr size_t kMostValuesOfCategory = 64;

// Ids past the end of a table of any size, and ones that arithmetic or a narrower type would spoil.
void TryUnknownIds(const Tower& tower, const Request& viewer, Complaints& complaints) {
  Request request = tower.Shorten(viewer, 3);
  const int bits = tower.narrow_ids() ? 31 : 63;
  for (int bit = 0; bit <= bits; ++bit) {
    const auto mask = static_cast<int64_t>((uint64_t{1} << bit) - 1);
    for (const int64_t id : {mask, (mask / 2) + 1, -mask - 1}) {
      *request.mutable_item_ids()->rbegin() = id;
      if (const absl::Status status = tower.EmbedAlone(request).status(); !status.ok()) {
        return complaints.Add(
            "it does not take the unknown id %d (%s); users watch videos that are newer than the model, so "
            "hash ids, or send unknown ones of either sign to a spare row",
            id, status.message());
      }
    }
  }
}

// Makes histories of any length from the sample's. A feature for each view, such as a time, may have to rise
// or to differ from view to view. So there are two ways, and each counts only if the tower takes what it
// makes at a length that the sample has.
class Lengthener {
 public:
  Lengthener(const Tower& tower, Sample sample, const Request& longest) : tower_(tower) {
    const int half = (longest.item_ids_size() + 1) / 2;
    Way others = {tower.Shorten(longest, half)};
    for (const Request& request : sample | std::views::take(1000))
      others.push_back(tower.Shorten(request, half));
    ways_ = {std::move(others), Way{tower.Shorten(longest, 1)}};
    std::erase_if(ways_, [&](const Way& way) { return !Try(way, longest.item_ids_size()).ok(); });
  }

  // Fails, as the first way did, only if all ways do.
  absl::Status Try(int views) const {
    absl::Status first;
    for (const Way& way : ways_) {
      absl::Status status = Try(way, views);
      if (status.ok()) return status;
      first.Update(status);
    }
    return first;
  }

 private:
  using Way = std::vector<Request>;

  absl::Status Try(const Way& way, int views) const {
    return tower_.EmbedAlone(Joined(tower_, way, views)).status();
  }

  const Tower& tower_;
  std::vector<Way> ways_;
};

// Time and memory depend on the machine, so running out of them proves nothing about the graph.
bool RanOut(const absl::Status& failure) {
  return !absl::IsInvalidArgument(failure) || FaultOf(failure) == TowerFault::kOverLimit;
}

// Returns a note, or nothing.
std::string TryLongHistories(const Tower& tower, Sample sample, const Request& longest,
                             Complaints& complaints) {
  const Lengthener lengthener(tower, sample, longest);
  int takes = 0;
  int views = longest.item_ids_size();
  absl::Status status;
  while (status.ok()) {
    if (views == kMaxRequestIds) return "";
    takes = std::exchange(views, std::min(2 * views, kMaxRequestIds));
    status = lengthener.Try(views);
  }
  if (RanOut(status)) {
    return absl::StrFormat(
        "A history of %d views will be refused (%s). With a fixed length, the tower gets the newest that "
        "fit.",
        views, status.message());
  }
  views = *std::ranges::partition_point(std::views::iota(takes, views),
                                        [&](int length) { return lengthener.Try(length).ok(); });
  complaints.Add(
      "it fails on a history of %d views (%s); a request may hold %d, so export it with a fixed history "
      "length, and it gets the newest views that fit",
      views, status.message(), kMaxRequestIds);
  return "";
}

// The values of a feature that could be looked up, in a whole sample.
struct Values {
  Values(Sample sample, const std::string& name) {
    for (const Request& request : sample) {
      const auto found = request.features().find(name);
      if (found == request.features().end() || SizeOf(found->second) == 0) continue;
      example = &request;
      const v1::Feature& feature = found->second;
      strings.insert(feature.strings().begin(), feature.strings().end());
      numbers.insert(feature.ints().begin(), feature.ints().end());
      numbers.insert(feature.floats().begin(), feature.floats().end());
      numbers.insert(feature.doubles().begin(), feature.doubles().end());
    }
    std::erase_if(numbers, [](double number) { return number != std::trunc(number); });
  }

  // Features of so many values that the sample lacks: just beyond its own, and past the end of any table.
  std::vector<v1::Feature> Unseen(size_t size) const {
    std::vector<v1::Feature> features;
    for (int bit = 0; bit < 63; ++bit) {
      const int64_t step = int64_t{1} << bit;
      const double number = numbers.empty() ? 0 : *numbers.rbegin() + static_cast<double>(step);
      if (std::abs(number) >= 0x1p63) break;
      v1::Feature& feature = features.emplace_back();
      while (SizeOf(feature) < size) {
        strings.empty() ? feature.add_ints(static_cast<int64_t>(number))
                        : feature.add_strings(absl::StrCat(*strings.rbegin(), step % 1000));
      }
    }
    return features;
  }

  const Request* example = nullptr;
  std::set<double> numbers;
  std::set<std::string> strings;
};

void TryNewValues(const Tower& tower, Sample sample, const std::string& name, Complaints& complaints) {
  const Values values(sample, name);
  if (values.numbers.size() + values.strings.size() <= kMostValuesOfCategory) return;
  Request request = *values.example;
  v1::Feature& feature = request.mutable_features()->at(name);
  for (const v1::Feature& unseen : values.Unseen(SizeOf(feature))) {
    feature = unseen;
    if (!ValidateRequest(request).ok() || !tower.Accepts(request).ok()) continue;
    const absl::Status status = tower.EmbedAlone(request).status();
    if (status.ok()) continue;
    // A look-up fails outright. NaN comes of a quantity that is now absurd, such as a view in the future.
    if (RanOut(status) || FaultOf(status) == TowerFault::kNotFinite) return;
    return complaints.Add(
        "it fails on a value of the feature %1$s that the sample lacks (%2$s); new users bring new values, "
        "so hash or clamp them, or send unknown ones to a spare row. If no request can have one that it "
        "fails on, give --bounded-feature %1$s",
        name, status.message());
  }
}

}  // namespace

Request Joined(const Tower& tower, Sample requests, int views) {
  Request joined = tower.Shorten(requests[0], 0);
  const Request blank = joined;
  for (size_t i = 0; joined.item_ids_size() < views && i < requests.size() * views; ++i) {
    const Request& next = requests[i % requests.size()];
    joined.mutable_item_ids()->MergeFrom(next.item_ids());
    joined.mutable_weights()->MergeFrom(next.weights());
    joined.mutable_weights()->Resize(joined.item_ids_size(), 1);
    for (const auto& [name, feature] : next.features()) {
      const auto own = blank.features().find(name);
      if (own != blank.features().end() && SizeOf(own->second) == 0)
        joined.mutable_features()->at(name).MergeFrom(feature);
    }
  }
  return tower.Shorten(joined, views);
}

std::vector<std::string> TryUnseenRequests(const Tower& tower, Sample sample,
                                           std::span<const std::string> bounded, Complaints& complaints) {
  std::vector<std::string> notes;
  const Request& longest = *std::ranges::max_element(sample, {}, &Request::item_ids_size);
  if (!longest.item_ids().empty()) {
    TryUnknownIds(tower, longest, complaints);
    if (tower.fixed_history() == 0) notes.push_back(TryLongHistories(tower, sample, longest, complaints));
  }
  const absl::StatusOr<std::vector<float>> new_user = tower.EmbedAlone(tower.Shorten(sample[0], 0));
  if (!new_user.ok()) {
    complaints.Add(
        "an empty history, as a new user has: %s; make it take a history that is all padding, for example by "
        "clamping the sum that it divides by",
        new_user.status().message());
  } else if (std::ranges::count(*new_user, 0) == std::ssize(*new_user)) {
    notes.emplace_back(
        "A new user gets the zero vector, so every item scores 0. They all get the same items, those "
        "furthest along the catalog's mean.");
  }
  for (const auto& [name, port] : tower.session()->inputs()) {
    if (std::ranges::count(bounded, name) == 0) TryNewValues(tower, sample, name, complaints);
  }
  std::erase(notes, "");
  return notes;
}

}  // namespace genpin
