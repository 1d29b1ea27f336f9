// Under a sanitizer, Abseil's headers change the layout of its types, which would no longer match
// the prebuilt Abseil, protobuf and gRPC. Included before every source file to prevent that.
#pragma once

#ifdef __cplusplus
#include "absl/base/config.h"
#undef ABSL_HAVE_ADDRESS_SANITIZER
#undef ABSL_HAVE_LEAK_SANITIZER
#undef ABSL_HAVE_THREAD_SANITIZER
#endif
