#include "io/net/stamped_socket.h"

#include <gtest/gtest.h>

#include <boost/asio/write.hpp>

namespace genpin::net {
namespace {

namespace asio = boost::asio;

TEST(StampedSocket, ABacklogLastsUntilAReadEmptiesTheSocket) {
  asio::io_context io;
  asio::ip::tcp::acceptor acceptor(io, {asio::ip::address_v4::loopback(), 0});
  Socket client(io);
  client.connect(acceptor.local_endpoint());
  StampedSocket server(acceptor.accept(io.get_executor()));
  asio::write(client, asio::buffer("abcde", 5));
  const auto read = [&] {
    std::array<char, 2> bytes{};
    server.async_read_some(asio::buffer(bytes), [](boost::system::error_code, size_t) {});
    io.restart();
    io.run();
    return server.backlog_since();
  };
  const Instant began = read();
  EXPECT_LE(began, BootClock::now());
  EXPECT_EQ(read(), began);
  EXPECT_EQ(read(), Instant::max());
}

}  // namespace
}  // namespace genpin::net
