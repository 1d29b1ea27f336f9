// The processor's scans: that of scanner.h for shards dealt by runs, and that of dealt_scanner.h for the
// rest.
#pragma once

#include "search/scan/back_end.h"

namespace genpin {

const ScanBackEnd& CpuBackEnd();

}  // namespace genpin
