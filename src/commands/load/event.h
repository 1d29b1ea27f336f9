#pragma once

#include <bit>
#include <cstdint>

namespace genpin {

// What became of one request. RECORD.events holds these as they lie in memory.
struct Event {
  int64_t sent_ns = 0;  // Unix time at which the request was due
  int64_t received_ns = 0;
  uint64_t generation = 0;  // 0 if refused
  uint16_t code = 0;        // a gRPC status code
  uint16_t items = 0;
  uint16_t missing_shards = 0;
  uint8_t partial = 0;
  uint8_t gateway = 0;
};

// RECORD.details holds one of these for each event, in the same order.
struct EventDetails {
  uint64_t request = 0;   // its number in the file, from 0
  uint64_t position = 0;  // of the item log, as the answer gave it
};

static_assert(sizeof(Event) == 32 && sizeof(EventDetails) == 16 &&
              std::endian::native == std::endian::little);

}  // namespace genpin
