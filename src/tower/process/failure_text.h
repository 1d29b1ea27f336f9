// ONNX Runtime's errors quote the values that a run failed on, and a refusal's text reaches logs, etcd and
// the status page. Nothing of a request may.
#pragma once

#include <string>
#include <string_view>

namespace genpin {

inline constexpr std::string_view kQuotesNoValue = "genpin: ";  // begins a cause of our own, which is kept

// Keeps the failed node's operator and name, and the cause with # for each number. A string can come back
// cut, joined or in another case, so a tower that takes any keeps no cause.
std::string WithoutValues(std::string_view error, bool takes_strings);

}  // namespace genpin
