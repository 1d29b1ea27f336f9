// Survives a crash in code that shares no state with its caller, as a run of ONNX Runtime does.
#pragma once

#include "absl/functional/function_ref.h"

namespace genpin {

// Returns null, or else what ended `body`: a fault of the processor, such as "SIGFPE", or std::terminate.
// Its frames are then dropped, and their destructors never run. A crash elsewhere still ends the process, as
// does an abort, which is how the allocator reports a damaged heap. Does not nest.
const char* RunContained(absl::FunctionRef<void()> body);

}  // namespace genpin
