// A stream's outcomes between Deliver and the transport.
#pragma once

#include <deque>
#include <string>
#include <vector>

#include "base/clock.h"
#include "genpin/v1/candidates.pb.h"
#include "io/net/budget.h"
#include "roles/gateway/api/unsent.h"

namespace genpin {

// A serialised ResponseBatch. Parcels laid end to end are again one.
struct Parcel {
  std::string bytes;
  Instant write_by;
  Unsent answers;
  net::Charge charge;
};

// Serialises `outcomes`, in several parcels if one would be too large a message.
std::vector<Parcel> Pack(const v1::ResponseBatch& outcomes, Instant write_by, net::Account& account,
                         PortMetrics metrics);

// Appends parcels to `out` as one gRPC message, with refusals for the responses whose time has passed.
void AppendJoined(std::vector<Parcel> parcels, std::string& out);

// A queue of parcels. Not thread-safe.
class Outbox {
 public:
  void Push(Parcel parcel);
  // Removes the oldest parcels, as many as fit one message.
  std::vector<Parcel> TakeMessage();

  bool empty() const { return parcels_.empty(); }
  size_t bytes() const { return bytes_; }

 private:
  std::deque<Parcel> parcels_;
  size_t bytes_ = 0;
};

}  // namespace genpin
