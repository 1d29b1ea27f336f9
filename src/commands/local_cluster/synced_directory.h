#pragma once

#include "absl/status/status.h"
#include "base/file.h"

namespace genpin {

// Has the kernel put each write under `directory` on the disk before the write returns, as `chattr -R +S`
// does, for a program that never syncs. Creates the directory. Fails on a file system that cannot.
absl::Status SyncEveryWrite(const Path& directory);

}  // namespace genpin
