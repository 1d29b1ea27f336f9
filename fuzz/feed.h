#pragma once

#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <string_view>

#include "absl/functional/function_ref.h"
#include "absl/log/check.h"

namespace genpin::fuzz {

// A connection to the code under test. A socket pair, because TCP would run out of ports.
class Feed {
 public:
  Feed() { CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends_.data()) == 0); }

  // The caller owns it.
  int far_end() const { return ends_[0]; }

  // Calls `poll` after each piece, and then hangs up. The pieces' size varies with the input, to cut
  // headers and bodies at any place.
  void Send(std::string_view bytes, absl::FunctionRef<void()> poll) const {
    for (const size_t piece = 1 + (bytes.size() * 31 % 509); !bytes.empty(); poll()) {
      const ssize_t sent = send(ends_[1], bytes.data(), std::min(piece, bytes.size()), MSG_NOSIGNAL);
      bytes.remove_prefix(sent < 0 ? bytes.size() : sent);
    }
    close(ends_[1]);
  }

 private:
  std::array<int, 2> ends_{};
};

}  // namespace genpin::fuzz
