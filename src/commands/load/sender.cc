#include "commands/load/sender.h"

#include <algorithm>

#include "absl/base/prefetch.h"
#include "absl/time/clock.h"

namespace genpin {
namespace {

// Requests that fall due within one tick leave together. Their wait counts in their latency.
constexpr absl::Duration kTick = absl::Milliseconds(1);
// After a stall, the backlog leaves in batches of this size, which can go to different gateways.
constexpr size_t kMaxBatch = 256;
constexpr absl::Duration kStopCheck = absl::Milliseconds(100);

// The hardware follows a longer array by itself.
template <typename T>
void Prefetch(std::span<T> values) {
  const auto bytes = std::as_bytes(values);
  for (size_t at = 0; at < std::min<size_t>(bytes.size(), 1024); at += ABSL_CACHELINE_SIZE) {
    absl::PrefetchToLocalCache(&bytes[at]);
  }
}

}  // namespace

Sender::Sender(std::unique_ptr<Client> client, std::span<const v1::CandidatesRequest> requests,
               Schedule schedule, Reservoir& sample)
    : requests_(requests),
      schedule_(schedule),
      sample_(sample),
      client_(std::move(client)),
      sender_([this](const std::stop_token& stop) { Run(stop); }) {}

void Sender::Run(const std::stop_token& stop) {
  const auto gap = [this] { return absl::Seconds(absl::Exponential(random_, schedule_.rate)); };
  absl::Time due = schedule_.start + gap();
  absl::Time next_tick = schedule_.start;
  std::vector<Draw> drawn;
  while (due < schedule_.end && !stop.stop_requested()) {
    const absl::Time now = absl::Now();
    if (const absl::Duration wait = std::max(due, next_tick) - now; wait > absl::ZeroDuration()) {
      absl::SleepFor(std::min(wait, kStopCheck));
      continue;
    }
    if (due >= schedule_.measure_from) {
      const absl::MutexLock lock(mutex_);
      harvest_.max_lag = std::max(harvest_.max_lag, now - due);
    }
    drawn.clear();
    for (; due <= now && due < schedule_.end && drawn.size() < kMaxBatch; due += gap()) {
      drawn.push_back({absl::Uniform<size_t>(random_, 0, requests_.size()), due});
    }
    if (due > now) next_tick = now + kTick;
    client_->Send(QueriesFor(drawn));
  }
  --unfinished_;
}

std::vector<ClientQuery> Sender::QueriesFor(std::span<const Draw> drawn) {
  // A large file of requests is not in cache, and misses that are asked for together overlap.
  for (const Draw& draw : drawn) Prefetch(requests_.subspan(draw.request, 1));
  for (const Draw& draw : drawn) {
    Prefetch(std::span(requests_[draw.request].item_ids()));
    Prefetch(std::span(requests_[draw.request].weights()));
  }
  std::vector<ClientQuery> queries;
  queries.reserve(drawn.size());
  for (const Draw& draw : drawn) queries.push_back(QueryFor(draw));
  return queries;
}

ClientQuery Sender::QueryFor(const Draw& draw) {
  v1::CandidatesRequest request = requests_[draw.request];
  if (schedule_.variation != nullptr) schedule_.variation->Apply(request, random_);
  VaryWeights(request, random_);
  if (schedule_.users > 0 && request.routing_key().empty() && request.routing_id().empty())
    request.set_routing_key(std::to_string(absl::Uniform<uint64_t>(random_, 0, schedule_.users)));
  if (draw.due < schedule_.measure_from) return {std::move(request), [](const Outcome&) {}};

  ++unfinished_;
  const double ticket = absl::Uniform(random_, 0.0, 1.0);
  if (!sample_.Wants(ticket)) {
    return {std::move(request), [this, draw](const Outcome& outcome) {
              Note(draw, outcome);
              --unfinished_;
            }};
  }
  request.set_return_user_vector(true);
  return {request, [this, draw, ticket, request](const Outcome& outcome) mutable {
            Reservoir::Entry entry{.request = std::move(request), .event = Note(draw, outcome)};
            if (outcome.status.ok()) {
              entry.outcome = *outcome.response;
            } else {
              entry.outcome = outcome.status;
            }
            sample_.Add(ticket, std::move(entry));
            --unfinished_;
          }};
}

Event Sender::Note(const Draw& draw, const Outcome& outcome) {
  EventDetails details{.request = draw.request};
  Event event{.sent_ns = absl::ToUnixNanos(draw.due),
              .received_ns = absl::ToUnixNanos(outcome.received),
              .code = static_cast<uint16_t>(outcome.status.code()),
              .gateway = static_cast<uint8_t>(outcome.gateway)};
  if (const v1::CandidatesResponse* response = outcome.response) {
    details.position = response->position();
    event.generation = response->generation();
    event.items = response->item_ids_size();
    event.missing_shards = response->missing_shards_size();
    event.partial = response->partial() ? 1 : 0;
  }
  const absl::MutexLock lock(mutex_);
  harvest_.events.push_back(event);
  harvest_.details.push_back(details);
  harvest_.first_refusal.Update(outcome.status);
  return event;
}

Sender::Harvest Sender::Collect() {
  const bool finished = unfinished_ == 0;
  const absl::MutexLock lock(mutex_);
  harvest_.finished = finished;
  return std::exchange(harvest_, {});
}

}  // namespace genpin
