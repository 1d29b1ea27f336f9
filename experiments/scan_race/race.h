// Times variants of the scan against each other on a noisy machine. Each slice takes one at random.
// V="0=1;0=1,2=800" gives two variants besides the plain one, as values of K. Put a Race at the top of
// DealtScanner::Scan, and let the code under test read K.
#pragma once

#include <x86intrin.h>

#include <array>
#include <cmath>
#include <cstdio>
#include <mutex>
#include <random>
#include <string>
#include <vector>

#include "absl/strings/str_split.h"

using Knobs = std::array<int, 16>;
inline thread_local Knobs K;

struct Variants {
  struct One {
    std::string name;
    Knobs knobs{};
    double logs = 0;
    double slices = 0;
  };
  Variants() {
    for (const std::string_view name : absl::StrSplit(getenv("V") ? getenv("V") : "", ';')) {
      all.push_back({std::string(name)});
      for (const std::string_view knob : absl::StrSplit(name, ',', absl::SkipEmpty()))
        all.back().knobs[atoi(knob.data())] = atoi(knob.data() + knob.find('=') + 1);
    }
  }
  ~Variants() {
    for (const One& one : all)
      fprintf(stderr, "[%s] %.3f  ", one.name.c_str(),
              std::exp((all[0].logs / all[0].slices) - (one.logs / one.slices)));
    fprintf(stderr, "(%.0f slices each)\n", all[0].slices);
  }
  std::mutex mutex;
  std::vector<One> all;
};
inline Variants variants;

class Race {
 public:
  Race() { K = one_.knobs; }
  ~Race() {
    const double ticks = __rdtsc() - began_;
    if (!timed_) return;
    const std::lock_guard lock(variants.mutex);
    one_.logs += std::log(ticks);
    ++one_.slices;
  }

 private:
  // The fit's scans are of other kinds.
  static inline thread_local const bool timed_ = [] {
    char name[16];
    pthread_getname_np(pthread_self(), name, sizeof name);
    return std::string_view(name) == "scan";
  }();
  static inline thread_local std::mt19937 random_{std::random_device()()};
  Variants::One& one_ = variants.all[random_() % variants.all.size()];
  uint64_t began_ = __rdtsc();
};
