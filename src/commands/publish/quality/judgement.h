// Whether an export is fit to replace the serving generation, by what both make of the same requests. No I/O.
#pragma once

#include <cmath>
#include <optional>
#include <span>
#include <string>

#include "commands/publish/quality/appraisals.h"
#include "genpin/internal/manifest.pb.h"

namespace genpin {

// With fewer users, chance hides losses that should hold an export.
inline constexpr size_t kAmpleUsers = 1000;

// Goes by the holdout if there is one, and by the sample too unless the holdout is large enough to show a
// loss. `before` is the serving generation's manifest. A sample that shows nothing of either generation, or
// that was cut short, is a doubt, unless `any_sample` is set.
pb::Judgement Judge(const Appraisals& appraisals, const pb::Manifest& before, bool any_sample = false);

// The half of a pair that may be the cause of a doubt.
enum class Suspect : uint8_t { kItems, kEitherHalf, kNeither };
// `text` completes "generation 7 ...". An empty one is no doubt.
void AddDoubt(Suspect suspect, std::string text, pb::Judgement& judgement);

// Users for whom a new generation does worse than the serving one, and better.
struct Duel {
  static constexpr double kStandardErrors = 3;

  double lost = 0;
  double gained = 0;

  // Counts one user, by the rank of the next view.
  void CompareRanks(const Appraisal& fresh, const Appraisal& serving, size_t user);
  double error() const { return std::sqrt(lost + gained); }
  bool clearly_lost() const { return lost - gained > kStandardErrors * error(); }
};

// Whether training went on from the serving tower, and has hardly moved the usual user.
bool IsWarmStart(const Appraisal& fresh, const Appraisal& serving);

double Length(std::span<const float> vector);
// Nothing for a vector of zeros, or across a change of dimension.
std::optional<double> Cosine(std::span<const float> a, std::span<const float> b);

}  // namespace genpin
