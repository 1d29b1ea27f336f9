#pragma once

#include <functional>

#include "absl/status/status.h"
#include "io/http/server.h"
#include "prometheus/collectable.h"

namespace genpin {

// /metrics, /healthz and /readyz. `ready` gives OK, or why not. `metrics` must outlive the server.
HttpRoutes NodeRoutes(const prometheus::Collectable& metrics, std::function<absl::Status()> ready);

}  // namespace genpin
