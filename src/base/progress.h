#pragma once

#include <functional>
#include <string_view>

namespace genpin {

// Reports that `done` (0 to 1) of a named step is finished. May be called from any thread.
using Progress = std::function<void(std::string_view step, double done)>;

}  // namespace genpin
