// ONNX defines OneHot and Einsum on empty tensors, as a feature with no values gives, but ONNX Runtime 1.24
// crashes on them. So they get a zero in place of nothing, and their result is cut back to its true shape.
#pragma once

#include <onnxruntime_cxx_api.h>

namespace genpin {

// Gives its input, or if that is empty, zeros with 1 for each size of 0.
inline constexpr const char* kFillEmpty = "FillEmpty";
// Takes the result and the true shapes of the operands, and has the attributes of the Einsum or OneHot.
inline constexpr const char* kRestoreEmpty = "RestoreEmpty";

void AddEmptyOperators(Ort::CustomOpDomain& domain);

}  // namespace genpin
