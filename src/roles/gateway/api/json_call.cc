#include "roles/gateway/api/json_call.h"

#include <algorithm>

#include "absl/log/check.h"
#include "absl/strings/ascii.h"
#include "google/protobuf/json/json.h"
#include "io/json/read.h"
#include "io/json/write.h"
#include "roles/gateway/api/too_late.h"

namespace genpin {
namespace {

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

HttpResponse Render(v1::ResponseBatch& outcome, Instant write_by) {
  HttpResponse response{.content_type = "application/json"};
  if (!outcome.responses().empty()) response.body = ResponseJson(outcome.responses(0));
  RefuseIfLate(outcome, write_by);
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
  explicit JsonCall(HttpReply reply) : reply_(std::move(reply)) {}

  // Unknown fields are an error: a misspelt exclusion list must not be dropped in silence.
  absl::Status Parse(const std::string& body) { return ReadJson(body, UnknownFields::kRefuse, request_); }

  void Refuse(const absl::Status& parse_error) {
    v1::Refusal refusal;
    refusal.set_code(static_cast<int>(absl::StatusCode::kInvalidArgument));
    refusal.set_message("the body is not a CandidatesRequest in JSON: " + Readable(parse_error.message()));
    reply_([refusal = std::move(refusal)] { return Render(refusal); });
  }

  std::span<const v1::CandidatesRequest* const> requests() const override { return {&only_request_, 1}; }

  // JSON is slow to write, so the HTTP thread does it and not the source's.
  void Deliver(v1::ResponseBatch& outcomes, Instant write_by) override {
    reply_([outcome = outcomes, write_by]() mutable { return Render(outcome, write_by); });
  }

 private:
  HttpReply reply_;
  v1::CandidatesRequest request_;
  const v1::CandidatesRequest* only_request_ = &request_;
};

}  // namespace

void ServeJsonCall(CandidateSource& source, const std::string& body, HttpReply reply) {
  auto call = std::make_shared<JsonCall>(std::move(reply));
  call->arrived = BootClock::now();
  if (const absl::Status parsed = call->Parse(body); !parsed.ok()) return call->Refuse(parsed);
  source.Submit(std::move(call));
}

}  // namespace genpin
