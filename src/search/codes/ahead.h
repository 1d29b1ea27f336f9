#pragma once

#include <algorithm>
#include <array>
#include <cstddef>

namespace genpin {

// Asks for all of it at once.
template <size_t kStep = 64>
void FetchSoon(const void* first, ptrdiff_t bytes) {
  for (ptrdiff_t at = 0; at < bytes; at += kStep) __builtin_prefetch(static_cast<const char*>(first) + at);
  asm volatile("");  // Or GCC drops the loop.
}

// Memory to bring into the cache. Kernels fetch a little at each step, about as fast as it can come, since a
// burst would stall them.
class Ahead {
 public:
  static constexpr size_t kSpan = 128;  // bytes at a time
  static constexpr size_t kMostAtOnce = 64;

  // One stretch of memory. A kernel may keep a copy in registers.
  struct Stream {
    // Returns false at its end, which it may overshoot.
    template <size_t kSpans>
    bool Fetch() {
      if (next >= end) return false;
#pragma GCC unroll 64
      for (size_t i = 0; i < 2 * kSpans; ++i) __builtin_prefetch(next + (i * kSpan / 2));
      next += kSpans * kSpan;
      return true;
    }

    const char* next = nullptr;
    const char* end = nullptr;
  };
  Stream stream;

  Ahead() { addresses_.fill(idle_.data()); }
  Ahead(const Ahead&) = delete;
  Ahead& operator=(const Ahead&) = delete;

  // What finds no room would not stay in the cache either.
  void Add(const void* first, size_t bytes) {
    if (size_ + (bytes / kSpan) + (2 * kMostAtOnce) >= addresses_.size()) return;
    for (size_t at = 0; at < bytes; at += kSpan) addresses_[size_++] = static_cast<const char*>(first) + at;
  }
  size_t size() const { return size_; }

  template <size_t kSpans>
  void Fetch() {
    static_assert(kSpans <= kMostAtOnce);
    if (next_ >= size_) return;
#pragma GCC unroll 64
    for (size_t i = 0; i < kSpans; ++i) {
      __builtin_prefetch(addresses_[next_ + i]);
      __builtin_prefetch(addresses_[next_ + i] + (kSpan / 2));
    }
    next_ += kSpans;
  }
  template <size_t kSpans>
  void FetchBoth() {
    stream.Fetch<kSpans>();
    Fetch<kSpans>();
  }
  // Up to where size() once was.
  void FetchUpTo(size_t end) {
    while (next_ < end) Fetch<1>();
  }
  void Finish() {
    while (stream.Fetch<2>()) {
    }
    FetchUpTo(size_);
    std::fill_n(addresses_.begin(), size_, idle_.data());
    next_ = size_ = 0;
  }

 private:
  size_t next_ = 0;
  size_t size_ = 0;
  std::array<char, kSpan> idle_{};  // fetched in place of what lies past the end
  std::array<const char*, 4096> addresses_;
};

}  // namespace genpin
