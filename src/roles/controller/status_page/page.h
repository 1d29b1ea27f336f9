#pragma once

#include <string_view>

namespace genpin {

// A self-contained HTML page (UTF-8) that shows the ClusterStatus served beside it as status.json.
std::string_view StatusPage();

}  // namespace genpin
