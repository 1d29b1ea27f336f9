// A connection between a process and one of its tower's processes.
#pragma once

#include <google/protobuf/message_lite.h>

#include <cstdint>
#include <optional>
#include <string>
#include <utility>

namespace genpin {

// Its calls block, and fail once the other end is gone. One thread at a time.
class Pipe {
 public:
  // What a dying process sends in place of a message.
  struct LastWords {
    int32_t signal = 0;
    uint32_t run = 0;
  };

  explicit Pipe(int socket) : socket_(socket) {}
  Pipe(Pipe&& other) noexcept : socket_(std::exchange(other.socket_, -1)) {}
  Pipe& operator=(Pipe&&) = delete;
  ~Pipe();
  static std::optional<std::pair<Pipe, Pipe>> Pair();

  bool Send(const google::protobuf::MessageLite& message);
  bool Receive(google::protobuf::MessageLite& message);
  // Safe in a signal's handler.
  void Send(LastWords words) const;
  // After Receive has failed. Without a signal if there were none.
  LastWords last_words() const { return last_words_; }

  bool SendPipe(const Pipe& other) const;
  std::optional<Pipe> ReceivePipe() const;

  int socket() const { return socket_; }

 private:
  int socket_;
  std::string buffer_;
  LastWords last_words_;
};

}  // namespace genpin
