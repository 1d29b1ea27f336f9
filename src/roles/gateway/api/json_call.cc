#include "roles/gateway/api/json_call.h"

#include <algorithm>

#include "absl/log/check.h"
#include "absl/strings/ascii.h"
#include "absl/strings/str_cat.h"
#include "base/request_limits.h"
#include "base/status.h"
#include "google/protobuf/json/json.h"
#include "io/grpc/server_call.h"
#include "io/json/read.h"
#include "io/json/write.h"
#include "roles/gateway/api/answer_room.h"
#include "roles/gateway/api/unsent.h"

namespace genpin {
namespace {

// Well over what the longest legal request has.
constexpr size_t kMaxValues = 262'144;
// The request, its cap and its map of features are objects. So is each feature, vector, source and boost, and
// each condition with the branch that it may have to itself.
constexpr size_t kMaxObjects = 3 + kMaxRequestFeatures + kMaxQueryVectors + kMaxRequestSources +
                               (size_t{1 + kMaxRequestSources} * kMaxRequestBoosts) +
                               (2 * kMaxRequestConditions);

constexpr size_t kValueBytes = 100;
constexpr size_t kObjectBytes = 500;
// Up to this much is not worth asking the budget for.
constexpr size_t kSmallBytes = 512 << 10;

// What parsing would take at most must be known before it has been taken.
absl::StatusOr<size_t> BytesToParse(std::string_view body) {
  if (body.size() <= 2 * kMaxObjects) return 0;
  auto values = static_cast<size_t>(std::ranges::count(body, ','));
  auto objects = static_cast<size_t>(std::ranges::count(body, '{'));
  // Those within strings do not count, but take longer to tell apart.
  char quote = 0;  // that began the present string
  bool escaped = false;
  for (const char next : values > kMaxValues || objects > kMaxObjects ? body : "") {
    if (quote == 0) {
      if (next == '"' || next == '\'') quote = next;
      continue;
    }
    values -= next == ',' ? 1 : 0;
    objects -= next == '{' ? 1 : 0;
    if (next == quote && !escaped) quote = 0;
    escaped = next == '\\' && !escaped;
  }
  if (objects > kMaxObjects)
    return absl::InvalidArgumentError(absl::StrCat("it has over ", kMaxRequestFeatures, " features or ",
                                                   kMaxRequestConditions, " conditions"));
  if (values > kMaxValues) return absl::InvalidArgumentError("it has more values than any request may");
  return (values * kValueBytes) + (objects * kObjectBytes);
}

// The mapping that google.rpc.Code documents.
unsigned HttpStatusFor(int code) {
  switch (static_cast<absl::StatusCode>(code)) {
    case absl::StatusCode::kInvalidArgument:
    case absl::StatusCode::kFailedPrecondition:
    case absl::StatusCode::kOutOfRange:
      return 400;
    case absl::StatusCode::kNotFound:
      return 404;
    case absl::StatusCode::kResourceExhausted:
      return 429;
    case absl::StatusCode::kUnavailable:
      return 503;
    case absl::StatusCode::kDeadlineExceeded:
      return 504;
    default:
      return 500;
  }
}

HttpResponse Render(const v1::Refusal& refusal) {
  google::protobuf::json::PrintOptions options;
  options.always_print_fields_with_no_presence = true;
  HttpResponse response{.status = HttpStatusFor(refusal.code()), .content_type = "application/json"};
  CHECK_OK(google::protobuf::json::MessageToJsonString(refusal, &response.body, options));
  response.body += '\n';
  return response;
}

HttpResponse Render(v1::ResponseBatch& outcome, Instant write_by, Unsent& answer) {
  HttpResponse response{.content_type = "application/json"};
  if (!outcome.responses().empty()) response.body = ResponseJson(outcome.responses(0));
  if (BootClock::now() > write_by) {
    Withhold(outcome, TooLateToSend());
    answer.Refused(absl::StatusCode::kDeadlineExceeded);
  }
  answer.Sent();
  return outcome.refusals().empty() ? std::move(response) : Render(outcome.refusals(0));
}

// The parser's messages have random runs of spaces, and quote the input, which need not be UTF-8.
std::string Readable(std::string_view message) {
  std::string text(message.substr(0, 300));
  absl::RemoveExtraAsciiWhitespace(&text);
  std::ranges::replace_if(text, std::not_fn(absl::ascii_isprint), '?');
  return text;
}

class JsonCall final : public Call {
 public:
  JsonCall(net::Account& account, PortMetrics metrics, HttpReply reply)
      : account_(account.shared_from_this()), metrics_(metrics), reply_(std::move(reply)) {}

  absl::Status Parse(const HttpRequest& request) {
    ASSIGN_OR_RETURN(const size_t bytes, BytesToParse(request.body));
    charge_ = net::Charge(request.account);
    if (bytes > kSmallBytes && !charge_.SetIfFree(bytes))
      return absl::ResourceExhaustedError(
          "the gateway is short of memory for a body of so many values; try again");
    // Unknown fields are an error: a misspelt exclusion list must not be dropped in silence.
    RETURN_IF_ERROR(ReadJson(request.body, UnknownFields::kRefuse, request_));
    charge_.Set(request_.SpaceUsedLong());
    return absl::OkStatus();
  }

  void Refuse(absl::Status why) {
    if (!absl::IsResourceExhausted(why))
      why = absl::InvalidArgumentError("the body is not a CandidatesRequest in JSON: " +
                                       Readable(why.message()));
    metrics_.CountRefusal(why.code());
    reply_([why] { return JsonRefusal(why); });
  }

  std::span<const v1::CandidatesRequest* const> requests() const override { return {&only_request_, 1}; }

  // JSON is slow to write, so the HTTP thread does it and not the source's.
  void Deliver(v1::ResponseBatch& outcomes, Instant write_by) override {
    const size_t bytes =
        outcomes.responses().empty() ? 0 : outcomes.ByteSizeLong() + MostJsonBytes(outcomes.responses(0));
    const auto room = std::make_shared<std::optional<net::Charge>>(RoomForAnswer(*account_, bytes));
    if (!*room) Withhold(outcomes, rpc::NoRoom(), metrics_);
    reply_([outcome = outcomes, room, write_by,
            answer = std::make_shared<Unsent>(outcomes, metrics_)]() mutable {
      // The server charges the body from then on.
      const auto until_rendered = std::move(*room);
      v1::ResponseBatch taken = std::move(outcome);
      return Render(taken, write_by, *answer);
    });
  }

 private:
  const std::shared_ptr<net::Account> account_;
  const PortMetrics metrics_;
  HttpReply reply_;
  net::Charge charge_;
  v1::CandidatesRequest request_;
  const v1::CandidatesRequest* only_request_ = &request_;
};

}  // namespace

HttpResponse JsonRefusal(const absl::Status& why) {
  v1::Refusal refusal;
  refusal.set_code(why.raw_code());
  refusal.set_message(why.message());
  return Render(refusal);
}

void ServeJsonCall(CandidateSource& source, PortMetrics metrics, const HttpRequest& request,
                   HttpReply reply) {
  const absl::Status screened = source.Screen(
      {.sender = request.account.peer(), .arrived = request.arrived, .bytes = request.body.size()});
  if (!screened.ok()) return reply([screened] { return JsonRefusal(screened); });
  auto call = std::make_shared<JsonCall>(request.account, metrics, std::move(reply));
  call->sender = request.account.peer();
  call->arrived = request.arrived;
  call->trace_parent = request.trace_parent;
  if (const absl::Status parsed = call->Parse(request); !parsed.ok()) return call->Refuse(parsed);
  source.Submit(std::move(call));
}

}  // namespace genpin
