#pragma once

#include <string_view>

#include "absl/status/status.h"
#include "google/protobuf/arena.h"
#include "google/protobuf/message_lite.h"
#include "io/net/budget.h"

namespace genpin {

// The memory of one parsed message from a client. Two bytes on the wire can stand for hundreds, so it is
// bounded while it grows, and charged for as long as it lives.
class ParsedMessage {
 public:
  explicit ParsedMessage(size_t wire_bytes);

  // An empty message that lives as long as this does.
  template <typename Message>
  Message& Make() {
    return *google::protobuf::Arena::Create<Message>(&arena_);
  }

  // `message` must come from Make.
  absl::Status Parse(std::string_view wire, google::protobuf::MessageLite& message, net::Account& account);

 private:
  net::Charge charge_;
  google::protobuf::Arena arena_;
};

}  // namespace genpin
