#pragma once

#include <gtest/gtest.h>

#include "hwy/highway.h"

namespace genpin {

// Runs `body` on each instruction set that this machine has.
template <class Body>
void OnEveryTarget(Body body) {
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    SCOPED_TRACE(hwy::TargetName(target));
    hwy::SetSupportedTargetsForTest(target);
    body();
  }
  hwy::SetSupportedTargetsForTest(0);
}

}  // namespace genpin
