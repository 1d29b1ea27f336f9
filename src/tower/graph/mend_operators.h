// The operators that AddMends puts into a graph.
#pragma once

#include <onnxruntime_cxx_api.h>

#include <array>

namespace genpin {

inline constexpr const char* kMendDomain = "genpin";

// Our operator of this name follows the runtime's, and has its attributes. It takes a parameter made of
// doubles (the exponent, the axes or nothing), the runtime's result and the other operands, and gives the
// exact result. It passes on a result of floats, so the type need not be known when the graph is loaded.
inline constexpr std::array kMendedOperators = {"Pow",          "ReduceSum",       "ReduceMean", "ReduceProd",
                                                "ReduceL1",     "ReduceSumSquare", "Einsum",     "Shrink",
                                                "ReduceLogSum", "ReduceLogSumExp"};
// Takes no parameter and a tensor. Gives the tensor, or if that is empty, zeros with 1 for each size of 0.
inline constexpr const char* kFillEmpty = "FillEmpty";

// For a session's options.
OrtCustomOpDomain* MendOperators();

}  // namespace genpin
