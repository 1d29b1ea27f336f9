#pragma once
#include <cstdlib>
namespace genpin {
inline int knob_epoch = 0;
}
#define KNOB(name, usual)                \
  ([] {                                  \
    static int epoch = -1;               \
    static double value;                 \
    if (epoch != ::genpin::knob_epoch) { \
      epoch = ::genpin::knob_epoch;      \
      const char* s = getenv(#name);     \
      value = s ? atof(s) : (usual);     \
    }                                    \
    return value;                        \
  }())
