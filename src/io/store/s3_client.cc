#include "io/store/s3_client.h"

#include <aws/core/Aws.h>
#include <aws/core/auth/AWSCredentialsProviderChain.h>
#include <aws/core/client/DefaultRetryStrategy.h>
#include <aws/core/config/ConfigAndCredentialsCacheManager.h>

#include <algorithm>
#include <mutex>
#include <thread>
#include <utility>

#include "absl/strings/match.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_split.h"
#include "absl/strings/strip.h"
#include "io/store/s3_transport.h"
#include "io/tls/address.h"

namespace genpin {
namespace {

// Callers retry on their own schedule, so these only ride out a hiccup.
constexpr int kRetries = 3;
// S3 asks for patience while it scales a prefix. These wait for about 25 s in all.
constexpr int kSlowDownRetries = 30;
constexpr std::chrono::milliseconds kFirstDelay{25};
constexpr std::chrono::milliseconds kLongestDelay{1000};
constexpr int kConnectMs = 2000;
// Made as they are needed. `publish` reads a tower, ids and single rows all at once.
constexpr unsigned kMostConnections = 64;

// Never shut down: a store may be in use until the process ends.
void StartSdk() {
  Aws::SDKOptions options;
  options.cryptoOptions.initAndCleanupOpenSSL = false;
  // Requests go through libcurl on the caller's thread, so the SDK's thread for each core would idle.
  options.ioOptions.clientBootstrap_create_fn = [] {
    Aws::Crt::Io::EventLoopGroup loop(1);
    Aws::Crt::Io::DefaultHostResolver resolver(loop, /*maxHosts=*/8, /*maxTTL=*/30);
    return std::make_shared<Aws::Crt::Io::ClientBootstrap>(loop, resolver);
  };
  options.httpOptions.httpClientFactory_create_fn = MakeS3Transport;
  Aws::InitAPI(options);
}

// Despite its name, the SDK's ProfileConfigFileAWSCredentialsProvider reads only ~/.aws/credentials.
class KeysInConfigFile final : public Aws::Auth::AWSCredentialsProvider {
 public:
  Aws::Auth::AWSCredentials GetAWSCredentials() override {
    return Aws::Config::GetCachedConfigProfile(Aws::Auth::GetConfigProfileName()).GetCredentials();
  }
};

// For a store that is not Amazon's. Instance and container roles mean nothing to it, and looking
// for them off Amazon's machines takes seconds. With no keys, requests are anonymous.
class ConfiguredKeys final : public Aws::Auth::AWSCredentialsProviderChain {
 public:
  ConfiguredKeys() {
    AddProvider(std::make_shared<Aws::Auth::EnvironmentAWSCredentialsProvider>());
    AddProvider(std::make_shared<Aws::Auth::ProfileConfigFileAWSCredentialsProvider>());
    AddProvider(std::make_shared<Aws::Auth::ProcessCredentialsProvider>());
    AddProvider(std::make_shared<KeysInConfigFile>());
  }
};

absl::StatusCode CodeOf(const Aws::S3::S3Error& error) {
  using Http = Aws::Http::HttpResponseCode;
  if (error.GetErrorType() == Aws::S3::S3Errors::NO_SUCH_KEY) return absl::StatusCode::kNotFound;
  // The names are Ceph's and MinIO's.
  if (error.GetExceptionName().ends_with("QuotaExceeded")) return absl::StatusCode::kResourceExhausted;
  switch (error.GetResponseCode()) {
    case Http::INSUFFICIENT_STORAGE:
      return absl::StatusCode::kResourceExhausted;
    case Http::PRECONDITION_FAILED:
      return absl::StatusCode::kAlreadyExists;
    case Http::REQUESTED_RANGE_NOT_SATISFIABLE:
      return absl::StatusCode::kOutOfRange;
    case Http::UNAUTHORIZED:
    case Http::FORBIDDEN:
      return absl::StatusCode::kPermissionDenied;
    default:
      return absl::StatusCode::kUnavailable;
  }
}

}  // namespace

absl::StatusOr<S3Location> S3Location::Parse(std::string_view url) {
  using Halves = std::pair<std::string_view, std::string_view>;
  // Leaves the URL out, in case a key was written into it.
  const absl::Status malformed = absl::InvalidArgumentError(
      "an S3 store is written s3://bucket/prefix?endpoint=https://host:port&region=NAME, and its keys come "
      "from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY or a profile");
  const auto [path, query] = Halves(absl::StrSplit(absl::StripPrefix(url, "s3://"), absl::MaxSplits('?', 1)));
  const auto [bucket, prefix] = Halves(absl::StrSplit(path, absl::MaxSplits('/', 1)));
  if (bucket.empty() || absl::StrContains(url, '@')) return malformed;

  S3Location location{.bucket = std::string(bucket)};
  for (const std::string_view part : absl::StrSplit(prefix, '/', absl::SkipEmpty())) {
    absl::StrAppend(&location.prefix, part, "/");
  }
  for (const std::string_view setting : absl::StrSplit(query, '&', absl::SkipEmpty())) {
    const auto [name, value] = Halves(absl::StrSplit(setting, absl::MaxSplits('=', 1)));
    if (name == "endpoint" && (value.starts_with("http://") || value.starts_with("https://"))) {
      location.endpoint = value;
    } else if (name == "region") {
      location.region = value;
    } else {
      return malformed;
    }
  }
  return location;
}

std::unique_ptr<Aws::S3::S3Client> MakeS3Client(const S3Location& location) {
  static std::once_flag started;
  std::call_once(started, StartSdk);

  const bool amazon = location.endpoint.empty();
  Aws::S3::S3ClientConfiguration config(
      Aws::Client::ClientConfigurationInitValues{.shouldDisableIMDS = !amazon});
  if (!location.region.empty()) config.region = location.region;
  config.disableExpectHeader = true;  // saves a round trip on each write
  // No proxy can reach this machine's loopback, and no_proxy often forgets it.
  config.allowSystemProxy = !HostPort{Aws::Http::URI(location.endpoint).GetHost()}.IsLoopback();
  config.connectTimeoutMs = kConnectMs;
  config.maxConnections = kMostConnections;
  config.lowSpeedLimit = 0;                                                       // see s3_transport.h
  config.retryStrategy = std::make_shared<Aws::Client::DefaultRetryStrategy>(0);  // see S3Retries
  // Readers verify each file's SHA-256, and not every S3 server accepts the SDK's trailing checksums.
  config.checksumConfig.requestChecksumCalculation = Aws::Client::RequestChecksumCalculation::WHEN_REQUIRED;
  config.checksumConfig.responseChecksumValidation = Aws::Client::ResponseChecksumValidation::WHEN_REQUIRED;
  if (amazon) return std::make_unique<Aws::S3::S3Client>(config);

  config.endpointOverride = location.endpoint;
  config.useVirtualAddressing = false;
  return std::make_unique<Aws::S3::S3Client>(std::make_shared<ConfiguredKeys>(), nullptr, config);
}

bool IsThrottling(const Aws::S3::S3Error& error) {
  return error.GetExceptionName().starts_with("SlowDown") ||
         error.GetResponseCode() == Aws::Http::HttpResponseCode::TOO_MANY_REQUESTS;
}

bool S3Retries::Await(const Aws::S3::S3Error& error) {
  const int code = static_cast<int>(error.GetResponseCode());
  const std::string& name = error.GetExceptionName();
  // By status as well, since every server has names of its own. A slow reply has sent 200 before it fails.
  // The SDK then gives no status. With 409, a write met another.
  const bool passing = error.ShouldRetry() || (code >= 500 && code != 501) || code < 300 ||
                       name == "ConditionalRequestConflict" || name == "OperationAborted";
  if (IsThrottling(error) ? ++throttled_ > kSlowDownRetries : !passing || ++others_ > kRetries) return false;
  const Duration delay = std::min(kFirstDelay * (1 << std::min(throttled_ + others_ - 1, 10)), kLongestDelay);
  if (!StoreDeadline::Check().ok() || BootClock::now() + delay >= StoreDeadline::Current().end) return false;
  std::this_thread::sleep_for(delay);
  return true;
}

Aws::S3::S3Error OwnError(std::string_view message) {
  return Aws::Client::AWSError<Aws::S3::S3Errors>(Aws::S3::S3Errors::UNKNOWN, "", std::string(message), true);
}

absl::Status S3Failure(std::string_view action, const Aws::S3::S3Error& error) {
  const std::string& name = error.GetExceptionName();
  std::string text = absl::StrCat("cannot ", action);
  if (const int code = static_cast<int>(error.GetResponseCode()); name.empty() && code >= 300)
    absl::StrAppend(&text, ": HTTP status ", code);
  for (const std::string& part : {name, error.GetMessage()}) {
    if (!part.empty()) absl::StrAppend(&text, ": ", part);
  }
  return {CodeOf(error), text};
}

}  // namespace genpin
