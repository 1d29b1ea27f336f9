#include "io/net/stamped_socket.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <boost/asio/write.hpp>
#include <thread>

namespace genpin::net {
namespace {

namespace asio = boost::asio;

// A known issue: bytes that waited take the time of the last that were read with them.
TEST(StampedSocket, BytesThatWaitedKeepTheirOwnTimeOfArrival) {
  asio::io_context io;
  asio::ip::tcp::acceptor acceptor(io, {asio::ip::address_v4::loopback(), 0});
  Socket client(io);
  client.connect(acceptor.local_endpoint());
  StampedSocket server(acceptor.accept(io.get_executor()));
  const int on = 1;
  setsockopt(server.socket().native_handle(), SOL_SOCKET, SO_TIMESTAMPNS, &on, sizeof on);

  client.set_option(asio::ip::tcp::no_delay(true));
  asio::write(client, asio::buffer("a", 1));
  const Instant between = BootClock::now() + std::chrono::milliseconds(100);
  std::this_thread::sleep_for(std::chrono::milliseconds(200));
  asio::write(client, asio::buffer("b", 1));
  std::array<char, 2> bytes{};
  while (server.socket().available() < bytes.size()) std::this_thread::yield();
  server.async_read_some(asio::buffer(bytes), [](boost::system::error_code, size_t) {});
  io.run();
  const bool as_old_as_the_first = server.arrived() < between;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(as_old_as_the_first), "as_old_as_the_first");
}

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
