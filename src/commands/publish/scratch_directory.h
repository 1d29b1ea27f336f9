// Room in TMPDIR for files of an earlier generation, or for an index that is built only to be published.
#pragma once

#include "absl/functional/function_ref.h"
#include "absl/status/status.h"
#include "base/file.h"

namespace genpin {

// `use` gets an empty directory, which is removed afterwards. So are those of commands that were ended by a
// signal, and could not remove their own.
absl::Status WithScratchDirectory(absl::FunctionRef<absl::Status(const Path&)> use);

}  // namespace genpin
