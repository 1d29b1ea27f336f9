// The filters, caps, Bloom filters and boosts of a group's requests, checked against the generation that they
// pinned.
#pragma once

#include <algorithm>
#include <bitset>
#include <forward_list>
#include <span>
#include <string>

#include "absl/status/statusor.h"
#include "genpin/v1/candidates.pb.h"
#include "roles/gateway/metrics/attribute_use.h"
#include "search/filter/selection.h"
#include "search/plan/source.h"

namespace genpin {

inline bool HasOwnSelection(const v1::Source& source) {
  return !source.filter().empty() || !source.boosts().empty();
}

inline bool HasSelection(const v1::CandidatesRequest& request) {
  return !request.filter().empty() || request.has_cap() || !request.exclude_bloom().empty() ||
         !request.boosts().empty() || std::ranges::any_of(request.sources(), HasOwnSelection);
}

// One thread at a time. What it is made from must outlive it.
class Selections {
 public:
  // Every request needs a condition on each of the `required` attributes.
  Selections(const Schema& schema, std::span<const std::string> required)
      : schema_(schema), required_(required) {}

  // Null if the request has none of the four. The result lives as long as both this and the request.
  // It checks the request's `return_attributes` and all of its sources, and gives each of `sources` its own.
  absl::StatusOr<const Selection*> Add(const v1::CandidatesRequest& request, std::span<Source> sources = {});

  // Notes the attributes that the valid requests named.
  void Report(AttributeUse& use, Instant now) const;

 private:
  absl::StatusOr<const Selection*> Keep(const v1::CandidatesRequest& request, const v1::Source& source,
                                        std::bitset<kMostAttributes>& used);

  const Schema& schema_;
  std::span<const std::string> required_;
  std::forward_list<Selection> kept_;
  std::bitset<kMostAttributes> used_;
};

}  // namespace genpin
