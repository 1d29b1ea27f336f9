// Damaged copies of valid conversations, on both ports. Most useful in a sanitizer build.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <random>

#include "io/grpc/protocol.h"
#include "io/tls/address.h"
#include "roles/gateway/api/test_gateway.h"

namespace genpin {
namespace {

namespace asio = boost::asio;

constexpr char kData = 0, kHeaders = 1, kReset = 3, kSettings = 4;
constexpr char kEndStream = 1, kEndHeaders = 4;

// For payloads of under 256 bytes.
std::string Frame(char type, char flags, char stream, const std::string& payload) {
  return std::string{0, 0, static_cast<char>(payload.size()), type, flags, 0, 0, 0, stream} + payload;
}

std::string GrpcCall(char stream, const std::string& path, const google::protobuf::MessageLite& message) {
  const std::pair<std::string, std::string> headers[] = {
      {":method", "POST"}, {":scheme", "http"},    {":path", path},
      {":authority", "x"}, {"grpc-timeout", "1S"}, {"content-type", "application/grpc"}};
  std::string block;
  for (const auto& [name, value] : headers) {
    block += std::string{0, static_cast<char>(name.size())} + name + static_cast<char>(value.size()) + value;
  }
  std::string body;
  rpc::AppendMessage(message, body);
  return Frame(kHeaders, kEndHeaders, stream, block) + Frame(kData, 0, stream, body.substr(0, 3)) +
         Frame(kData, kEndStream, stream, body.substr(3));
}

std::string GrpcConversation() {
  v1::RequestBatch batch;
  batch.add_requests()->add_item_ids(1);
  return "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + Frame(kSettings, 0, 0, "") +
         GrpcCall(1, "/genpin.v1.Candidates/GetCandidates", batch.requests(0)) +
         GrpcCall(3, "/genpin.v1.Candidates/StreamCandidates", batch) +
         Frame(kReset, 0, 3, std::string(4, 0)) +
         GrpcCall(5, "/genpin.v1.Candidates/StreamCandidates", batch) +
         GrpcCall(7, "/grpc.health.v1.Health/Watch", v1::RequestBatch()) +
         GrpcCall(9, "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo", batch);
}

std::string HttpConversation() {
  return "POST /v1/candidates HTTP/1.1\r\nContent-Length: 33\r\n\r\n{\"item_ids\":[1],\"weights\":[0.25]}"
         "POST /v1/candidates HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\n\r\n";
}

// Returns once the server has closed the connection, which it must.
void Send(const std::string& address, const std::string& bytes) {
  asio::io_context loop;
  asio::ip::tcp::socket socket(loop);
  socket.connect({asio::ip::address_v4::loopback(), HostPort::Parse(address)->port});
  boost::system::error_code error;
  asio::write(socket, asio::buffer(bytes), error);
  std::ignore = socket.shutdown(asio::socket_base::shutdown_send, error);
  std::string reply;
  asio::read(socket, asio::dynamic_buffer(reply), error);
}

std::string Damaged(std::string bytes, std::mt19937& random) {
  for (size_t edits = 1 + (random() % 3); edits > 0; --edits) {
    const size_t at = random() % bytes.size();
    switch (random() % 4) {
      case 0:
        bytes[at] = static_cast<char>(bytes[at] ^ (1 << (random() % 8)));
        break;
      case 1:
        bytes[at] = static_cast<char>(random() % 10);
        break;
      case 2:
        bytes.erase(at, random() % 20);
        break;
      default:
        bytes.insert(at, bytes.substr(random() % bytes.size(), random() % 100));
    }
  }
  return bytes;
}

TEST(Garbage, LeavesBothPortsServing) {
  TestGateway gateway;
  std::mt19937 random(1);
  for (int i = 0; i < 2000; ++i) {
    Send(gateway.grpc, Damaged(GrpcConversation(), random));
    Send(gateway.http, Damaged(HttpConversation(), random));
  }
  const size_t before = gateway.received;
  Send(gateway.grpc, GrpcConversation());
  Send(gateway.http, HttpConversation());
  EXPECT_EQ(gateway.received - before, 5);
}

}  // namespace
}  // namespace genpin
