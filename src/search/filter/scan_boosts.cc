#include "search/filter/scan_boosts.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/raw_bytes.h"
#include "search/filter/scan_selection.h"

namespace genpin {
namespace {

// Then come the lengths, the levels and the boosts.
struct Header {
  uint8_t boosts;
  uint8_t lengths;
  uint8_t bands;
};

constexpr uint32_t kNoAttribute = UINT32_MAX;

// Then comes its `when`, as a ScanSelection.
struct BoostHeader {
  double origin;
  double half_life;
  float weight;
  uint32_t attribute;
  uint64_t when_bytes;
};

bool ConsumeFinite(std::string_view& bytes, size_t count, std::vector<double>& numbers) {
  numbers.resize(count);
  return Consume(bytes, numbers.data(), count) &&
         std::ranges::all_of(numbers, [](double number) { return std::isfinite(number); });
}

std::optional<Boost> ConsumeBoost(std::string_view& bytes, const Schema& schema) {
  BoostHeader own{};
  if (!Consume(bytes, &own) || own.when_bytes > bytes.size() || !std::isfinite(own.weight) ||
      own.weight == 0 || !std::isfinite(own.origin) || !std::isfinite(own.half_life) || own.half_life < 0)
    return std::nullopt;
  Boost boost{.weight = own.weight, .origin = own.origin, .half_life = own.half_life};
  if (own.attribute != kNoAttribute) {
    if (std::cmp_greater_equal(own.attribute, schema.size())) return std::nullopt;
    const pb::Attribute& attribute = schema[static_cast<int>(own.attribute)];
    if (!TakesRanges(attribute)) return std::nullopt;
    boost.attribute = own.attribute;
    boost.of_floats = attribute.type() == pb::Attribute::FLOAT;
  } else if (boost.decays()) {
    return std::nullopt;
  }
  if (own.when_bytes == 0) return boost;
  std::optional<ScanSelection> when = ScanSelection::Decode(bytes.substr(0, own.when_bytes), schema);
  if (!when || when->tests_hits()) return std::nullopt;
  bytes.remove_prefix(own.when_bytes);
  boost.when = std::move(when->masked);
  return boost;
}

}  // namespace

std::string ScanBoosts::Encode(std::span<const Boost> boosts, std::span<const double> lengths,
                               std::span<const double> levels) {
  const Header header{static_cast<uint8_t>(boosts.size()), static_cast<uint8_t>(lengths.size()),
                      static_cast<uint8_t>(1 + (levels.size() / boosts.size()))};
  std::string bytes;
  Append(bytes, &header);
  Append(bytes, lengths.data(), lengths.size());
  Append(bytes, levels.data(), levels.size());
  for (const Boost& boost : boosts) {
    const std::string when = ScanSelection::Encode({.filter = boost.when}, {});
    const BoostHeader own{boost.origin, boost.half_life, boost.weight, boost.attribute.value_or(kNoAttribute),
                          when.size()};
    Append(bytes, &own);
    bytes += when;
  }
  return bytes;
}

std::optional<ScanBoosts> ScanBoosts::Decode(std::string_view bytes, const Schema& schema) {
  Header header{};
  ScanBoosts decoded;
  std::vector<double> levels;
  if (!Consume(bytes, &header) || header.boosts == 0 || header.boosts > kMostBoosts || header.lengths == 0 ||
      header.bands == 0 || header.bands > kMostBands ||
      !ConsumeFinite(bytes, header.lengths, decoded.lengths) || std::ranges::min(decoded.lengths) < 0 ||
      !ConsumeFinite(bytes, (header.bands - size_t{1}) * header.boosts, levels))
    return std::nullopt;
  while (decoded.boosts.size() < header.boosts) {
    std::optional<Boost> boost = ConsumeBoost(bytes, schema);
    if (!boost) return std::nullopt;
    decoded.boosts.push_back(*std::move(boost));
  }
  if (!bytes.empty()) return std::nullopt;
  decoded.bands = BandsOf(decoded.boosts, levels);
  return decoded;
}

}  // namespace genpin
