// Requests on their way through one generation: embed, plan, scatter, merge, verify.
#pragma once

#include <memory>

#include "roles/gateway/request/request_path.h"

namespace genpin {

struct TakeOff {
  Instant began;
  Duration queueing;   // for a worker
  Duration gathering;  // since the first request arrived that needed no look-up
};

// The tower, the sample, every frame and the responses all take the generation from `pin`. A ticket that
// needs another one is started again. There must be a ticket.
void Fly(const RequestPath& path, Pin pin, Tickets tickets, const TakeOff& take_off,
         std::shared_ptr<const BatchToken> batch);

}  // namespace genpin
