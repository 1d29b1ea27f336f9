#include "commands/load/load.h"

#include <fcntl.h>

#include <algorithm>
#include <cmath>
#include <ctime>
#include <list>
#include <map>
#include <optional>

#include "absl/strings/str_format.h"
#include "absl/time/clock.h"
#include "base/status.h"
#include "base/threads.h"
#include "commands/load/http_client.h"
#include "commands/load/sender.h"
#include "commands/load/tally.h"

namespace genpin {
namespace {

using Interface = LoadOptions::Interface;

constexpr absl::Duration kConnectTime = absl::Milliseconds(250);
constexpr absl::Duration kCollectInterval = absl::Milliseconds(50);
constexpr double kLaneBytes = 60e6;  // of requests, each second

// A sender's rate keeps each of its threads, and its connection's at the gateway, well under a core.
size_t SenderCount(const LoadOptions& options, std::span<const v1::CandidatesRequest> requests) {
  const double lane_rate = options.interface == Interface::kStream  ? 100'000
                           : options.interface == Interface::kUnary ? 30'000
                                                                    : 4'000;
  double bytes = 0;
  for (const v1::CandidatesRequest& request : requests) bytes += static_cast<double>(request.ByteSizeLong());
  const double lanes_each =
      std::max(1 / lane_rate, bytes / static_cast<double>(requests.size()) / kLaneBytes);
  return std::min<size_t>(std::ceil(options.rate * lanes_each), CoreCount());
}

absl::StatusOr<std::unique_ptr<Client>> Connect(const LoadOptions& options) {
  if (options.interface == Interface::kHttp) return ConnectOverHttp(options.gateways, options.security);
  ClientOptions client{.gateways = options.gateways, .tls_dir = options.security.tls_dir};
  if (options.interface == Interface::kUnary) client.transport = ClientOptions::Transport::kUnary;
  return Client::Connect(client);
}

class Run {
 public:
  explicit Run(const LoadOptions& options)
      : options_(options),
        sample_(options.record.empty() ? 0 : options.sample,
                options.rate * std::min<double>(options.seconds, 4)) {}

  // Before the run, so that a bad path does not waste one.
  absl::Status OpenRecord() {
    if (options_.record.empty()) return absl::OkStatus();
    constexpr int kReplace = O_WRONLY | O_CREAT | O_TRUNC;
    ASSIGN_OR_RETURN(sample_file_, File::Open(options_.record, kReplace));
    ASSIGN_OR_RETURN(events_file_, File::Open(options_.record.string() + ".events", kReplace));
    ASSIGN_OR_RETURN(details_file_, File::Open(options_.record.string() + ".details", kReplace));
    return absl::OkStatus();
  }

  absl::Status StartSenders(std::span<const v1::CandidatesRequest> requests) {
    std::vector<std::unique_ptr<Client>> clients(SenderCount(options_, requests));
    for (std::unique_ptr<Client>& client : clients) {
      ASSIGN_OR_RETURN(client, Connect(options_));
    }
    schedule_.rate = options_.rate / static_cast<double>(clients.size());
    schedule_.users = options_.users;
    if (options_.vary) schedule_.variation = &variation_.emplace(requests);
    schedule_.start =
        std::max(absl::Now() + kConnectTime,
                 absl::UnixEpoch() + absl::Seconds(options_.start_at - options_.warmup_seconds));
    schedule_.measure_from = schedule_.start + absl::Seconds(options_.warmup_seconds);
    schedule_.end = schedule_.measure_from + absl::Seconds(options_.seconds);
    for (std::unique_ptr<Client>& client : clients) {
      senders_.emplace_back(std::move(client), requests, schedule_, sample_);
    }
    return absl::OkStatus();
  }

  absl::StatusOr<pb::LoadSummary> Finish(const std::atomic<bool>& stop) {
    while (!stop && absl::Now() < schedule_.measure_from) absl::SleepFor(absl::Milliseconds(1));
    const std::clock_t cpu_before = std::clock();
    Tally tally(absl::ToUnixNanos(schedule_.measure_from));
    for (bool finished = false; !finished;) {
      absl::SleepFor(kCollectInterval);
      finished = true;
      for (Sender& sender : senders_) {
        if (stop) sender.Stop();
        const Sender::Harvest harvest = sender.Collect();
        RETURN_IF_ERROR(Count(harvest, tally));
        finished &= harvest.finished;
      }
    }
    const double cpu_us = 1e6 * static_cast<double>(std::clock() - cpu_before) / CLOCKS_PER_SEC;
    if (sample_file_) RETURN_IF_ERROR(sample_.Write(*sample_file_));

    pb::LoadSummary summary = tally.Summary();
    summary.set_generator_cpu_us(std::round(10 * cpu_us / std::max(summary.sent(), 1U)) / 10);
    summary.set_generator_max_lag_ms(static_cast<double>(absl::ToInt64Microseconds(max_lag_)) / 1000);
    if (!first_refusal_.ok()) summary.set_first_refusal(first_refusal_.ToString());
    return summary;
  }

 private:
  absl::Status Count(const Sender::Harvest& harvest, Tally& tally) {
    for (const Event& event : harvest.events) tally.Add(event);
    first_refusal_.Update(harvest.first_refusal);
    max_lag_ = std::max(max_lag_, harvest.max_lag);
    if (!events_file_ || !details_file_) return absl::OkStatus();
    const size_t count = harvest.events.size();
    const size_t first = std::exchange(recorded_, recorded_ + count);
    RETURN_IF_ERROR(events_file_->Write(first * sizeof(Event), harvest.events.data(), count * sizeof(Event)));
    return details_file_->Write(first * sizeof(EventDetails), harvest.details.data(),
                                count * sizeof(EventDetails));
  }

  const LoadOptions& options_;
  Schedule schedule_;
  Reservoir sample_;
  std::optional<File> sample_file_;
  std::optional<File> events_file_;
  std::optional<File> details_file_;
  size_t recorded_ = 0;
  std::optional<Variation> variation_;
  absl::Status first_refusal_;
  absl::Duration max_lag_;
  std::list<Sender> senders_;
};

}  // namespace

absl::StatusOr<pb::LoadSummary> RunLoad(const LoadOptions& options,
                                        std::span<const v1::CandidatesRequest> requests,
                                        const std::atomic<bool>& stop) {
  const bool positive = options.rate > 0 && options.seconds > 0 && options.warmup_seconds >= 0;
  if (!positive || options.rate * options.seconds > 4e9) {
    return absl::InvalidArgumentError(
        "the rate and the seconds must be above 0, for at most 4e9 requests in all");
  }
  // On a busy machine, a wait for a core would count as the latency of the system under test.
  AskForShortTurns();
  Run run(options);
  RETURN_IF_ERROR(run.OpenRecord());
  RETURN_IF_ERROR(run.StartSenders(requests));
  return run.Finish(stop);
}

std::string Describe(const pb::LoadSummary& summary) {
  std::string text = absl::StrFormat(
      "sent %d: %d complete (%d of them late), %d partial, %d refused\n"
      "latency in ms: p50 %.2f, p99 %.2f, p99.9 %.2f, max %.2f; p99 of the worst 10 s %.2f, and 1 s %.2f\n"
      "generator: %.1f us of CPU a request, at most %.1f ms behind its schedule\n",
      summary.sent(), summary.complete(), summary.late(), summary.partial(), summary.refused(),
      summary.p50_ms(), summary.p99_ms(), summary.p999_ms(), summary.max_ms(), summary.worst_window_p99_ms(),
      summary.worst_second_p99_ms(), summary.generator_cpu_us(), summary.generator_max_lag_ms());
  for (const auto& [code, count] : std::map(summary.refusals().begin(), summary.refusals().end())) {
    absl::StrAppend(&text, "refused with ", code, ": ", count, "\n");
  }
  if (summary.refused() > 0) {
    absl::StrAppendFormat(&text, "p99 of refusals %.2f ms; the first: %s\n", summary.refusal_p99_ms(),
                          summary.first_refusal());
  }
  return text + (summary.sustained() ? "sustained\n" : "not sustained\n");
}

}  // namespace genpin
