#include "tower/process/pipe.h"

#include <poll.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>

namespace genpin {
namespace {

struct Header {
  uint64_t bytes = 0;
  Pipe::LastWords last_words;
};

// Most messages come in one read of this size.
constexpr size_t kUsualBytes = 64 << 10;
// A larger buffer is freed after its message.
constexpr size_t kMostKept = 256 << 10;

// A message of one byte that carries a descriptor.
struct Envelope {
  char byte = 0;
  iovec data{&byte, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr message{
      .msg_iov = &data, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
};

}  // namespace

Pipe::~Pipe() {
  if (socket_ >= 0) close(socket_);
}

std::optional<std::pair<Pipe, Pipe>> Pipe::Pair() {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) return std::nullopt;
  return std::pair(Pipe(ends[0]), Pipe(ends[1]));
}

bool Pipe::Await(int16_t events, Patience patience) const {
  // Also without patience: a thread that blocks in recv is woken in vain when its last message is read.
  const int timeout = patience ? static_cast<int>(kTick.count()) : -1;
  for (pollfd ready{.fd = socket_, .events = events}; poll(&ready, 1, timeout) <= 0;) {
    if (!patience || (*patience)()) continue;
    errno = ETIMEDOUT;
    return false;
  }
  return true;
}

ssize_t Pipe::Offer(absl::FunctionRef<ssize_t(int)> send, Patience patience) const {
  ssize_t sent = 0;
  do {
    sent = TEMP_FAILURE_RETRY(send(MSG_NOSIGNAL | (patience ? MSG_DONTWAIT : 0)));
  } while (sent < 0 && errno == EAGAIN && Await(POLLOUT, patience));
  return sent;
}

bool Pipe::HungUp() const {
  pollfd state{.fd = socket_, .events = POLLRDHUP};
  return poll(&state, 1, 0) > 0;
}

bool Pipe::Send(const google::protobuf::MessageLite& message, Patience patience) {
  const Header header{.bytes = message.ByteSizeLong()};
  const size_t size = sizeof header + header.bytes;
  buffer_.resize(std::max(size, kUsualBytes));
  std::memcpy(buffer_.data(), &header, sizeof header);
  message.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(buffer_.data() + sizeof header));
  for (size_t sent = 0; sent < size;) {
    const ssize_t more =
        Offer([&](int flags) { return send(socket_, buffer_.data() + sent, size - sent, flags); }, patience);
    if (more < 0) return false;
    sent += more;
  }
  if (buffer_.capacity() > kMostKept) std::string().swap(buffer_);
  return true;
}

// The two ends take turns, so no read reaches into a further message.
bool Pipe::Receive(google::protobuf::MessageLite& message, Patience patience) {
  size_t have = 0;
  const auto read = [&](size_t size) {
    buffer_.resize(std::max(size, kUsualBytes));
    while (have < size) {
      if (!Await(POLLIN, patience)) return false;
      const ssize_t more = TEMP_FAILURE_RETRY(recv(socket_, buffer_.data() + have, buffer_.size() - have, 0));
      if (more <= 0) return false;
      have += more;
    }
    return true;
  };
  Header header;
  if (!read(sizeof header)) return false;
  std::memcpy(&header, buffer_.data(), sizeof header);
  last_words_ = header.last_words;
  return last_words_.signal == 0 && header.bytes <= INT32_MAX && read(sizeof header + header.bytes) &&
         message.ParseFromString(std::string_view(buffer_).substr(sizeof header, header.bytes));
}

[[gnu::no_sanitize_thread]] void Pipe::Send(LastWords words) const {
  const Header header{.last_words = words};
  syscall(SYS_sendto, socket_, &header, sizeof header, MSG_NOSIGNAL, nullptr, 0);
}

bool Pipe::SendPipe(const Pipe* other, Patience patience) const {
  Envelope envelope;
  if (other == nullptr) {
    envelope.message.msg_controllen = 0;
  } else {
    cmsghdr* const rights = CMSG_FIRSTHDR(&envelope.message);
    *rights = {.cmsg_len = CMSG_LEN(sizeof(int)), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
    std::memcpy(CMSG_DATA(rights), &other->socket_, sizeof(int));
  }
  return Offer([&](int flags) { return sendmsg(socket_, &envelope.message, flags); }, patience) == 1;
}

std::optional<Pipe> Pipe::ReceivePipe() const {
  while (true) {
    Envelope envelope;
    if (TEMP_FAILURE_RETRY(recvmsg(socket_, &envelope.message, 0)) != 1) return std::nullopt;
    // There was no descriptor for it, and its sender finds it closed.
    if ((envelope.message.msg_flags & MSG_CTRUNC) != 0) continue;
    const cmsghdr* const rights = CMSG_FIRSTHDR(&envelope.message);
    if (rights == nullptr) return std::nullopt;
    int socket = -1;
    std::memcpy(&socket, CMSG_DATA(rights), sizeof socket);
    return Pipe(socket);
  }
}

}  // namespace genpin
