#include <algorithm>
#include <cmath>

#include "absl/strings/str_format.h"
#include "base/finite.h"
#include "base/request_limits.h"
#include "base/status.h"
#include "tower/element_types.h"
#include "tower/signature.h"
#include "tower/tower.h"

namespace genpin {
namespace {

// Enough for a few values for each item of the longest history.
constexpr size_t kMaxFeatureValues = 100'000;
// A tower's copies of a string lie outside its Arena.
constexpr size_t kMaxStringBytes = 1024;

template <typename... Args>
absl::Status Refuse(const absl::FormatSpec<Args...>& format, const Args&... args) {
  return absl::InvalidArgumentError(absl::StrFormat(format, args...));
}

bool Repeats(float narrow, double wide) {
  return narrow == Convert<float>(wide) || (std::isnan(narrow) && std::isnan(wide));
}

absl::Status ValidateFeatures(const v1::CandidatesRequest& request) {
  if (request.features().size() > kMaxRequestFeatures)
    return Refuse("there are %d features; the limit is %d", request.features().size(), kMaxRequestFeatures);
  size_t values = 0;
  for (const auto& [name, feature] : request.features()) {
    const auto& doubles = feature.doubles();
    const bool repeats_doubles = std::ranges::equal(feature.floats(), doubles, Repeats);
    const bool no_floats = feature.floats().empty() || repeats_doubles;
    if (feature.ints().empty() + no_floats + doubles.empty() + feature.strings().empty() < 3) {
      return Refuse(
          "feature \"%.64s\" has more than one of ints, floats, doubles and strings; give one of them", name);
    }
    for (const std::string& text : feature.strings()) {
      if (text.size() > kMaxStringBytes)
        return Refuse("feature \"%.64s\" has a string of %d bytes; the limit is %d", name, text.size(),
                      kMaxStringBytes);
    }
    values += SizeOf(feature);
  }
  if (values > kMaxFeatureValues)
    return Refuse("features hold %d values; the limit is %d", values, kMaxFeatureValues);
  return absl::OkStatus();
}

absl::Status ValidateQueryVectors(const v1::CandidatesRequest& request) {
  const auto& vectors = request.query_vectors();
  if (std::cmp_greater(vectors.size(), kMaxQueryVectors)) {
    return Refuse("there are %d query_vectors; the limit is %d for a training run, and %d in all",
                  vectors.size(), kMaxRequestVectors, kMaxQueryVectors);
  }
  for (const v1::Vector& vector : vectors) {
    if (vector.training_run().empty())
      return Refuse("one of query_vectors has no training_run; name the run whose model made it");
    if (vector.values().empty()) return Refuse("one of query_vectors has no values");
    if (!AllFinite(vector.values())) return Refuse("one of query_vectors has a NaN or infinite value");
    const size_t alike = std::ranges::count(vectors, vector.training_run(), &v1::Vector::training_run);
    if (alike > kMaxRequestVectors) {
      return Refuse("there are %d query_vectors of training run \"%.64s\"; the limit is %d", alike,
                    vector.training_run(), kMaxRequestVectors);
    }
  }
  return absl::OkStatus();
}

// How many vectors the sources have in all may depend on the tower.
absl::Status ValidateSources(const v1::CandidatesRequest& request) {
  if (request.sources_size() > kMaxRequestSources)
    return Refuse("there are %d sources; the limit is %d", request.sources_size(), kMaxRequestSources);
  if (request.count() > 0) return Refuse("with sources, each has its own count; leave the request's out");
  if (request.min_per_vector() > 0)
    return Refuse("min_per_vector and sources cannot both be kept; give a vector a source of its own");
  uint64_t items = 0;
  size_t vectors = 0;
  for (int place = 0; const v1::Source& source : request.sources()) {
    if (source.count() == 0) return Refuse("sources[%d] has no count", place);
    if (source.boosts_size() > kMaxRequestBoosts)
      return Refuse("sources[%d] has %d boosts; the limit is %d", place, source.boosts_size(),
                    kMaxRequestBoosts);
    items += source.count();
    vectors += std::max(1, source.like_item_ids_size());
    ++place;
  }
  if (items > kMaxRequestCount)
    return Refuse("the sources' counts add up to %d; the limit is %d", items, kMaxRequestCount);
  if (vectors > kMaxRequestVectors)
    return Refuse("the sources search with %d vectors in all; the limit is %d", vectors, kMaxRequestVectors);
  return absl::OkStatus();
}

}  // namespace

absl::Status ValidateRequest(const v1::CandidatesRequest& request) {
  if (request.item_ids_size() > kMaxRequestIds) {
    return Refuse("item_ids has %d ids; send only the newest %d", request.item_ids_size(), kMaxRequestIds);
  }
  if (!request.weights().empty() && request.weights_size() != request.item_ids_size()) {
    return Refuse("there are %d weights for %d item_ids; give one for each, or none", request.weights_size(),
                  request.item_ids_size());
  }
  if (!AllFinite(request.weights())) return Refuse("weights has a NaN or infinite value");
  if (request.exclude_item_ids_size() > kMaxRequestIds) {
    return Refuse("exclude_item_ids has %d ids; the limit is %d", request.exclude_item_ids_size(),
                  kMaxRequestIds);
  }
  if (request.count() > kMaxRequestCount)
    return Refuse("count is %d; the limit is %d", request.count(), kMaxRequestCount);
  if (request.boosts_size() > kMaxRequestBoosts)
    return Refuse("there are %d boosts; the limit is %d", request.boosts_size(), kMaxRequestBoosts);
  if (!request.sources().empty()) RETURN_IF_ERROR(ValidateSources(request));
  if (request.min_per_vector() > 0 && request.has_cap())
    return Refuse("min_per_vector and cap cannot both be kept; give one of them");
  if (std::cmp_greater(request.like_item_ids_size(), kMaxRequestVectors))
    return Refuse("like_item_ids has %d ids; the limit is %d", request.like_item_ids_size(),
                  kMaxRequestVectors);
  if (!request.like_item_ids().empty() && !request.query_vectors().empty())
    return Refuse("like_item_ids and query_vectors both take the tower's place; give one of them");
  if (request.generation() > 0 && request.generation() < request.min_generation())
    return Refuse("generation is below min_generation, so no answer can meet both");
  if (!request.routing_id().empty() && !request.routing_key().empty())
    return Refuse("routing_id and routing_key are two forms of one key; give one of them");
  if (!request.query_vectors().empty()) RETURN_IF_ERROR(ValidateQueryVectors(request));
  return request.features().empty() ? absl::OkStatus() : ValidateFeatures(request);
}

}  // namespace genpin
