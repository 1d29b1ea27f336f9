#include "roles/controller/cutover/judge.h"

#include <curl/curl.h>

#include <algorithm>
#include <memory>

#include "absl/log/check.h"
#include "absl/strings/ascii.h"
#include "absl/strings/str_cat.h"
#include "base/text.h"
#include "google/protobuf/json/json.h"
#include "io/tls/authorities.h"

namespace genpin {
namespace {

constexpr long kTimeoutMs = 5000;
constexpr size_t kLongestText = 200;

size_t KeepStart(char* bytes, size_t /*one*/, size_t count, void* kept) {
  std::string& body = *static_cast<std::string*>(kept);
  body.append(bytes, std::min(count, kLongestText - body.size()));
  return count;
}

JudgeReply::Word WordOf(long code) {
  if (code / 100 == 2) return JudgeReply::Word::kConsent;
  // Those two ask to be asked again.
  return code / 100 == 4 && code != 408 && code != 429 ? JudgeReply::Word::kObjection
                                                       : JudgeReply::Word::kNone;
}

JudgeReply Post(const std::string& url, const std::string& json) {
  const std::unique_ptr<CURL, void (*)(CURL*)> call(curl_easy_init(), curl_easy_cleanup);
  const std::unique_ptr<curl_slist, void (*)(curl_slist*)> headers(
      curl_slist_append(nullptr, "Content-Type: application/json"), curl_slist_free_all);
  std::string body;
  curl_easy_setopt(call.get(), CURLOPT_URL, url.c_str());
  curl_easy_setopt(call.get(), CURLOPT_PROTOCOLS_STR, "http,https");
  curl_easy_setopt(call.get(), CURLOPT_CAINFO, TrustedAuthorities("SSL_CERT_FILE").c_str());
  curl_easy_setopt(call.get(), CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(call.get(), CURLOPT_TIMEOUT_MS, kTimeoutMs);
  curl_easy_setopt(call.get(), CURLOPT_HTTPHEADER, headers.get());
  curl_easy_setopt(call.get(), CURLOPT_POSTFIELDS, json.c_str());
  curl_easy_setopt(call.get(), CURLOPT_WRITEFUNCTION, KeepStart);
  curl_easy_setopt(call.get(), CURLOPT_WRITEDATA, &body);
  if (const CURLcode result = curl_easy_perform(call.get()); result != CURLE_OK)
    return {.text = curl_easy_strerror(result)};
  long code = 0;
  curl_easy_getinfo(call.get(), CURLINFO_RESPONSE_CODE, &code);
  std::ranges::replace_if(body, absl::ascii_iscntrl, ' ');
  absl::RemoveExtraAsciiWhitespace(&body);
  return {WordOf(code), absl::StrCat("HTTP ", code, body.empty() ? "" : ": ", ValidUtf8(body))};
}

}  // namespace

absl::Status CheckJudgeUrl(const std::string& url) {
  const std::unique_ptr<CURLU, void (*)(CURLU*)> parsed(curl_url(), curl_url_cleanup);
  if ((url.starts_with("http://") || url.starts_with("https://")) &&
      curl_url_set(parsed.get(), CURLUPART_URL, url.c_str(), 0) == CURLUE_OK && ValidUtf8(url) == url)
    return absl::OkStatus();
  return absl::InvalidArgumentError("give a URL that begins with http:// or https://");
}

std::future<JudgeReply> AskJudge(const std::string& url, const pb::JudgeQuestion& question) {
  google::protobuf::json::PrintOptions options;
  options.preserve_proto_field_names = true;
  options.always_print_fields_with_no_presence = true;
  std::string json;
  CHECK_OK(google::protobuf::json::MessageToJsonString(question, &json, options));
  return std::async(std::launch::async, Post, url, std::move(json));
}

}  // namespace genpin
