#pragma once

#include "io/grpc/server_call.h"

namespace genpin {

// gRPC's reflection service, which describes the API and the health service, and nothing internal.
void AddReflection(rpc::Methods& methods);

}  // namespace genpin
