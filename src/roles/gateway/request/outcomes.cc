#include "roles/gateway/request/outcomes.h"

#include <algorithm>
#include <utility>

#include "absl/time/clock.h"
#include "base/text.h"
#include "io/grpc/applied_fields.h"
#include "io/grpc/refusal.h"
#include "roles/gateway/generation.h"
#include "roles/gateway/request/answer_values.h"
#include "roles/gateway/request/explanation.h"
#include "roles/gateway/request/item_look_up.h"
#include "roles/gateway/request/request_vectors.h"

namespace genpin {
namespace {

// A cleared message keeps its memory, so a thread builds responses without allocating.
v1::ResponseBatch& ThreadBatch() {
  thread_local v1::ResponseBatch batch;
  return batch;
}

const absl::Status& AgeUnknown() {
  static const absl::Status kStatus = absl::UnavailableError(
      "the gateway stood still, and cannot tell whether the deadline has passed; if not, send the request "
      "again");
  return kStatus;
}

void TellCurrency(const Ticket& ticket, const Pin& pin, Instant arrived, v1::Currency& currency) {
  // A fence waits for every request's deadline. A permit says nothing of routes that had changed before it.
  const bool old_routes = ticket.lineup_version != 0 && ticket.lineup_version != pin.lineup_version;
  Duration left = (old_routes ? ticket.deadline : std::max(ticket.deadline, pin.permit_expiry)) - arrived;
  if (pin.lease_until != 0)
    left = std::min<Duration>(
        left, absl::ToChronoNanoseconds(absl::FromUnixSeconds(pin.lease_until) - absl::Now()));
  currency.set_current_ms(std::max(Duration(), left) / std::chrono::milliseconds(1));
  currency.set_takedown_version(pin.takedown_version);
  currency.set_routes_version(ticket.lineup_version);
  if (pin.canary_percent > 0) currency.set_canary(pin.canary_id);
}

// Whether one of the sources has. Unknown liked items count, so that the form of the response does not depend
// on them.
bool HasSeveralVectors(const v1::CandidatesRequest& request, const Query& query, size_t dim) {
  return std::ranges::any_of(request.sources(), [&](const v1::Source& source) {
    return source.like_item_ids().empty() ? query.vector.size() > dim : source.like_item_ids_size() > 1;
  });
}

}  // namespace

Outcomes::~Outcomes() {
  Deliver();
  CountRefusals();
  if (finished_work_ > 0) intake_.Finish(finished_work_, costly_);
  if (answered_ == nullptr) return;
  metrics_.latency.Add(latencies_);
  if (metrics_.models.several()) answered_->latency.Add(latencies_);
}

void Outcomes::Respond(Ticket& ticket, const Pin& pin, const Query& query, const Answer& answer,
                       uint64_t position, const ItemsAhead& ahead) {
  v1::CandidatesResponse& response = *BatchFor(ticket).add_responses();
  response.set_tag(ticket.request->tag());
  response.set_generation(pin.generation->key.id);
  // Its items were looked up earlier, and perhaps on other copies.
  response.set_position(ticket.found ? std::min(position, ticket.found->position) : position);
  response.set_cluster_id(pin.cluster_id);
  response.set_model(pin.generation->model.text());
  response.set_training_run(GatewayGeneration::Of(pin).training_run);
  for (const uint32_t field : FieldsToConfirm(*ticket.request)) response.add_applied_fields(field);
  if (ticket.request->return_currency())
    TellCurrency(ticket, pin, call_->arrived, *response.mutable_currency());
  response.mutable_item_ids()->Add(answer.item_ids.begin(), answer.item_ids.end());
  response.mutable_scores()->Add(answer.scores.begin(), answer.scores.end());
  if (query.sources.empty() ||
      HasSeveralVectors(*ticket.request, query, GatewayGeneration::Of(pin).searcher->dim()))
    response.mutable_vector_index()->Add(answer.vector_index.begin(), answer.vector_index.end());
  response.mutable_source_index()->Add(answer.source_index.begin(), answer.source_index.end());
  response.set_partial(!answer.missing_shards.empty());
  response.mutable_missing_shards()->Add(answer.missing_shards.begin(), answer.missing_shards.end());
  if (ticket.request->return_user_vector())
    response.mutable_user_vector()->Add(query.vector.begin(), query.vector.end());
  response.mutable_item_vectors()->Add(answer.item_vectors.begin(), answer.item_vectors.end());
  if (ticket.values != nullptr) ticket.values->WriteTo(response);
  if (const v1::CandidatesRequest& request = *ticket.request; request.has_explain_item_id()) {
    *response.mutable_explanation() = Explain(
        request,
        {*GatewayGeneration::Of(pin).searcher, pin.taken_down, query, answer, ahead, ticket.found->texts},
        ticket.found->Find(request.explain_item_id()), ticket.found->missing_shards);
  }
  if (!ticket.request->query_vectors().empty() && query.sources.empty())
    NumberAsRequested(*ticket.request, response);
  if (ticket.request->return_timing())
    *response.mutable_timing() = metrics_.timings.TimingOf(ticket, call_->arrived, BootClock::now());
  metrics_.timings.LogIfSlow(ticket, *call_, absl::StatusCode::kOk, now_);
  write_by_ = std::min(write_by_, ticket.deadline);

  latencies_.Add(now_ - call_->arrived);
  answered_ = ticket.model != nullptr ? ticket.model : &metrics_.models.Of({});
  if (ticket.arm != nullptr) ticket.arm->Answered(now_ - call_->arrived, response.partial());
}

void Outcomes::Refuse(Ticket& ticket, const absl::Status& cause) {
  const bool may_live = absl::IsDeadlineExceeded(cause) && ticket.call->doubt > Duration() &&
                        now_ < std::min(ticket.deadline + ticket.call->doubt, ticket.call->deadline);
  const absl::Status& why = may_live ? AgeUnknown() : cause;
  v1::Refusal& refusal = *BatchFor(ticket).add_refusals();
  refusal.set_tag(ticket.request->tag());
  refusal.set_code(why.raw_code());
  refusal.set_reason(ReasonOf(why));
  metrics_.timings.LogIfSlow(ticket, *call_, why.code(), now_);
  if (ticket.model != nullptr) {
    ticket.model->refused.Increment();
    // Else clients would shun the gateway, for the other models too.
    if (!ticket.model->name.is_default() && absl::IsUnavailable(why) &&
        refusal.reason() == v1::Refusal::REASON_UNSPECIFIED)
      refusal.set_reason(v1::Refusal::MODEL);
  }
  refusal.set_message(ValidUtf8(why.message()));
  // One that is refused before it has been given a model counts for all.
  std::string_view model;
  if (ticket.model != nullptr) model = ticket.model->name.text();
  if (ticket.request->model().empty()) model = metrics_.models.Of(ModelName::Default()).name.text();
  if (why.code() != refusal_.code() || model != refused_model_) {
    CountRefusals();
    refused_model_ = model;
    refusal_ = why;
  }
  ++refusals_;
  // Each catalog lacks some of the items that callers name.
  if (ticket.arm != nullptr && !absl::IsNotFound(why)) ticket.arm->Failed();
}

v1::ResponseBatch& Outcomes::BatchFor(Ticket& ticket) {
  if (ticket.call != call_) Deliver();
  call_ = std::exchange(ticket.call, nullptr);
  if (ticket.started) finished_work_ += ticket.work;
  costly_ = ticket.costly;
  return ThreadBatch();
}

void Outcomes::Deliver() {
  if (call_ == nullptr) return;
  std::exchange(call_, nullptr)->Deliver(ThreadBatch(), std::exchange(write_by_, Instant::max()));
  ThreadBatch().Clear();
}

void Outcomes::CountRefusals() {
  if (refusals_ > 0) metrics_.CountRefusals(refusal_, std::exchange(refusals_, 0), refused_model_);
}

}  // namespace genpin
