// The S3 store against a scripted server, for replies that SeaweedFS cannot be made to give.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <atomic>
#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <future>
#include <map>
#include <thread>

#include "absl/cleanup/cleanup.h"
#include "absl/strings/escaping.h"
#include "absl/strings/str_cat.h"
#include "base/sha256.h"
#include "base/status.h"
#include "io/store/deadline.h"
#include "io/store/hedged_store.h"
#include "io/store/store.h"

namespace genpin {
namespace {

namespace http = boost::beast::http;
using boost::asio::ip::tcp;
using Request = http::request<http::string_body>;
using Response = http::response<http::string_body>;
using namespace std::chrono_literals;
using absl::StatusCode;
using testing::HasSubstr;

constexpr char kUploadResult[] = "<Result><UploadId>u</UploadId><ETag>whole</ETag></Result>";
constexpr size_t kTwoParts = (8 << 20) + 1;

void Refuse(Response& response, int status, std::string_view code) {
  response.result(status);
  response.body() = absl::StrCat("<Error><Code>", code, "</Code></Error>");
}

// After a response with a Keep-Alive header, it reads the next request and closes without a reply.
class ScriptedS3 {
 public:
  explicit ScriptedS3(std::function<void(const Request&, Response&)> script) : script_(std::move(script)) {
    setenv("AWS_EC2_METADATA_DISABLED", "true", 1);
    store_ =
        *OpenStore(absl::StrCat("s3://bucket?endpoint=http://127.0.0.1:", acceptor_.local_endpoint().port()));
    Accept();
    thread_ = std::jthread([this] { io_.run(); });
  }
  ~ScriptedS3() { io_.stop(); }

  Store* operator->() const { return store_.get(); }

  absl::Status Upload(std::string_view key, const std::string& content) const {
    const Path file = Path(testing::TempDir()) / absl::StrCat("genpin-s3-upload-", getpid());
    const absl::Cleanup remove = [&] { std::filesystem::remove(file); };
    RETURN_IF_ERROR(WriteFileAtomically(file, content));
    return store_->Upload(key, file, Sha256Of(content));
  }

 private:
  void Accept() {
    acceptor_.async_accept([this](boost::system::error_code error, tcp::socket socket) {
      boost::beast::flat_buffer buffer;
      http::request_parser<http::string_body> parser;
      parser.body_limit(16 << 20);
      http::read(socket, buffer, parser, error);
      const Request& request = parser.get();
      Response response(http::status::ok, request.version());
      std::string md5;
      if (absl::Base64Unescape(request["Content-MD5"], &md5) && !md5.empty())
        response.set(http::field::etag, absl::StrCat("\"", absl::BytesToHexString(md5), "\""));
      script_(request, response);
      const bool drops_next = response.contains(http::field::keep_alive);
      response.keep_alive(drops_next);
      if (!response.has_content_length()) response.prepare_payload();
      http::write(socket, response, error);
      if (Request next; drops_next) http::read(socket, buffer, next, error);
      Accept();
    });
  }

  const std::function<void(const Request&, Response&)> script_;
  boost::asio::io_context io_;
  tcp::acceptor acceptor_{io_, {boost::asio::ip::address_v4::loopback(), 0}};
  std::unique_ptr<Store> store_;
  std::jthread thread_;
};

TEST(S3Store, RefusesAServerThatOverwrites) {
  std::atomic<bool> claimed = false;
  const ScriptedS3 s3([&](const Request& request, Response&) {
    if (request.target() == "/bucket/claim") claimed = true;
  });
  const absl::Status status = s3->Create("claim", "7");
  EXPECT_EQ(status.code(), StatusCode::kFailedPrecondition);
  EXPECT_THAT(status.message(), HasSubstr("If-None-Match"));
  EXPECT_FALSE(claimed);
}

TEST(S3Store, RetriesAWriteThatMetAnotherUntilItKnowsWhoWon) {
  std::map<std::string, int> calls;
  const ScriptedS3 s3([&](const Request& request, Response& response) {
    if (++calls[request.target()] == 1 || request.target() == "/bucket/contested") {
      response.result(http::status::conflict);
      response.body() = "<Error><Code>ConditionalRequestConflict</Code></Error>";
    } else if (request.target() != "/bucket/won") {
      response.result(http::status::precondition_failed);
    }
  });
  EXPECT_EQ(s3->Create("won", "7"), absl::OkStatus());
  EXPECT_EQ(s3->Create("lost", "7").code(), StatusCode::kAlreadyExists);
  EXPECT_EQ(s3->Create("contested", "7").code(), StatusCode::kUnavailable);
}

TEST(S3Store, EveryWriteHasTheChecksumThatObjectLockDemands) {
  std::map<std::string, std::string> checksums;
  const ScriptedS3 s3([&](const Request& request, Response& response) {
    if (request.target() == "/bucket/.create-only-check") response.result(http::status::precondition_failed);
    if (request.method() == http::verb::put) checksums[request.target()] = request["Content-MD5"];
    if (request.method() == http::verb::post) response.body() = kUploadResult;
  });
  const Path file = Path(testing::TempDir()) / absl::StrCat("genpin-s3-test-", getpid());
  for (const auto& [key, content] :
       {std::pair{"small", std::string("a")}, {"large", std::string((8 << 20) + 1, 'a')}}) {
    ASSERT_EQ(WriteFileAtomically(file, content), absl::OkStatus());
    EXPECT_EQ(s3->Upload(key, file, Sha256Of(content)), absl::OkStatus());
  }
  std::filesystem::remove(file);
  EXPECT_EQ(s3->Create("empty", ""), absl::OkStatus());
  EXPECT_EQ(checksums["/bucket/empty"], "1B2M2Y8AsgTpgAmY7PhCfg==");
  EXPECT_EQ(checksums["/bucket/small"], "DMF1ucDxtqgxw5niaXcmYQ==");
  EXPECT_EQ(checksums["/bucket/large?partNumber=2&uploadId=u"], "DMF1ucDxtqgxw5niaXcmYQ==");
}

TEST(S3Store, RetriesAThrottledAndACutReply) {
  std::atomic<int> calls = 0;
  const ScriptedS3 s3([&](const Request&, Response& response) {
    if (++calls == 1) return response.result(http::status::service_unavailable);
    response.result(http::status::partial_content);
    response.set(http::field::content_range, "bytes 0-4/5");
    response.content_length(5);
    response.body() = calls == 2 ? "wh" : "whole";
  });
  EXPECT_EQ(s3->Get("key").value(), "whole");
  EXPECT_EQ(calls, 3);
}

void ServeRange(std::string_view object, const Request& request, Response& response) {
  const std::string range = request[http::field::range];
  const size_t first = std::stoull(range.substr(range.find('=') + 1));
  const size_t last = std::min<size_t>(std::stoull(range.substr(range.find('-') + 1)), object.size() - 1);
  response.result(http::status::partial_content);
  response.set(http::field::content_range, absl::StrCat("bytes ", first, "-", last, "/", object.size()));
  response.body() = object.substr(first, last - first + 1);
}

TEST(S3Store, ReadsAFewPiecesAheadOfItsCallerAndKeepsTheirOrder) {
  std::string object;
  while (object.size() < (30 << 20)) absl::StrAppend(&object, object.size(), std::string(1000, ' '));
  constexpr size_t kMostAhead = 16 << 20;
  absl::Mutex mutex;
  size_t served = 0;
  const ScriptedS3 s3([&](const Request& request, Response& response) {
    ServeRange(object, request, response);
    const absl::MutexLock lock(mutex);
    served += response.body().size();
  });
  std::string taken;
  const absl::Status read = s3->Read("key", 0, [&](std::string_view piece) {
    const size_t due = std::min(object.size(), taken.size() + kMostAhead);
    const auto is_ahead = [&] { return served >= due; };
    const absl::MutexLock lock(mutex);
    if (!mutex.AwaitWithTimeout(absl::Condition(&is_ahead), absl::Seconds(30)))
      return absl::AbortedError("nothing was read ahead");
    EXPECT_EQ(served, due);
    taken += piece;
    return absl::OkStatus();
  });
  EXPECT_EQ(read, absl::OkStatus());
  EXPECT_TRUE(taken == object);

  constexpr size_t kPart = (5 << 20) + 3;
  EXPECT_TRUE(s3->GetPart("key", 7, kPart).value() == object.substr(7, kPart));
  const absl::MutexLock lock(mutex);
  EXPECT_EQ(served, object.size() + kPart);
}

TEST(S3Store, SendsLaterPartsWhileAnEarlierOneIsHeldUpAndListsThemInOrder) {
  bool has_second = false;
  std::promise<std::string> listed;
  const ScriptedS3 s3([&](const Request& request, Response& response) {
    if (request.target() == "/bucket/key?partNumber=2&uploadId=u") has_second = true;
    if (request.method() == http::verb::put && !has_second) Refuse(response, 503, "SlowDown");
    if (request.method() != http::verb::post) return;
    response.body() = kUploadResult;
    if (!request.body().empty()) listed.set_value(request.body());
  });
  ASSERT_EQ(s3.Upload("key", std::string(kTwoParts, 'a')), absl::OkStatus());
  EXPECT_THAT(listed.get_future().get(), testing::ContainsRegex("<PartNumber>1<.*<PartNumber>2<"));
}

TEST(S3Store, OutlastsASlowDown) {
  std::atomic<int> calls = 0;
  const ScriptedS3 s3([&](const Request&, Response& response) {
    if (++calls > 6) return;
    response.result(http::status::service_unavailable);
    response.body() = "<Error><Code>SlowDown</Code></Error>";
  });
  EXPECT_EQ(s3->Delete("key"), absl::OkStatus());
}

TEST(S3Store, ADeletionIsNotSettledWhileAnEarlierTryMayArrive) {
  enum class First : uint8_t { kAnswered, kThrottled, kGivenUp, kCut };
  for (const First first : {First::kAnswered, First::kThrottled, First::kGivenUp, First::kCut}) {
    std::atomic<int> calls = 0;
    const ScriptedS3 s3([&](const Request&, Response& response) {
      if (++calls > 1) return;
      if (first == First::kThrottled) Refuse(response, 503, "SlowDown");
      if (first == First::kGivenUp) response.result(http::status::gateway_timeout);
      if (first == First::kCut) response.content_length(5);
    });
    EXPECT_EQ(s3->DeleteAndSettle("key").value(), first <= First::kThrottled);
  }
}

TEST(S3Store, NorIfAKeptConnectionWasClosedOnIt) {
  std::atomic<int> calls = 0;
  const ScriptedS3 s3([&](const Request&, Response& response) {
    if (++calls == 1) response.set(http::field::keep_alive, "timeout=60");
  });
  EXPECT_TRUE(s3->DeleteAndSettle("first").value());
  EXPECT_FALSE(s3->DeleteAndSettle("second").value());
  EXPECT_TRUE(s3->DeleteAndSettle("third").value());
}

TEST(S3Store, ADeletionThatWasRedirectedIsSettled) {
  const ScriptedS3 s3([&](const Request& request, Response& response) {
    if (request.target() == "/moved") return;
    response.result(http::status::temporary_redirect);
    response.set(http::field::location, "/moved");
  });
  EXPECT_TRUE(s3->DeleteAndSettle("key").value());
}

TEST(S3Store, RefusesAReplyThatIgnoresTheRange) {
  const ScriptedS3 s3([](const Request&, Response& response) { response.body() = "whole"; });
  const auto sink = [](std::string_view) { return absl::InternalError("bytes from the wrong offset"); };
  EXPECT_EQ(s3->Read("key", 2, sink).code(), StatusCode::kUnavailable);
}

TEST(S3Store, AProxysPagesAreNotAnswers) {
  const ScriptedS3 s3([](const Request& request, Response& response) {
    if (request.target() == "/bucket/key") response.result(http::status::not_found);
    response.body() = "<html><body>Down for maintenance</body></html>";
  });
  EXPECT_EQ(s3->List("floors/").status().code(), StatusCode::kUnavailable);
  EXPECT_EQ(s3->Get("key").status().code(), StatusCode::kUnavailable);
}

TEST(S3Store, AProxysPageIsNotAStoredWrite) {
  for (const bool tagged : {false, true}) {
    const ScriptedS3 s3([&](const Request& request, Response& response) {
      if (request.target() == "/bucket/.create-only-check")
        return Refuse(response, 412, "PreconditionFailed");
      response.erase(http::field::etag);
      if (tagged) response.set(http::field::etag, "\"page\"");
      response.body() = "<html><body>Back soon</body></html>";
    });
    EXPECT_EQ(s3->Create("claim", "7").code(), StatusCode::kUnavailable);
    EXPECT_EQ(s3.Upload("small", "7").code(), StatusCode::kUnavailable);
    EXPECT_EQ(s3.Upload("large", std::string(kTwoParts, 'a')).code(), StatusCode::kUnavailable);
  }
}

TEST(S3Store, AnEncryptedBucketConfirmsAWriteWithAnotherETag) {
  const ScriptedS3 s3([&](const Request& request, Response& response) {
    response.set(http::field::etag, "\"opaque\"");
    if (request.method() == http::verb::head) response.content_length(5);
  });
  EXPECT_EQ(s3.Upload("key", "whole"), absl::OkStatus());
}

TEST(S3Store, AnEmptyCompletionIsNotAStoredUpload) {
  const ScriptedS3 s3([&](const Request& request, Response& response) {
    if (request.target().ends_with("?uploads")) response.body() = kUploadResult;
  });
  EXPECT_EQ(s3.Upload("key", std::string(kTwoParts, 'a')).code(), StatusCode::kUnavailable);
}

TEST(S3Store, AnUploadWhoseCompletionLostItsReplyIsReadBack) {
  const std::string content(kTwoParts, 'a');
  const ScriptedS3 s3([&](const Request& request, Response& response) {
    if (request.target().ends_with("?uploads")) {
      response.body() = kUploadResult;
    } else if (request.method() == http::verb::post) {
      Refuse(response, 404, "NoSuchUpload");
    } else if (request.method() == http::verb::get) {
      response.set(http::field::content_range, absl::StrCat("bytes 0-", kTwoParts - 1, "/", kTwoParts));
      response.body() = request.target() == "/bucket/ours" ? content : std::string(kTwoParts, 'b');
    }
  });
  EXPECT_EQ(s3.Upload("ours", content), absl::OkStatus());
  EXPECT_EQ(s3.Upload("damaged", content).code(), StatusCode::kUnavailable);
}

TEST(S3Store, WaitsLongerForACompletionThanForOtherReplies) {
  std::atomic<int> completions = 0;
  const ScriptedS3 s3([&](const Request& request, Response& response) {
    if (request.method() == http::verb::post) response.body() = kUploadResult;
    if (request.method() == http::verb::post && request.target().ends_with("?uploadId=u") &&
        ++completions == 1)
      std::this_thread::sleep_for(18s);
  });
  EXPECT_EQ(s3.Upload("key", std::string(kTwoParts, 'a')), absl::OkStatus());
  EXPECT_EQ(completions, 1);
}

TEST(S3Store, RetriesByStatusWhateverTheErrorIsCalled) {
  for (const auto& [status, code] : {std::pair{503, "SlowDownWrite"}, {500, "Oops"}, {429, "Busy"}}) {
    std::atomic<int> calls = 0;
    const ScriptedS3 s3([&](const Request& request, Response& response) {
      EXPECT_EQ(request.body(), "whole");
      if (++calls <= 3) Refuse(response, status, code);
    });
    EXPECT_EQ(s3.Upload("key", "whole"), absl::OkStatus()) << code;
  }
}

TEST(S3Store, RetriesACompletionThatFailsAfterItsStatusOrMeetsItsOwnFirstTry) {
  for (const auto& [status, code] : {std::pair{200, "NotInitialized"}, {409, "OperationAborted"}}) {
    std::atomic<int> completions = 0;
    const ScriptedS3 s3([&](const Request& request, Response& response) {
      if (request.method() != http::verb::post) return;
      response.body() = kUploadResult;
      if (request.target().ends_with("?uploadId=u") && ++completions == 1) Refuse(response, status, code);
    });
    EXPECT_EQ(s3.Upload("key", std::string(kTwoParts, 'a')), absl::OkStatus()) << code;
    EXPECT_EQ(completions, 2);
  }
}

TEST(S3Store, ThrottlingLeavesOtherErrorsTheirFourTries) {
  std::atomic<int> calls = 0;
  const ScriptedS3 s3([&](const Request&, Response& response) {
    if (++calls <= 3) return Refuse(response, 503, "SlowDown");
    response.result(http::status::bad_gateway);
    response.body() = "<html><body>Bad gateway</body></html>";
  });
  EXPECT_THAT(s3->Delete("key").message(), HasSubstr("HTTP status 502"));
  EXPECT_EQ(calls, 3 + 4);
}

TEST(S3Store, ACallToASilentServerEndsAtItsDeadlineOrWhenItIsStopped) {
  boost::asio::io_context io;
  const tcp::acceptor silent(io, {boost::asio::ip::address_v4::loopback(), 0});
  setenv("AWS_EC2_METADATA_DISABLED", "true", 1);
  const std::unique_ptr<Store> store =
      *OpenStore(absl::StrCat("s3://bucket?endpoint=http://127.0.0.1:", silent.local_endpoint().port()));
  const Instant began = BootClock::now();
  {
    const StoreDeadline outer(200ms);
    const StoreDeadline inner(1h);
    EXPECT_EQ(store->Create("key", "").code(), StatusCode::kUnavailable);
  }
  EXPECT_EQ(StoreDeadline::Check(), absl::OkStatus());
  {
    const std::jthread stopped([&](const std::stop_token& stop) {
      const StoreDeadline deadline(stop);
      EXPECT_THAT(HedgedStore(*store, 10ms).List("").status().message(), HasSubstr("cancelled"));
    });
    std::this_thread::sleep_for(200ms);
  }
  EXPECT_LT(BootClock::now() - began, 20s);  // left alone, each takes 40 s
}

TEST(S3Store, DropsOnlyItsOwnUploadsKnownToBeOld) {
  std::atomic<int> old = 0;
  std::atomic<int> others = 0;
  const ScriptedS3 s3([&](const Request& request, Response& response) {
    if (request.method() == http::verb::delete_) {
      ++(request.target() == "/bucket/files/a?uploadId=old" ? old : others);
      return;
    }
    if (request.target().contains("prefix=")) return;  // as MinIO does
    response.body() = R"(<ListMultipartUploadsResult>
        <Upload><Key>files/a</Key><UploadId>old</UploadId><Initiated>2001-01-01T00:00:00Z</Initiated></Upload>
        <Upload><Key>files/b</Key><UploadId>new</UploadId><Initiated>2003-01-01T00:00:00Z</Initiated></Upload>
        <Upload><Key>files/c</Key><UploadId>ageless</UploadId></Upload>
        <Upload><Key>other/a</Key><UploadId>old</UploadId><Initiated>2001-01-01T00:00:00Z</Initiated></Upload>
      </ListMultipartUploadsResult>)";
  });
  const absl::Time cutoff = absl::FromCivil(absl::CivilYear(2002), absl::UTCTimeZone());
  EXPECT_EQ(s3->DropAbandonedUploads("files/", cutoff), absl::OkStatus());
  EXPECT_EQ(old, 1);
  EXPECT_EQ(others, 0);
}

}  // namespace
}  // namespace genpin
