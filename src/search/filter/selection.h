// What a request asks of its items besides their products: its filter, its cap, its Bloom filter and its
// boosts.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "search/filter/bloom_filter.h"
#include "search/filter/boosts.h"
#include "search/filter/filter.h"

namespace genpin {

// With those in branches.
inline constexpr size_t kMostConditions = 256;
// In all of a filter's lists together.
inline constexpr size_t kMostFilterValues = 50'000;

// The fields of a request, unchecked.
struct SelectionRequest {
  struct Condition {
    std::string_view attribute;
    std::vector<std::string_view> any_of;
    std::vector<std::string_view> none_of;
    std::optional<double> min;
    std::optional<double> max;
    std::span<const int64_t> any_of_ints;
    std::span<const int64_t> none_of_ints;
    bool allow_missing = false;
    std::optional<int64_t> min_int;
    std::optional<int64_t> max_int;
    std::vector<std::vector<Condition>> either;
  };
  struct Cap {
    std::string_view attribute;
    uint32_t most = 0;
  };
  struct Boost {
    float weight = 0;
    std::vector<Condition> when;
    std::string_view attribute;
    double origin = 0;
    double half_life = 0;
    size_t place = 0;  // in the list that the client knows it by
  };

  std::vector<Condition> filter;
  std::optional<Cap> cap;
  std::string_view exclude_bloom;
  std::vector<Boost> boosts;
};

// Going through the eligible items best first, an answer skips one whose value already has `most`. Items
// without a value are not capped.
struct Cap {
  bool operator==(const Cap&) const = default;

  uint32_t attribute = 0;  // of single strings or int64s
  uint32_t most = 0;       // at least 1
};

// It holds for the generation whose schema it was checked against.
struct Selection {
  // INVALID_ARGUMENT, with a message for the client, if the request is beyond a limit, names an unknown
  // attribute or one of the wrong type, or has a condition that tests nothing. The result points into
  // `request.exclude_bloom`, and into nothing else.
  static absl::StatusOr<Selection> Check(const SelectionRequest& request, const Schema& schema);

  bool empty() const { return filter.empty() && !cap && seen.empty() && boosts.empty(); }

  Filter filter;
  std::optional<Cap> cap;
  BloomFilter seen;
  Boosts boosts;
};

// INVALID_ARGUMENT, with a message for the client, if there is none of that name.
absl::StatusOr<uint32_t> AttributeNumber(std::string_view name, const Schema& schema);

}  // namespace genpin
