#include "io/net/stamped_socket.h"

#include <sys/socket.h>

#include <algorithm>
#include <cstring>
#include <utility>

namespace genpin::net {
namespace {

// The stamp is on the wall clock. Nothing, if the kernel gave none.
Duration AgeOf(const msghdr& message) {
  const cmsghdr* control = CMSG_FIRSTHDR(&message);
  if (control == nullptr || control->cmsg_type != SCM_TIMESTAMPNS) return {};
  timespec stamp{};
  std::memcpy(&stamp, CMSG_DATA(control), sizeof stamp);
  return std::chrono::system_clock::now().time_since_epoch() - std::chrono::seconds(stamp.tv_sec) -
         Duration(stamp.tv_nsec);
}

}  // namespace

size_t StampedSocket::Receive(boost::asio::mutable_buffer buffer, boost::system::error_code& error) {
  iovec bytes{buffer.data(), buffer.size()};
  alignas(cmsghdr) char control[CMSG_SPACE(sizeof(timespec))];
  msghdr message{
      .msg_iov = &bytes, .msg_iovlen = 1, .msg_control = control, .msg_controllen = sizeof control};
  const ssize_t count = recvmsg(socket_.native_handle(), &message, MSG_DONTWAIT);
  if (count < 0) error.assign(errno, boost::system::system_category());
  if (count == 0) error = boost::asio::error::eof;
  if (std::cmp_less(count, buffer.size())) backlog_since_ = Instant::max();
  if (count <= 0) return 0;
  const Duration age = AgeOf(message);
  const Instant now = BootClock::now();
  // The wall clock may have been set meanwhile.
  arrived_ = std::clamp(now - age, arrived_, now);
  if (std::cmp_equal(count, buffer.size())) backlog_since_ = std::min(backlog_since_, now);
  return count;
}

}  // namespace genpin::net
