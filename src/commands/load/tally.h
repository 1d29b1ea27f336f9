#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "commands/load/event.h"
#include "genpin/internal/load.pb.h"

struct hdr_histogram;

namespace genpin {

// Counts events by the second in which they were due. Not thread-safe.
class Tally {
 public:
  explicit Tally(int64_t start_ns) : start_ns_(start_ns) {}

  void Add(const Event& event);
  pb::LoadSummary Summary() const;

 private:
  struct Period {
    Period();
    void Add(const Period& other);
    bool MeetsTarget() const;
    double PercentileMs(double percentile) const;
    pb::LoadPeriod Report(size_t start_second) const;

    uint64_t sent = 0;
    uint64_t complete = 0;
    uint64_t partial = 0;
    uint64_t late = 0;
    std::unique_ptr<hdr_histogram, void (*)(hdr_histogram*)> latency_us;  // of answers, not refusals
  };

  Period Sum(size_t first_second, size_t count) const;

  int64_t start_ns_;
  std::vector<Period> seconds_;
  Period refusals_;  // only for their times
  std::array<uint64_t, 17> by_code_{};
};

}  // namespace genpin
