#include "io/http/server.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <future>
#include <thread>

#include "io/http/node_routes.h"
#include "prometheus/counter.h"
#include "prometheus/registry.h"

namespace genpin {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using testing::AllOf;
using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

class Http : public testing::Test {
 protected:
  Http() {
    HttpRoutes routes = NodeRoutes(metrics, [] { return absl::UnavailableError("no permit"); });
    routes.post["/echo"] = [](const HttpRequest& request, const HttpReply& reply) {
      reply([body = std::string(request.body)] { return HttpResponse{.body = body}; });
    };
    routes.post["/size"] = [this](const HttpRequest& request, const HttpReply& reply) {
      EXPECT_THAT(budget->uploads().bytes(),
                  AllOf(testing::Ge(request.body.size()), testing::Le(budget->allowed() / 2)));
      reply([size = request.body.size()] { return HttpResponse{.body = std::to_string(size)}; });
    };
    routes.post["/held"] = [this](const HttpRequest&, HttpReply reply) { held.set_value(std::move(reply)); };
    server = HttpServer::Start({.listen = "127.0.0.1:0", .threads = 2, .budget = budget}, std::move(routes))
                 .value();
  }

  tcp::socket Send(const std::string& bytes) {
    tcp::socket socket(loop);
    socket.connect({asio::ip::address_v4::loopback(), static_cast<uint16_t>(server->port())});
    asio::write(socket, asio::buffer(bytes));
    return socket;
  }

  static std::string ReadToEnd(tcp::socket socket) {
    std::string text;
    boost::system::error_code end;
    asio::read(socket, asio::dynamic_buffer(text), end);
    return text;
  }

  std::string Ask(const std::string& line, const std::string& rest = "\r\n") {
    return ReadToEnd(Send(line + " HTTP/1.1\r\nConnection: close\r\n" + rest));
  }

  asio::io_context loop;
  prometheus::Registry metrics;
  std::promise<HttpReply> held;
  std::shared_ptr<net::Budget> budget = net::Budget::Make({});
  std::unique_ptr<HttpServer> server;
};

TEST_F(Http, ServesTheRoutesOfANode) {
  prometheus::BuildCounter().Name("things_total").Register(metrics).Add({}).Increment(3);
  EXPECT_THAT(Ask("GET /metrics?x=1"), HasSubstr("things_total 3"));
  EXPECT_THAT(Ask("HEAD /healthz"), AllOf(StartsWith("HTTP/1.1 200"), EndsWith("\r\n\r\n")));
  EXPECT_THAT(Ask("GET /readyz"), AllOf(StartsWith("HTTP/1.1 503"), EndsWith("no permit\n")));
  EXPECT_THAT(Ask("GET /other"), StartsWith("HTTP/1.1 404"));
  EXPECT_THAT(Ask("GET /echo"), StartsWith("HTTP/1.1 405"));
}

TEST_F(Http, ReadsChunkedExpectedAndPipelinedBodies) {
  EXPECT_THAT(Ask("POST /echo", "Transfer-Encoding: chunked\r\n\r\n2\r\nab\r\n1\r\nc\r\n0\r\n\r\n"),
              EndsWith("abc"));
  EXPECT_THAT(Ask("POST /echo", "Expect: 100-continue\r\nContent-Length: 2\r\n\r\nhi"),
              AllOf(StartsWith("HTTP/1.1 100"), EndsWith("hi")));
  EXPECT_THAT(Ask("POST /echo HTTP/1.1\r\nContent-Length: 5\r\n\r\nfirstGET /healthz"),
              AllOf(HasSubstr("first"), EndsWith("ok\n")));
}

TEST_F(Http, ExplainsBadRequestsAndGoesOn) {
  EXPECT_THAT(Ask("\x01\x02garbage"), StartsWith("HTTP/1.1 400"));
  EXPECT_THAT(Ask("POST /echo", "Content-Length: 5000000\r\n\r\n" + std::string(100'000, 'x')),
              StartsWith("HTTP/1.1 413"));
  EXPECT_THAT(Ask("GET /healthz", "X: " + std::string(20'000, 'x') + "\r\n\r\n"), StartsWith("HTTP/1.1 431"));
  EXPECT_THAT(Ask("GET /healthz"), StartsWith("HTTP/1.1 200"));
}

TEST_F(Http, LargeBodiesThatWouldPassTheBudgetTogetherAreAllAnsweredWithinIt) {
  budget->AllowOnly(16 << 20);
  const std::string body(4'000'000, 'x');
  const std::array<std::string, 2> forms = {
      "Content-Length: 4000000\r\n\r\n" + body,
      "Transfer-Encoding: chunked\r\n\r\n3d0900\r\n" + body + "\r\n0\r\n\r\n"};
  std::vector<std::jthread> senders;
  while (senders.size() < 8) {
    senders.emplace_back([this, &form = forms[senders.size() % 2]] {
      EXPECT_THAT(Ask("POST /size", form), EndsWith("4000000"));
    });
  }
}

TEST_F(Http, AStalledBodyIsRefusedOnceAnotherNeedsItsMemory) {
  budget->AllowOnly(12 << 20);
  const std::string rest = "Content-Length: 4000000\r\n\r\n" + std::string(3'999'999, 'x');
  tcp::socket stalled = Send("POST /size HTTP/1.1\r\n" + rest);
  while (budget->uploads().bytes() < 4'000'000) std::this_thread::yield();
  EXPECT_THAT(Ask("POST /size", rest + "x"), EndsWith("4000000"));
  EXPECT_THAT(ReadToEnd(std::move(stalled)), StartsWith("HTTP/1.1 429"));
}

TEST_F(Http, AtTheLimitOnConnectionsARequestUnderWayIsStillAnswered) {
  HttpRoutes routes;
  routes.post["/held"] = [this](const HttpRequest&, HttpReply reply) { held.set_value(std::move(reply)); };
  server =
      HttpServer::Start({.listen = "127.0.0.1:0", .budget = net::Budget::Make({.connections = 2})}, routes)
          .value();
  tcp::socket busy = Send("POST /held HTTP/1.1\r\nConnection: close\r\n\r\n");
  const HttpReply reply = held.get_future().get();
  tcp::socket idle = Send("GET /other HTTP/1.1\r\n\r\n");
  idle.wait(tcp::socket::wait_read);
  ASSERT_THAT(Ask("GET /other"), StartsWith("HTTP/1.1 404"));
  reply([] { return HttpResponse{.body = "answer"}; });
  EXPECT_THAT(ReadToEnd(std::move(busy)), EndsWith("answer"));
}

TEST_F(Http, DrainingClosesIdleConnectionsAndAnswersBusyOnes) {
  tcp::socket idle = Send("");
  tcp::socket busy = Send("POST /held HTTP/1.1\r\n\r\n");
  const HttpReply reply = held.get_future().get();
  const std::jthread draining([&] { server->Drain(); });
  EXPECT_EQ(ReadToEnd(std::move(idle)), "");
  reply([] { return HttpResponse{.body = "answer"}; });
  EXPECT_THAT(ReadToEnd(std::move(busy)), EndsWith("answer"));
}

TEST_F(Http, AReplyMayOutliveTheServer) {
  tcp::socket waiting = Send("POST /held HTTP/1.1\r\n\r\n");
  const HttpReply reply = held.get_future().get();
  server.reset();
  reply([] { return HttpResponse{}; });
  EXPECT_EQ(ReadToEnd(std::move(waiting)), "");
}

TEST_F(Http, RefusesATakenPortAndPlainTextBeyondLoopback) {
  EXPECT_THAT(
      HttpServer::Start({.listen = "127.0.0.1:" + std::to_string(server->port())}, {}).status().message(),
      HasSubstr("in use"));
  EXPECT_THAT(HttpServer::Start({.listen = "0.0.0.0:0"}, {}).status().message(), HasSubstr("--insecure"));
}

}  // namespace
}  // namespace genpin
