#include "io/store/s3_transport.h"

#include <aws/core/http/HttpClient.h>
#include <aws/core/http/HttpResponse.h>
#include <gtest/gtest.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>
#include <future>
#include <thread>

#include "absl/strings/str_cat.h"
#include "io/store/s3_client.h"

namespace genpin {
namespace {

namespace asio = boost::asio;
using namespace std::chrono_literals;

// Ten bytes a second.
void ReplySlowly(asio::ip::tcp::socket socket, int bytes) {
  boost::system::error_code error;
  std::string request;
  asio::read_until(socket, asio::dynamic_buffer(request), "\r\n\r\n", error);
  const std::string head =
      absl::StrCat("HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: ", bytes, "\r\n\r\n");
  asio::write(socket, asio::buffer(head), error);
  for (int i = 0; i < bytes; ++i) {
    std::this_thread::sleep_for(100ms);
    asio::write(socket, asio::buffer("x", 1), error);
  }
}

TEST(S3Transport, TheWaitForAConnectionIsNoSilenceOfTheServers) {
  asio::io_context io;
  asio::ip::tcp::acceptor server(io, {asio::ip::address_v4::loopback(), 0});
  const std::string url = absl::StrCat("http://127.0.0.1:", server.local_endpoint().port());
  MakeS3Client({.endpoint = url});  // starts the SDK
  Aws::Client::ClientConfiguration config(
      Aws::Client::ClientConfigurationInitValues{.shouldDisableIMDS = true});
  config.lowSpeedLimit = 0;
  config.maxConnections = 1;
  config.connectTimeoutMs = 60'000;
  const auto transport = MakeS3Transport();
  const auto client = transport->CreateHttpClient(config);
  const auto failure = [&] {
    const auto request = transport->CreateHttpRequest(url, Aws::Http::HttpMethod::HTTP_GET,
                                                      Aws::Utils::Stream::DefaultResponseStreamFactoryMethod);
    return std::string(client->MakeRequest(request)->GetClientErrorMessage());
  };

  auto first = std::async(std::launch::async, failure);
  asio::ip::tcp::socket taken = server.accept();
  auto second = std::async(std::launch::async, [&] {
    std::string why = failure();
    io.stop();
    return why;
  });
  ReplySlowly(std::move(taken), 115);
  server.async_accept(
      [](boost::system::error_code, asio::ip::tcp::socket next) { ReplySlowly(std::move(next), 1); });
  io.run();
  EXPECT_EQ(first.get(), "");
  EXPECT_EQ(second.get(), "");
}

}  // namespace
}  // namespace genpin
