#pragma once

#include <netinet/tcp.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

namespace genpin::net {

// Naming the executor's type spares every operation a type-erased copy of it.
using Executor = boost::asio::io_context::executor_type;
using Socket = boost::asio::basic_stream_socket<boost::asio::ip::tcp, Executor>;

// Keeps a backlog out of the kernel, so that it waits where it is counted and can expire.
inline void LimitUnsentBytes(int socket) {
  const int bytes = 128 << 10;
  setsockopt(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, &bytes, sizeof bytes);
}

}  // namespace genpin::net
