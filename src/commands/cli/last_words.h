// What a command says if SIGINT or SIGTERM ends it.
#pragma once

#include <string>

namespace genpin {

// For standard output and standard error, in place of any that were set before.
void SetLastWords(std::string output, std::string error);

}  // namespace genpin
