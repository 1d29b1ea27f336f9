// The operators that AddGuards puts into a graph. Each takes a context and a value of one type,
// and gives the value.
#pragma once

#include <onnxruntime_cxx_api.h>

namespace genpin {

inline constexpr const char* kGuardDomain = "genpin";

inline constexpr const char* kDivisorGuard = "CheckDivisor";  // the context is the dividend
inline constexpr const char* kOffsetGuard = "CheckOffset";    // an integer of either sign, far from overflow
inline constexpr const char* kCountGuard = "CheckCount";      // the same, and not negative
inline constexpr const char* kFilledGuard = "CheckFilled";    // not empty, or not along the attribute `axis`
// None, if the context is an empty shape, and of the context's sizes on the axes before `axis`.
inline constexpr const char* kIndicesGuard = "CheckIndices";
inline constexpr const char* kValuesGuard = "CheckValues";  // of the context's shape, but for the last axis
inline constexpr const char* kRowsGuard = "CheckRows";      // within the first axis of the context, a shape
inline constexpr const char* kReflectionGuard =
    "CheckReflection";                                  // pads that the context, a shape, can fill
inline constexpr const char* kTurnGuard = "CheckTurn";  // the RunBudget has time left

// For a session's options.
OrtCustomOpDomain* GuardOperators();

}  // namespace genpin
