#include "commands/load/variation.h"

#include <algorithm>
#include <cmath>

#include "absl/random/distributions.h"

namespace genpin {
namespace {

using Ids = google::protobuf::RepeatedField<int64_t>;

constexpr size_t kBloomBlockBytes = 32;

int Below(int limit, absl::BitGenRef random) { return absl::Uniform(random, 0, limit); }

void ReplaceOne(Ids& ids, const Ids& from, absl::BitGenRef random) {
  if (!ids.empty() && !from.empty()) ids[Below(ids.size(), random)] = from[Below(from.size(), random)];
}

// As an id does, this sets one bit in each word of a block.
void AddOne(std::string& bloom, absl::BitGenRef random) {
  if (bloom.size() < kBloomBlockBytes) return;
  const size_t block = kBloomBlockBytes * absl::Uniform<size_t>(random, 0, bloom.size() / kBloomBlockBytes);
  for (size_t word = block; word < block + kBloomBlockBytes; word += 4) {
    char& byte = bloom[word + Below(4, random)];
    byte = static_cast<char>(static_cast<uint8_t>(byte) | (1U << Below(8, random)));
  }
}

// A `max` stays, since users really share such limits as an age. A `min` of time moves with the clock.
void VaryCondition(v1::Condition& condition, const v1::Condition& other, absl::BitGenRef random) {
  ReplaceOne(*condition.mutable_none_of_ints(), other.none_of_ints(), random);
  if (condition.has_min() && other.has_min()) {
    const double distance = std::abs(condition.min() - other.min());
    if (std::isfinite(distance))
      condition.set_min(condition.min() - std::floor(distance * absl::Uniform(random, 0.0, 0.01)));
  }
}

void DrawLiked(Ids history, Ids& liked, absl::BitGenRef random) {
  std::ranges::sort(history);
  history.erase(std::ranges::unique(history).begin(), history.end());
  if (history.size() >= liked.size()) {
    std::shuffle(history.begin(), history.end(), random);
    std::copy_n(history.begin(), liked.size(), liked.begin());
  }
}

using Conditions = google::protobuf::RepeatedPtrField<v1::Condition>;

// NOLINTNEXTLINE(misc-no-recursion): protobuf's parsers limit how deep a message is.
void VaryConditions(Conditions& conditions, const Conditions& others, absl::BitGenRef random) {
  for (v1::Condition& condition : conditions) {
    const auto same = std::ranges::find(others, condition.attribute(), &v1::Condition::attribute);
    if (same == others.end()) continue;
    VaryCondition(condition, *same, random);
    for (int i = 0; i < std::min(condition.either_size(), same->either_size()); ++i)
      VaryConditions(*condition.mutable_either(i)->mutable_all(), same->either(i).all(), random);
  }
}

template <class Asked>  // a request or a source
void VaryFilter(Asked& asked, const Asked& other, absl::BitGenRef random) {
  VaryConditions(*asked.mutable_filter(), other.filter(), random);
  for (int place = 0; v1::Boost& boost : *asked.mutable_boosts()) {
    if (place < other.boosts_size())
      VaryConditions(*boost.mutable_when(), other.boosts(place++).when(), random);
    boost.set_weight(boost.weight() * absl::Uniform(random, 0.9F, 1.F));
  }
}

}  // namespace

void VaryWeights(v1::CandidatesRequest& request, absl::BitGenRef random) {
  if (request.weights().empty()) request.mutable_weights()->Resize(request.item_ids_size(), 1);
  for (float& weight : *request.mutable_weights()) weight *= absl::Uniform(random, 0.9F, 1.1F);
}

Variation::Variation(std::span<const v1::CandidatesRequest> requests) {
  for (const v1::CandidatesRequest& request : requests) by_count_[request.count()].push_back(&request);
}

void Variation::Apply(v1::CandidatesRequest& request, absl::BitGenRef random) const {
  const std::vector<const v1::CandidatesRequest*>& alike = by_count_.at(request.count());
  const v1::CandidatesRequest& other = *alike[absl::Uniform<size_t>(random, 0, alike.size())];
  ReplaceOne(*request.mutable_exclude_item_ids(), other.item_ids(), random);
  AddOne(*request.mutable_exclude_bloom(), random);
  VaryFilter(request, other, random);
  for (int place = 0; v1::Source& source : *request.mutable_sources()) {
    if (place < other.sources_size()) VaryFilter(source, other.sources(place++), random);
    if (!source.like_item_ids().empty())
      DrawLiked(request.item_ids(), *source.mutable_like_item_ids(), random);
  }
  if (request.like_item_ids().empty()) return;
  DrawLiked(std::move(*request.mutable_item_ids()), *request.mutable_like_item_ids(), random);
  request.clear_item_ids();
  request.clear_weights();
}

}  // namespace genpin
