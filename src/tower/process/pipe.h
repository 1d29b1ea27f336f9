// A connection between a process and one of its tower's processes.
#pragma once

#include <google/protobuf/message_lite.h>

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <utility>

#include "absl/functional/function_ref.h"

namespace genpin {

// Its calls block, and fail once the other end is gone or their patience ends. One thread at a time.
class Pipe {
 public:
  // Asked after each kTick of waiting whether to go on. Only a child, which waits for its parent, has none.
  using Patience = std::optional<absl::FunctionRef<bool()>>;
  static constexpr std::chrono::milliseconds kTick{100};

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

  bool Send(const google::protobuf::MessageLite& message, Patience patience);
  bool Receive(google::protobuf::MessageLite& message, Patience patience);
  // Safe in a signal's handler.
  void Send(LastWords words) const;
  // After Receive has failed. Without a signal if there were none.
  LastWords last_words() const { return last_words_; }

  // Sets errno if it fails. Null tells the other end that no more will come.
  bool SendPipe(const Pipe* other, Patience patience) const;
  std::optional<Pipe> ReceivePipe() const;

  // Does not block. Any thread may ask.
  bool HungUp() const;
  int socket() const { return socket_; }

 private:
  bool Await(int16_t events, Patience patience) const;
  // Calls `send` with its flags until the socket has room.
  ssize_t Offer(absl::FunctionRef<ssize_t(int)> send, Patience patience) const;

  int socket_;
  std::string buffer_;
  LastWords last_words_;
};

}  // namespace genpin
