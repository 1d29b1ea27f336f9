#include "commands/publish/quality/judgement.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <optional>
#include <ranges>

#include "absl/strings/str_format.h"
#include "commands/publish/identity/tower_identity.h"
#include "commands/publish/quantile.h"

namespace genpin {
namespace {

// The limits rest on the figures in journal/bugs/B035-quality-hold-compared-two-samples.md.

// The least share of the serving generation's hits. A warm start moves them less than training anew, and
// the very top of an answer is the least steady.
struct Bars {
  double at_top;
  double deeper;
};
constexpr Bars kWarm = {0.75, 0.93};
constexpr Bars kCold = {1.0 / 3, 0.8};
constexpr double kTop = 10;
constexpr double kWarmCosine = 0.97;  // of the median user
// Users watch what the serving generation offers. If it hits so much more than on its own sample, this one
// may be its traffic, and another generation gets so many times the places.
constexpr double kSignOfOwnTraffic = 0.03;
constexpr double kPlacesForOwnTraffic = 3;
constexpr double kMostDecline = 0.25;
// With fewer of the held-out views in either catalog, both generations miss nearly all of them.
constexpr double kLeastKnownViews = 0.1;
// With fewer users, chance hides even the loss of a third of the hits.
constexpr size_t kFewestUsers = 100;

constexpr double kMostOverlapRatio = 3;
constexpr double kNegligibleOverlap = 0.02;

// How many times longer than 99% of the vectors the longest may be: against the serving catalog, and alone.
constexpr double kMostLengthRatio = 3;
constexpr double kMostLengthAlone = 100;

struct Hits {
  double before = 0;
  double after = 0;
  Duel duel;

  bool under(double share) const { return after < share * before && duel.clearly_lost(); }
  bool likely_halved() const {
    return before > 0 && 2 * after <= before && duel.lost - duel.gained >= 2 * duel.error();
  }
};

class Comparison {
 public:
  Comparison(const Appraisal& fresh, const Appraisal& serving, const ExcerptPlan& plan,
             double earlier_hit_rate)
      : fresh_(fresh), serving_(serving), plan_(plan) {
    for (const std::vector<float>& user : serving.held_out.users) users_ += !user.empty();
    // Its own traffic explains that it does better than before, and not that another does worse than that.
    if (const Hits hits = HitsAmong(kAnswerLength, 1);
        hits.before > (earlier_hit_rate + kSignOfOwnTraffic) * users_ &&
        hits.after >= kCold.deeper * earlier_hit_rate * users_)
      places_ = kPlacesForOwnTraffic;
  }

  // Those whom the serving tower takes. It may need a feature that the sample no longer has.
  double users() const { return users_; }
  bool is_fair() const { return users_ > 0 && 2 * users_ >= static_cast<double>(fresh_.ranks.size()); }

  bool like_catalogs() const {
    int drawn = 0;
    int shared = 0;
    for (const int64_t id : fresh_.catalog.rows | std::views::keys) {
      drawn += plan_.Draws(id);
      shared += plan_.Draws(id) && serving_.catalog.rows.contains(id);
    }
    return 2 * shared > drawn || 2 * HitsAmong(INFINITY).before > users();
  }

  Hits HitsAmong(double best) const { return HitsAmong(best, places_); }
  Hits HitsAmong(double best, double places) const {
    Hits hits;
    for (size_t i = 0; i < fresh_.ranks.size(); ++i) {
      if (serving_.held_out.users[i].empty()) continue;
      const bool before = serving_.ranks[i] < best;
      const bool after = fresh_.ranks[i] < best * places;
      hits.before += before;
      hits.after += after;
      hits.duel.lost += before && !after;
      hits.duel.gained += after && !before;
    }
    return hits;
  }

  std::string LostItems() const {
    const Hits known = HitsAmong(INFINITY);
    if (!known.under(kWarm.deeper)) return "";
    return absl::StrFormat(
        "lacks the next view of %.0f%% of sample users, and the serving one that of %.0f%%",
        100 - Percent(known.after), 100 - Percent(known.before));
  }

  std::string FewerHits() const {
    const Bars bars = IsWarmStart(fresh_, serving_) ? kWarm : kCold;
    const auto items = static_cast<uint64_t>(serving_.catalog.items);
    std::vector<double> depths = {kAnswerLength, kTop};
    for (auto best = static_cast<uint64_t>(8 * kAnswerLength); 2 * best <= items; best *= 8)
      depths.push_back(static_cast<double>(best));
    for (const double best : depths) {
      const Hits hits = HitsAmong(best);
      // Few users cannot show even a total loss clearly, so a large one needs less proof.
      const bool likely = users() < kFewestUsers && best == kAnswerLength && hits.likely_halved();
      if (!likely && !hits.under(best == kTop ? bars.at_top : bars.deeper)) continue;
      return absl::StrFormat(
          "has the next view of %.1f%% of sample users among its best %.0f items, where the serving one has "
          "that of %.1f%%",
          Percent(HitsAmong(best, 1).after), best, Percent(hits.before));
    }
    return "";
  }

  std::string FewItemsFillAnswers() const {
    // Answers from a smaller catalog have more in common.
    const double most = kMostOverlapRatio * std::max(1.0, 1 / growth()) * serving_.overlap;
    const double chance = Duel::kStandardErrors * std::sqrt(fresh_.overlap / std::max(1.0, users()));
    if (!is_fair() || serving_.overlap == 0 || !like_catalogs() ||
        fresh_.overlap <= most + kNegligibleOverlap + chance)
      return "";
    return absl::StrFormat(
        "fills its answers with few items: two sample users have %.0f%% of theirs in common instead of "
        "%.0f%%",
        100 * fresh_.overlap, 100 * serving_.overlap);
  }

  // No hits against no hits would otherwise pass for a draw.
  std::string SampleTellsNothing() const {
    const Hits known = HitsAmong(INFINITY);
    const double in_either = known.before + known.duel.gained;
    if (!is_fair() || in_either >= kLeastKnownViews * users()) return "";
    return absl::StrFormat(
        "could not be compared with the serving one, since the newest view of %.0f%% of sample users is in "
        "neither catalog",
        100 - Percent(in_either));
  }

 private:
  double Percent(double count) const { return 100 * count / users(); }
  double growth() const {
    return static_cast<double>(fresh_.catalog.items) / static_cast<double>(serving_.catalog.items);
  }

  const Appraisal& fresh_;
  const Appraisal& serving_;
  const ExcerptPlan& plan_;
  double users_ = 0;
  double places_ = 1;
};

// How many times longer the longest vector is than nearly all others. 1 if nearly all are zeros.
double LongestOverUsual(const Excerpt& catalog, const ExcerptPlan& plan) {
  std::vector<double> lengths;
  for (const auto& [id, row] : catalog.rows) {
    if (plan.Draws(id)) lengths.push_back(Length(row));
  }
  const double usual = Quantile(std::move(lengths), 0.99);
  return usual > 0 ? catalog.longest / usual : 1;
}

std::string LongRows(const Appraisal& fresh, const Appraisal* serving, bool like_catalogs,
                     const ExcerptPlan& plan) {
  const double ratio = LongestOverUsual(fresh.catalog, plan);
  const double before = serving == nullptr ? 0 : kMostLengthRatio * LongestOverUsual(serving->catalog, plan);
  if (ratio <= (like_catalogs ? before : std::max(before, kMostLengthAlone))) return "";
  return absl::StrFormat(
      "has a vector that is %.0f times as long as 99%% of the others, and would head answers", ratio);
}

// On its own sample, or more if that is not known. Releases up to 0.4.0 counted hits at other depths.
double OwnHitRate(const pb::Manifest& manifest) {
  if (const size_t users = manifest.quality().users(); users > 0 && users < kFewestUsers) return 1;
  if (manifest.judgement().hit_rate() > 0) return manifest.judgement().hit_rate();
  double rate = 1;
  for (auto depth = static_cast<double>(manifest.index().items());
       const uint32_t hits : manifest.quality().hits()) {
    depth /= 2;
    if (depth >= kAnswerLength) rate = static_cast<double>(hits) / manifest.quality().users();
  }
  return rate;
}

// `earlier_hit_rate` is what the serving generation hit on such requests when it was published.
pb::Judgement JudgeOn(const Appraisal& fresh, const Appraisal* serving, const pb::Manifest& before,
                      double earlier_hit_rate, const ExcerptPlan& plan, bool any_sample = false) {
  pb::Judgement judgement;
  const auto own_hits = std::ranges::count_if(fresh.ranks, [](double rank) { return rank < kAnswerLength; });
  judgement.set_hit_rate(static_cast<float>(own_hits) /
                         static_cast<float>(std::max<size_t>(fresh.ranks.size(), 1)));
  if (serving == nullptr) {
    AddDoubt(Suspect::kItems, LongRows(fresh, nullptr, false, plan), judgement);
    return judgement;
  }
  const Comparison comparison(fresh, *serving, plan, earlier_hit_rate);
  const std::string blind = comparison.SampleTellsNothing();
  if (!any_sample) AddDoubt(Suspect::kNeither, blind, judgement);
  judgement.set_compared(comparison.is_fair() && !serving->lacks_feature && blind.empty());
  const std::string lost_items = comparison.LostItems();
  AddDoubt(Suspect::kItems, lost_items, judgement);
  if (lost_items.empty()) AddDoubt(Suspect::kEitherHalf, comparison.FewerHits(), judgement);
  AddDoubt(Suspect::kEitherHalf, comparison.FewItemsFillAnswers(), judgement);
  AddDoubt(Suspect::kItems, LongRows(fresh, serving, comparison.like_catalogs(), plan), judgement);

  const Hits hits = comparison.HitsAmong(kAnswerLength);
  judgement.set_serving_hit_rate(static_cast<float>(hits.before / std::max(1.0, comparison.users())));
  // Each step is given its error, or chance alone would add up to a decline. What is accepted starts anew.
  const double step = hits.before > 0 ? (hits.after + hits.duel.error()) / hits.before : 1;
  const double decline = std::max(0.0, 1 - ((1 - before.judgement().decline()) * step));
  if (!judgement.doubts().empty()) return judgement;
  if (decline > kMostDecline) {
    AddDoubt(Suspect::kNeither,
             absl::StrFormat("ends a row of generations that have lost %.0f%% of their hits in all",
                             100 * decline),
             judgement);
  } else {
    judgement.set_decline(static_cast<float>(decline));
  }
  return judgement;
}

// A file that was cut short would otherwise let anything pass. One who never had more users gets only a note.
std::string TooFewUsers(const Appraisals& all, const pb::Manifest& before) {
  const size_t users = std::max(all.fresh.sample.ranks.size() + all.unranked, all.fresh.holdout.ranks.size());
  if (users >= kFewestUsers || 2 * users >= before.quality().users()) return "";
  return absl::StrFormat(
      "could not be compared with the serving one, since the sample has only %d requests, where that one had "
      "at least %d",
      users, before.quality().users());
}

}  // namespace

void Duel::CompareRanks(const Appraisal& fresh, const Appraisal& serving, size_t user) {
  const double growth =
      std::max(1.0, static_cast<double>(fresh.catalog.items) / static_cast<double>(serving.catalog.items));
  lost += fresh.ranks[user] > serving.ranks[user] * growth;
  gained += fresh.ranks[user] < serving.ranks[user] * growth;
}

bool IsWarmStart(const Appraisal& fresh, const Appraisal& serving) {
  std::vector<double> known;
  for (size_t i = 0; i < fresh.ranks.size(); ++i) {
    if (const auto cosine = Cosine(fresh.held_out.users[i], serving.held_out.users[i]))
      known.push_back(*cosine);
  }
  // A tower of another form, such as one with a further feature, moves some users more than others.
  return IsTrainedOn(serving.weights, fresh.weights) && Quantile(std::move(known), 0.5) >= kWarmCosine;
}

double Length(std::span<const float> vector) {
  return std::sqrt(std::transform_reduce(vector.begin(), vector.end(), vector.begin(), 0.0));
}

std::optional<double> Cosine(std::span<const float> a, std::span<const float> b) {
  const double lengths = Length(a) * Length(b);
  if (a.size() != b.size() || lengths == 0 || !std::isfinite(lengths)) return std::nullopt;
  return std::transform_reduce(a.begin(), a.end(), b.begin(), 0.0) / lengths;
}

void AddDoubt(Suspect suspect, std::string text, pb::Judgement& judgement) {
  if (text.empty()) return;
  judgement.add_doubts(std::move(text));
  if (suspect == Suspect::kEitherHalf) judgement.set_doubts_tower(true);
}

pb::Judgement Judge(const Appraisals& appraisals, const pb::Manifest& before, bool any_sample) {
  const auto& [plan, fresh, serving, change, unranked] = appraisals;
  // A model hits more on its sample than on a holdout, and that is no sign of its own traffic.
  const double on_own_sample = std::max<double>(OwnHitRate(before), before.judgement().sample_hit_rate());
  pb::Judgement by_sample =
      JudgeOn(fresh.sample, serving ? &serving->sample : nullptr, before, on_own_sample, plan, any_sample);
  if (serving && !any_sample) AddDoubt(Suspect::kNeither, TooFewUsers(appraisals, before), by_sample);
  const size_t users = fresh.holdout.ranks.size();
  if (users == 0) return by_sample;
  pb::Judgement by_holdout =
      JudgeOn(fresh.holdout, serving ? &serving->holdout : nullptr, before, OwnHitRate(before), plan);
  by_holdout.set_sample_hit_rate(by_sample.hit_rate());
  const bool suffices =
      by_holdout.compared() && users >= std::clamp(fresh.sample.ranks.size(), kFewestUsers, kAmpleUsers);
  return suffices || by_sample.doubts().empty() ? by_holdout : by_sample;
}

}  // namespace genpin
