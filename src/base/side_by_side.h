#pragma once

#include <initializer_list>

#include "base/threads.h"

namespace genpin {

// Runs each task on a thread of its own, and waits. For a few long tasks, some of which wait for the store.
inline void SideBySide(std::initializer_list<absl::FunctionRef<void()>> tasks) {
  ParallelFor(tasks.size(), [&](size_t task) { tasks.begin()[task](); }, tasks.size());
}

}  // namespace genpin
