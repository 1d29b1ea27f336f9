#include "search/plan/loss_bound.h"

#include <Eigen/Core>
#include <algorithm>
#include <bit>
#include <numeric>
#include <span>
#include <tuple>
#include <utility>
#include <vector>

namespace genpin {
namespace {

// A case less likely than this is left out, and counts as the worst.
constexpr double kNegligible = 1e-12;
// Over this chance the bound is taken for 1.
constexpr double kMostChance = 0.3;

// That of all counts up to 200.
constexpr std::integral_constant<uint32_t, 11> kUsualFatal;

// The joint law of how many groups have failed and how many items are lost, as items join in the order of
// their chances. A group has failed if it drew under the latest. Only losses under `fatal` are kept.
template <class Count>
class Losses {
 public:
  void Start(Count fatal, uint32_t groups) {
    fatal_ = fatal;
    groups_ = groups;
    laws_.assign(fatal, 0);
    laws_[0] = 1;
    own_.assign(2 * fatal, 0);
    chance_ = mean_ = left_out_ = 0;
  }

  void Add(double chance, uint32_t items) {
    FailMore((chance - chance_) / (1 - chance_));
    for (size_t failed = 1; failed < rows(); ++failed) Deal(failed, items);
    chance_ = chance;
    mean_ += chance * items;
  }

  // The mean of max(0, S - a) is that of S, less a, plus that of max(0, a - S).
  double Bound() {
    constexpr double kRounding = 1e-11;
    double least = 1;
    double excess = mean_ + kRounding;
    double at_most = left_out_;
    for (uint32_t a = 0; a < fatal_; ++a) {
      least = std::min(least, excess / (fatal_ - a));
      for (size_t failed = 0; failed < rows(); ++failed) at_most += Law(failed)[a];
      excess -= 1 - at_most;
    }
    return least;
  }

 private:
  size_t rows() const { return laws_.size() / fatal_; }
  std::span<double> Law(size_t failed) { return std::span(laws_).subspan(failed * fatal_, fatal_); }

  // Moves a law into `own_`, and returns its sum.
  double Take(size_t failed) {
    double* const law = Law(failed).data();
    double sum = 0;
    for (uint32_t lost = 0; lost < fatal_; ++lost) sum += own_[fatal_ + lost] = std::exchange(law[lost], 0);
    return sum;
  }

  // Calls `visit(k, its chance)` for a binomial law, for k up to `last`. What `mass` of cases would have
  // beyond that does not matter, and a negligible tail is left out.
  void Binomial(uint32_t tries, double chance, uint32_t last, double mass, auto visit) {
    const double odds = chance / (1 - chance);
    double share = __builtin_powi(1 - chance, static_cast<int>(tries));
    for (uint32_t k = 0; k <= std::min(tries, last); ++k) {
      const double ratio = odds * (tries - k) / (k + 1);
      if (ratio < 0.5 && share * mass < kNegligible) {
        left_out_ += 2 * share * mass;
        return;
      }
      visit(k, share);
      share *= ratio;
    }
  }

  // Adds a share of `own_` to a law, with so many more items lost.
  void Give(size_t failed, uint32_t more, double share) {
    double* __restrict const law = Law(failed).data();
    const double* __restrict const own = &own_[fatal_ - more];
    for (uint32_t lost = 0; lost < fatal_; ++lost) law[lost] += share * own[lost];
  }

  void FailMore(double chance) {
    for (size_t failed = rows(); failed-- > 0;) {
      Binomial(groups_ - failed, chance, groups_, Take(failed), [&](uint32_t more, double share) {
        if (failed + more >= rows()) laws_.resize((failed + more + 1) * fatal_);
        Give(failed + more, 0, share);
      });
    }
  }

  void Deal(size_t failed, uint32_t items) {
    const double mass = Take(failed);
    if (failed == groups_) return Give(failed, std::min<uint32_t>(items, fatal_), 1);
    Binomial(items, static_cast<double>(failed) / groups_, fatal_ - 1, mass,
             [&](uint32_t more, double share) { Give(failed, more, share); });
  }

  Count fatal_{};
  uint32_t groups_ = 1;
  std::vector<double> laws_;  // [groups that failed, items lost]
  std::vector<double> own_;   // a law, after as many zeros
  double chance_ = 0;
  double mean_ = 0;
  double left_out_ = 0;
};

template <class Count>
double BoundOf(const ChanceCounts& counts, Count fatal, uint32_t groups) {
  thread_local Losses<Count> losses;
  losses.Start(fatal, groups);
  for (int code = kNoChance - 1; code >= 0; --code) {
    if (counts[code] == 0) continue;
    // The chance that no group fails must not underflow.
    if (ChanceOf(code) > kMostChance || ChanceOf(code) * groups > 500) return 1;
    losses.Add(ChanceOf(code), counts[code]);
  }
  return losses.Bound();
}

// The chances of 0 to `fatal` - 1 losses in one group, if it gets a Poisson number of each code's items.
Eigen::VectorXd PoissonLossesOfAGroup(const ChanceCounts& counts, uint32_t fatal, uint32_t groups) {
  // For each stretch in which the group's number may fall: the mean loss, and a term of the law.
  Eigen::Array<double, Eigen::Dynamic, 1, Eigen::ColMajor, 256> means(256);
  auto terms = decltype(means)(256);
  Eigen::Index stretches = 0;
  double items = 0;
  double end = 1;
  for (size_t code = 0; code < counts.size(); ++code) {
    if (counts[code] == 0 && code != kNoChance) continue;
    means[stretches] = items / groups;
    terms[stretches++] = std::exchange(end, kChances[code]) - kChances[code];
    items += counts[code];
  }
  means.conservativeResize(stretches);
  terms.conservativeResize(stretches);
  terms *= means.unaryExpr([](double mean) { return std::exp(-mean); });
  Eigen::VectorXd law(fatal);
  for (double lost = 0; double& chance : law) {
    chance = terms.sum();
    terms *= means * (1 / ++lost);
  }
  return law;
}

// Of two independent counts, as far as their own laws go.
Eigen::VectorXd LawOfSum(const Eigen::VectorXd& one, const Eigen::VectorXd& other) {
  const Eigen::VectorXd reversed = other.reverse();
  Eigen::VectorXd law(one.size());
  for (Eigen::Index sum = 0; sum < law.size(); ++sum)
    law[sum] = one.head(sum + 1).dot(reversed.tail(sum + 1));
  return law;
}

// Tries each of `joins` in turn: a code joins one that is at most so much worse.
bool WithinWhenJoined(const ChanceCounts& counts, uint32_t fatal, uint32_t groups, double limit,
                      std::initializer_list<int> joins) {
  return std::ranges::any_of(joins, [&](int most) {
    ChanceCounts raised{};
    for (int code = 0, joined = -kNoChance; code < kNoChance; ++code) {
      if (counts[code] == 0) continue;
      if (code > joined + most) joined = code;
      raised[joined] += counts[code];
    }
    return LossBound(raised, fatal, groups) <= limit;
  });
}

// A set that is known to pass, and so does any that has no more items at or under each code. It grows to
// cover the sets that pass. Once it has often failed to, they have changed, and it begins again.
struct Envelope {
  static constexpr int kMostFailures = 256;

  std::tuple<uint32_t, uint32_t, double> terms;
  ChanceCounts running_sums{};
  int failures = 0;
};

// The calling thread's.
Envelope& EnvelopeFor(const decltype(Envelope::terms)& terms) {
  thread_local std::array<Envelope, 4> envelopes;
  thread_local size_t made = 0;
  auto* const known = std::ranges::find(envelopes, terms, &Envelope::terms);
  return known != envelopes.end() ? *known : envelopes[made++ % envelopes.size()] = {terms};
}

}  // namespace

double LossBound(const ChanceCounts& counts, uint32_t fatal, uint32_t groups) {
  // The usual one is worth its unrolled loops.
  return fatal == kUsualFatal ? BoundOf(counts, kUsualFatal, groups) : BoundOf(counts, fatal, groups);
}

// Given the groups' numbers, the items are lost independently. A Poisson law with the same mean only raises
// the bound, and makes the losses a sum over independent groups.
double RoughLossBound(const ChanceCounts& counts, uint32_t fatal, uint32_t groups) {
  const Eigen::VectorXd one = PoissonLossesOfAGroup(counts, fatal, groups);
  Eigen::VectorXd law = one;
  for (int bit = std::bit_width(groups) - 2; bit >= 0; --bit) {
    law = LawOfSum(law, law);
    if (((groups >> bit) & 1U) != 0) law = LawOfSum(law, one);
  }
  // A law is a sum of up to 256 rounded terms, and each group repeats its error.
  double excess = 1e-13 * groups * fatal;
  for (size_t code = 0; code < counts.size(); ++code) excess += kChances[code] * counts[code];
  double least = 1;
  double at_most = 0;
  for (uint32_t a = 0; a < fatal; ++a) {
    least = std::min(least, excess / (fatal - a));
    at_most += law[a];
    excess -= 1 - at_most;
  }
  return least;
}

bool LossBoundWithin(const ChanceCounts& counts, uint32_t fatal, uint32_t groups, double limit) {
  if (fatal > kUsualFatal && RoughLossBound(counts, fatal, groups) <= limit) return true;
  Envelope& envelope = EnvelopeFor({fatal, groups, limit});
  ChanceCounts sums;
  std::partial_sum(counts.begin(), counts.end(), sums.begin());
  std::ranges::transform(sums, envelope.running_sums, sums.begin(), std::ranges::max);
  if (sums == envelope.running_sums) return true;

  ChanceCounts grown;
  std::adjacent_difference(sums.begin(), sums.end(), grown.begin());
  if (WithinWhenJoined(grown, fatal, groups, limit, {5})) {
    envelope.running_sums = sums;
    return true;
  }
  if (++envelope.failures == Envelope::kMostFailures) envelope = {envelope.terms};
  return WithinWhenJoined(counts, fatal, groups, limit, {20, 5, 0});
}

}  // namespace genpin
