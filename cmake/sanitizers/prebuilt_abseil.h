// Included before every source file, so that Abseil's headers match the prebuilt Abseil, protobuf and gRPC.
#pragma once

#ifdef __cplusplus
// Under a sanitizer, they would change the layout of its types.
#include "absl/base/config.h"
#undef ABSL_HAVE_ADDRESS_SANITIZER
#undef ABSL_HAVE_LEAK_SANITIZER
#undef ABSL_HAVE_THREAD_SANITIZER

// With SSE4.2 they would hash in another way, and we would not find what protobuf put in a map.
#pragma push_macro("__SSE4_2__")
#undef __SSE4_2__
#include "absl/hash/hash.h"
#pragma pop_macro("__SSE4_2__")
#endif
