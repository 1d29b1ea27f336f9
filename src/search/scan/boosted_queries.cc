#include "search/scan/boosted_queries.h"

namespace genpin {

std::optional<BoostedQueries> BoostedQueries::Parse(const Sections& sections, const SiblingQueries& siblings,
                                                    size_t queries, const Schema& schema) {
  BoostedQueries parsed;
  for (const auto [first, bytes] : sections.Entries(SectionId::kBoosts)) {
    std::optional<ScanBoosts> own = ScanBoosts::Decode(bytes, schema);
    if (!own || first >= queries || siblings.FirstOf(first) != first ||
        own->lengths.size() != siblings.CountOf(first))
      return std::nullopt;
    parsed.members_.resize(queries);
    for (size_t query = first; const double length : own->lengths) {
      if (siblings.ScaleOf(query) != 1) return std::nullopt;
      parsed.members_[query++] = {static_cast<uint32_t>(parsed.all_.size()), length};
    }
    static_assert(kMostAttributes <= 64);
    const auto note = [&](uint32_t attribute) { parsed.attributes_ |= uint64_t{1} << attribute; };
    for (const Boost& boost : own->boosts) {
      if (boost.attribute) note(*boost.attribute);
      ForEachTest(boost.when, [&](const Condition& test) { note(test.attribute); });
    }
    parsed.all_.push_back(*std::move(own));
  }
  return parsed;
}

std::optional<double> BoostedQueries::BoostIn(size_t query, size_t band, const Attributes& attributes,
                                              size_t item) const {
  const ScanBoosts& own = Of(query);
  const std::optional<double> boost = BoostOf(own.boosts, attributes, item);
  return boost && BandWith(own.bands, *boost) == band ? boost : std::nullopt;
}

}  // namespace genpin
