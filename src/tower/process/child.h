// A tower's own processes. The host loads the graph and never runs it. Runners are forks of the host, so they
// share its weights, and one that has crashed is replaced in a millisecond by one that is untouched.
// A further fork, the heir, takes over if the host is killed. All of them form one process group.
#pragma once

#include <string_view>

namespace genpin {

// The host is this program again, under this name, with a Pipe as its standard input. Its one argument is
// the descriptor of the runners' pool.
inline constexpr std::string_view kTowerHostName = "genpin-tower";

// The first call of any `main` that may open a tower. In a host, it never returns.
void ActAsTowerHostIfAsked(char** argv);

}  // namespace genpin
