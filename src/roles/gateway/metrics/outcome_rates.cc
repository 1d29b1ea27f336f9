#include "roles/gateway/metrics/outcome_rates.h"

#include <utility>

#include "absl/strings/str_cat.h"
#include "base/text.h"

namespace genpin {
namespace {

// The example goes to etcd with every heartbeat, and from there to pages and logs.
constexpr size_t kLongestExample = 200;

// A refusal holds no value of its request. It may name a key that the client chose, in double quotes.
std::string WithoutQuotation(std::string_view message) {
  const size_t first = message.find('"');
  if (first == std::string_view::npos) return std::string(message);
  return absl::StrCat(message.substr(0, first), "\"...", message.substr(message.rfind('"')));
}

}  // namespace

void OutcomeRates::CountRefusals(const absl::Status& why, size_t count, std::string_view model) {
  const absl::MutexLock lock(mutex_);
  Tally& tally = tallies_[{why.code(), model}];
  tally.count += count;
  tally.example = why;
}

void OutcomeRates::CountRouted(const std::string& route) {
  const absl::MutexLock lock(mutex_);
  ++routed_[route];
}

void OutcomeRates::Report(double partial, Instant now, LoadReport& report) {
  const absl::MutexLock lock(mutex_);
  if (const double seconds = std::chrono::duration<double>(now - since_).count(); seconds >= 1) {
    since_ = now;
    partial_per_second_ = (partial - std::exchange(partial_before_, partial)) / seconds;
    route_rates_ = std::exchange(routed_, {});
    for (auto& [route, rate] : route_rates_) rate /= seconds;
    refusals_.clear();
    for (const auto& [key, tally] : std::exchange(tallies_, {})) {
      pb::Refusals& refusals = refusals_.emplace_back();
      refusals.set_code(absl::StatusCodeToString(key.first));
      refusals.set_model(key.second);
      refusals.set_per_second(static_cast<double>(tally.count) / seconds);
      refusals.set_example(ValidUtf8(WithoutQuotation(tally.example.message()).substr(0, kLongestExample)));
    }
  }
  report.partial_per_second = partial_per_second_;
  report.refusals = refusals_;
  report.route_rates = route_rates_;
}

}  // namespace genpin
