// Keeps a command from succeeding with only a part of its output written.
#pragma once

namespace genpin {

// Call before anything is opened. From then on std::cout has no buffer, and remembers why a write failed.
void GuardStandardStreams();
// Whether all that was given to std::cout has arrived. If not, says so.
bool CloseStandardOutput();

}  // namespace genpin
