#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <span>
#include <string>

namespace genpin {

// Asio's TLS stream, for messages of many records. Left to itself it moves one 16 KB record in each
// turn of the event loop, and on a replica a whole scan can come between two turns.
class BulkTls : public boost::asio::ssl::stream<boost::asio::ip::tcp::socket&> {
 public:
  using stream::stream;

  // Call once, after the handshake. From then on the stream itself never writes to the socket.
  void Begin(boost::system::error_code& error);

  // Returns the records for `plain`, which the caller must send whole, and in the order of the calls.
  std::string Seal(std::span<const boost::asio::const_buffer> plain, boost::system::error_code& error);

  // Fills as much of `buffer` as needs no waiting, and returns how much that was.
  size_t ReadAvailable(boost::asio::mutable_buffer buffer, boost::system::error_code& error);
};

}  // namespace genpin
