#include "roles/controller/cutover/bake.h"

#include <cmath>
#include <ranges>
#include <utility>

#include "absl/strings/str_format.h"
#include "rollout/record/canary.h"
#include "rollout/record/record.h"

namespace genpin {
namespace {

constexpr std::chrono::seconds kTurn{30};
// The figures are looked at many times a second, and the requests of a batch share their fate.
constexpr double kStandardErrors = 5;
constexpr double kLeastEvents = 10;
// Of all requests. The service's own targets are 99.9% complete, and 99% in time.
constexpr double kNegligibleFailures = 0.001;
constexpr double kNegligibleDelays = 0.01;

struct Share {
  double count = 0;
  double of = 0;

  double value() const { return count / of; }
};

// Empty unless the canary's share is over twice the other, by more than `negligible` and more than chance.
std::string Exceeds(Share canary, Share stable, double negligible, std::string_view what) {
  if (canary.count < kLeastEvents || stable.of == 0) return "";
  const double pooled = Share{canary.count + stable.count, canary.of + stable.of}.value();
  const double error = std::sqrt(pooled * (1 - pooled) * ((1 / canary.of) + (1 / stable.of)));
  if (canary.value() <= (2 * stable.value()) + negligible + (kStandardErrors * error)) return "";
  return absl::StrFormat("%.1f%% of its %s, and %.1f%% of the stable generation's", 100 * canary.value(),
                         what, 100 * stable.value());
}

double Events(const pb::CanaryReport& report) {
  return report.failed_alone() + report.canary().answered() + report.canary().refused() +
         report.stable().answered() + report.stable().refused();
}

}  // namespace

std::string FaresWorse(const pb::CanaryReport& figures) {
  const auto compare = [&](auto share, double negligible, std::string_view what) {
    return Exceeds(share(figures.canary()), share(figures.stable()), negligible, what);
  };
  const auto refused = [](const pb::ArmCounts& arm) {
    return Share{arm.refused(), arm.refused() + arm.answered()};
  };
  const auto partial = [](const pb::ArmCounts& arm) { return Share{arm.partial(), arm.answered()}; };
  std::string worse = compare(refused, kNegligibleFailures, "requests failed");
  if (worse.empty()) worse = compare(partial, kNegligibleFailures, "answers were partial");
  const int bounds = std::min(figures.canary().late_size(), figures.stable().late_size());
  for (int bound = 0; bound < bounds && worse.empty(); ++bound) {
    worse = compare([&](const pb::ArmCounts& arm) { return Share{arm.late(bound), arm.answered()}; },
                    kNegligibleDelays, absl::StrFormat("answers took over %d ms", kLateMs << bound));
  }
  return worse;
}

void Bake::Observe(const pb::Record& record, const LiveNodes& nodes, Instant now) {
  now_ = now;
  if (!began_) began_ = turned_ = now;
  for (const pb::NodeStatus& node : std::views::values(nodes)) {
    if (!BelongsTo(node, record.config()) ||
        node.canary_report().generation() != record.canary().generation().id())
      continue;
    // What etcd lists may be older than what a probe has brought.
    pb::CanaryReport& known = reports_[node.member().incarnation()];
    if (Events(node.canary_report()) >= Events(known)) known = node.canary_report();
  }
  total_.Clear();
  for (const pb::CanaryReport& report : std::views::values(reports_)) AddCounts(report, total_);
  if (now - turned_ >= kTurn) {
    turn_before_ = std::exchange(last_turn_, total_);
    turned_ = now;
  }
  pb::CanaryReport recent = total_;
  AddCounts(turn_before_, recent, -1);
  worse_ = FaresWorse(recent);
  if (worse_.empty()) worse_ = FaresWorse(total_);
  worse_since_ = worse_.empty() ? std::nullopt : std::optional(worse_since_.value_or(now));
}

std::string Bake::Fault() const {
  if (total_.failed_alone() > 0)
    return absl::StrCat("it failed on a live request that the stable generation takes (", total_.failure(),
                        ")");
  if (worse_since_ && now_ - *worse_since_ >= kWorseFor) return worse_;
  if (reply_.word == JudgeReply::Word::kObjection)
    return absl::StrCat("its judge objected (", reply_.text, ")");
  if (!silent_too_long_) return "";
  return absl::StrFormat("its judge was silent for %d s (%s)", kJudgePatience.count(), reply_.text);
}

Bake::Decision Bake::Decide(const pb::Record& record) const {
  const pb::Canary& canary = record.canary();
  const pb::CanaryTerms& terms = canary.terms();
  const uint64_t id = canary.generation().id();
  if (std::string fault = Fault(); !fault.empty()) return {pb::Canary::RETREAT, std::move(fault)};
  if (canary.course() == pb::Canary::PROMOTION) return {pb::Canary::PROMOTION};
  if (terms.bake_seconds() == 0) {
    return {.text =
                absl::StrFormat("`genpin promote %d` or `genpin rollback --to %d`", id, record.floor().id())};
  }
  if (!IsOver(terms) || worse_since_) {
    // Each new text is a write to etcd.
    const double tenths = std::min(9.0, std::floor(10 * Seconds() / terms.bake_seconds()));
    return {.text = absl::StrFormat("generation %d to bake for %g s (%.0f%% done)", id, terms.bake_seconds(),
                                    10 * tenths)};
  }
  if (total_.canary().answered() < kLeastCanaryAnswers) {
    // Gateways report about once a second.
    if (Seconds() < terms.bake_seconds() + kWorseFor.count())
      return {.text = absl::StrFormat("generation %d to answer %d requests", id, kLeastCanaryAnswers)};
    return {pb::Canary::RETREAT,
            absl::StrFormat("it answered %.0f requests in its bake, and a promotion needs %d; only requests "
                            "with a routing_key count",
                            total_.canary().answered(), kLeastCanaryAnswers)};
  }
  if (terms.judge().empty() || final_consent_) return {pb::Canary::PROMOTION};
  return {.text = absl::StrCat("the judge's consent to generation ", id)};
}

std::optional<pb::JudgeQuestion> Bake::NextQuestion(const pb::Record& record) {
  const pb::CanaryTerms& terms = record.canary().terms();
  if (!began_ || terms.judge().empty() || record.canary().course() != pb::Canary::UNDECIDED ||
      !Fault().empty())
    return std::nullopt;
  const bool final = IsOver(terms) && total_.canary().answered() >= kLeastCanaryAnswers;
  if (question_ && (question_->open || (question_->final == final && now_ - question_->at < kJudgeInterval)))
    return std::nullopt;
  question_ = {.at = now_, .final = final};
  pb::JudgeQuestion question;
  question.set_generation(record.canary().generation().id());
  question.set_stable_generation(record.floor().id());
  question.set_training_run(ClaimInHistory(record, record.canary().generation()).training_run());
  question.set_percent(terms.percent());
  question.set_seconds(std::floor(Seconds()));
  question.set_final(final);
  *question.mutable_canary() = total_.canary();
  *question.mutable_stable() = total_.stable();
  return question;
}

void Bake::Hear(JudgeReply reply) {
  if (!question_ || !std::exchange(question_->open, false)) return;
  reply_ = std::move(reply);
  final_consent_ = question_->final && reply_.word == JudgeReply::Word::kConsent;
  const bool silent = reply_.word == JudgeReply::Word::kNone;
  // Never for a single question, whose time a pause of this process may have taken.
  silent_too_long_ = silent && silent_since_ && now_ - *silent_since_ >= kJudgePatience;
  silent_since_ = silent ? std::optional(silent_since_.value_or(question_->at)) : std::nullopt;
}

}  // namespace genpin
