#include "commands/local_cluster/local_http.h"

#include <curl/curl.h>

#include <memory>

#include "absl/strings/str_cat.h"

namespace genpin {
namespace {

constexpr long kTimeoutMs = 3000;

size_t Append(char* bytes, size_t /*one*/, size_t count, void* reply) {
  static_cast<std::string*>(reply)->append(bytes, count);
  return count;
}

}  // namespace

std::string UrlOf(const Security& security, std::string_view address) {
  return absl::StrCat(security.tls() ? "https://" : "http://", address);
}

absl::StatusOr<std::string> CallLocalHttp(const Security& security, std::string_view address,
                                          std::string_view path, const std::string& body) {
  const std::unique_ptr<CURL, void (*)(CURL*)> call(curl_easy_init(), curl_easy_cleanup);
  const std::string url = absl::StrCat(UrlOf(security, address), path);
  std::string reply;
  curl_easy_setopt(call.get(), CURLOPT_URL, url.c_str());
  curl_easy_setopt(call.get(), CURLOPT_PROXY, "");
  curl_easy_setopt(call.get(), CURLOPT_NOSIGNAL, 1L);
  // etcd's peer port offers HTTP/2 in the TLS handshake, and then does not speak it.
  curl_easy_setopt(call.get(), CURLOPT_HTTP_VERSION, CURL_HTTP_VERSION_1_1);
  curl_easy_setopt(call.get(), CURLOPT_TIMEOUT_MS, kTimeoutMs);
  curl_easy_setopt(call.get(), CURLOPT_FAILONERROR, 1L);
  curl_easy_setopt(call.get(), CURLOPT_WRITEFUNCTION, Append);
  curl_easy_setopt(call.get(), CURLOPT_WRITEDATA, &reply);
  if (!body.empty()) curl_easy_setopt(call.get(), CURLOPT_POSTFIELDS, body.c_str());
  if (security.tls()) {
    curl_easy_setopt(call.get(), CURLOPT_CAINFO, (security.tls_dir + "/ca.pem").c_str());
    curl_easy_setopt(call.get(), CURLOPT_SSLCERT, (security.tls_dir + "/cert.pem").c_str());
    curl_easy_setopt(call.get(), CURLOPT_SSLKEY, (security.tls_dir + "/key.pem").c_str());
  }
  const CURLcode result = curl_easy_perform(call.get());
  if (result != CURLE_OK) return absl::UnavailableError(absl::StrCat(url, ": ", curl_easy_strerror(result)));
  return reply;
}

}  // namespace genpin
