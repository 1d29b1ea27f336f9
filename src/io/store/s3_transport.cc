#include "io/store/s3_transport.h"

#include <aws/core/http/curl/CurlHttpClient.h>
#include <aws/core/http/standard/StandardHttpRequest.h>
#include <curl/curl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <cstdlib>
#include <filesystem>
#include <string>

#include "absl/strings/str_cat.h"
#include "io/net/look_up.h"
#include "io/store/deadline.h"
#include "io/tls/authorities.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;
namespace http = Aws::Http;

struct Patience {
  Duration silence;
  Duration whole;  // grows with every byte that moves
};
constexpr Patience kUsual{.silence = 10s, .whole = 2min};
// Joining an upload's parts may take minutes, in which a server sends a space now and then, or nothing.
constexpr Patience kCompletion{.silence = 2min, .whole = 15min};
// So a transfer of 2 kB/s never runs out of time, and a mere trickle does.
constexpr Duration kTimeForAByte = 500us;
// What waits in the kernel would count as sent, and its way over a slow link as silence.
constexpr int kMostUnsentBytes = 64 << 10;

using CurlList = std::unique_ptr<curl_slist, void (*)(curl_slist*)>;

// For CURLOPT_RESOLVE. libcurl's own look-up would count against the time to connect, and be thrown away.
CurlList AddressesOf(const http::URI& uri) {
  std::string entry;
  for (const auto& address : net::LookUp::Known(uri.GetHost()).value_or(net::Addresses())) {
    entry += entry.empty() ? absl::StrCat(uri.GetHost(), ":", uri.GetPort(), ":") : ",";
    entry += address.is_v6() ? "[" + address.to_string() + "]" : address.to_string();
  }
  return {entry.empty() ? nullptr : curl_slist_append(nullptr, entry.c_str()), curl_slist_free_all};
}

// The request that this thread is making.
struct Transfer {
  Patience patience = kUsual;
  CurlList addresses{nullptr, curl_slist_free_all};
  bool only_once = false;
  long sends = 0;
  Instant began = BootClock::now();
  Instant moved = began;
  curl_off_t bytes = 0;
  std::string failure;
};
thread_local Transfer transfer;

// libcurl calls this at least once a second. Anything but 0 ends the request.
int OnProgress(void* /*unused*/, curl_off_t /*to_receive*/, curl_off_t received, curl_off_t /*to_send*/,
               curl_off_t sent) {
  const Instant now = BootClock::now();
  if (std::exchange(transfer.bytes, received + sent) != received + sent) transfer.moved = now;
  if (const absl::Status allowed = StoreDeadline::Check(); !allowed.ok()) {
    transfer.failure = allowed.message();
  } else if (now - transfer.moved > transfer.patience.silence) {
    transfer.failure = "the server was silent for " + std::to_string(transfer.patience.silence / 1s) + " s";
  } else if (now - transfer.began > transfer.patience.whole + transfer.bytes * kTimeForAByte) {
    transfer.failure = "the transfer is too slow";
  }
  return transfer.failure.empty() ? 0 : 1;
}

// libcurl sends a request again, in silence, if a kept connection closes without a reply. The first one may
// still arrive, which the sender of a deletion must know.
int OnSend(CURL* handle, char* /*server*/, char* /*client*/, int /*server_port*/, int /*client_port*/) {
  long redirects = 0;
  curl_easy_getinfo(handle, CURLINFO_REDIRECT_COUNT, &redirects);
  if (transfer.sends++ <= redirects || !transfer.only_once) return CURL_PREREQFUNC_OK;
  transfer.failure = "the connection was closed without a reply";
  return CURL_PREREQFUNC_ABORT;
}

int OnSocket(void* /*unused*/, curl_socket_t socket, curlsocktype /*purpose*/) {
  setsockopt(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kMostUnsentBytes, sizeof kMostUnsentBytes);
  return CURL_SOCKOPT_OK;
}

class Client final : public http::CurlHttpClient {
 public:
  using CurlHttpClient::CurlHttpClient;

  std::shared_ptr<http::HttpResponse> MakeRequest(
      const std::shared_ptr<http::HttpRequest>& request, Aws::Utils::RateLimits::RateLimiterInterface* reads,
      Aws::Utils::RateLimits::RateLimiterInterface* writes) const override {
    const bool completes = request->GetMethod() == http::HttpMethod::HTTP_POST &&
                           request->GetQueryStringParameters().contains("uploadId");
    transfer = {.patience = completes ? kCompletion : kUsual,
                .addresses = AddressesOf(request->GetUri()),
                .only_once = request->GetMethod() == http::HttpMethod::HTTP_DELETE};
    std::shared_ptr<http::HttpResponse> response = CurlHttpClient::MakeRequest(request, reads, writes);
    if (!transfer.failure.empty()) response->SetClientErrorMessage(transfer.failure);
    return response;
  }

 protected:
  void OverrideOptionsOnConnectionHandle(CURL* handle) const override {
    transfer.began = transfer.moved = BootClock::now();  // The wait for a connection was not the server's.
    curl_easy_setopt(handle, CURLOPT_NOPROGRESS, 0L);
    curl_easy_setopt(handle, CURLOPT_XFERINFOFUNCTION, OnProgress);
    curl_easy_setopt(handle, CURLOPT_PREREQFUNCTION, OnSend);
    curl_easy_setopt(handle, CURLOPT_PREREQDATA, handle);
    curl_easy_setopt(handle, CURLOPT_SOCKOPTFUNCTION, OnSocket);
    curl_easy_setopt(handle, CURLOPT_RESOLVE, transfer.addresses.get());
    // Exact, where the callback may come a second late.
    if (const Instant end = StoreDeadline::Current().end; end != Instant::max())
      curl_easy_setopt(handle, CURLOPT_TIMEOUT_MS, std::max<int64_t>(0, (end - BootClock::now()) / 1ms) + 1);
  }
};

class Factory final : public http::HttpClientFactory {
 public:
  std::shared_ptr<http::HttpClient> CreateHttpClient(
      const Aws::Client::ClientConfiguration& given) const override {
    Aws::Client::ClientConfiguration config = given;
    config.caFile = TrustedAuthorities("AWS_CA_BUNDLE");
    // The SDK's own clients, which fetch credentials, keep the short limits that it gives them.
    // A proxy would answer them with its own machine's role.
    if (config.lowSpeedLimit == 0) return std::make_shared<Client>(config);
    config.allowSystemProxy = false;
    return std::make_shared<http::CurlHttpClient>(config);
  }

  std::shared_ptr<http::HttpRequest> CreateHttpRequest(const Aws::String& uri, http::HttpMethod method,
                                                       const Aws::IOStreamFactory& body) const override {
    return CreateHttpRequest(http::URI(uri), method, body);
  }

  std::shared_ptr<http::HttpRequest> CreateHttpRequest(const http::URI& uri, http::HttpMethod method,
                                                       const Aws::IOStreamFactory& body) const override {
    auto request = std::make_shared<http::Standard::StandardHttpRequest>(uri, method);
    request->SetResponseStreamFactory(body);
    return request;
  }

  void InitStaticState() override { http::CurlHttpClient::InitGlobalState(); }
};

}  // namespace

std::shared_ptr<http::HttpClientFactory> MakeS3Transport() { return std::make_shared<Factory>(); }

}  // namespace genpin
