// Times variants of the scan against each other on a noisy machine. Each slice takes one at random.
// V="0=1;0=1,2=800" gives two variants besides the plain one, as values of K. Put a Race at the top of
// DealtScanner::Scan, and let the code under test read K.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdio>
#include <map>
#include <mutex>
#include <random>
#include <string>
#include <vector>

#include "absl/strings/str_split.h"
#include "base/threads.h"

using Knobs = std::array<int, 16>;
inline thread_local Knobs K;

struct Variants {
  struct One {
    std::string name;
    Knobs knobs{};
  };
  Variants() {
    for (const std::string_view name : absl::StrSplit(getenv("V") ? getenv("V") : "", ';')) {
      all.push_back({std::string(name)});
      for (const std::string_view knob : absl::StrSplit(name, ',', absl::SkipEmpty()))
        all.back().knobs[atoi(knob.data())] = atoi(knob.data() + knob.find('=') + 1);
    }
  }
  // Fits the logarithm of a time as the sum of its variant's, its slice's and its pass's effects.
  ~Variants() {
    std::array<std::map<size_t, double>, 3> effects;
    for (size_t turn = 0; turn < 30; ++turn) {
      std::map<size_t, std::pair<double, double>> sums;
      for (const Time& time : times) {
        double rest = time.log;
        for (size_t i = 0; i < 3; ++i) rest -= effects[i][time.keys[i]];
        sums[time.keys[turn % 3]].first += turn < 6 ? rest : std::clamp(rest, -0.3, 0.3);
        ++sums[time.keys[turn % 3]].second;
      }
      for (const auto& [key, sum] : sums) effects[turn % 3][key] += sum.first / sum.second;
    }
    for (size_t i = 0; i < all.size(); ++i)
      fprintf(stderr, "[%s] %.3f  ", all[i].name.c_str(), std::exp(effects[2][0] - effects[2][i]));
    fprintf(stderr, "(%zu)\n", times.size() / all.size());
  }
  struct Time {
    std::array<size_t, 3> keys;
    double log;
  };
  std::vector<Time> times;
  std::mutex mutex;
  std::vector<One> all;
};
inline Variants variants;

class Race {
 public:
  // Any numbers that tell slices apart, and passes.
  Race(size_t slice, size_t pass) : keys_{slice, pass, random_() % variants.all.size()} {
    K = variants.all[keys_[2]].knobs;
  }
  ~Race() {
    const double seconds = genpin::ThreadCpuSeconds() - began_;
    if (!timed_) return;
    const std::lock_guard lock(variants.mutex);
    variants.times.push_back({keys_, std::log(seconds)});
  }

 private:
  // The fit's scans are of other kinds.
  static inline thread_local const bool timed_ = [] {
    char name[16];
    pthread_getname_np(pthread_self(), name, sizeof name);
    return std::string_view(name) == "scan";
  }();
  static inline thread_local std::mt19937 random_{std::random_device()()};
  const std::array<size_t, 3> keys_;
  const double began_ = genpin::ThreadCpuSeconds();
};
