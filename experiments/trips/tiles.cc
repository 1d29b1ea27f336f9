// What it costs to stream tiles while looks read them, by the order and the kind of the fetches.
// See journal/fetching-tiles.md.
//   g++ -O2 -mavx2 -std=c++20 -pthread tiles.cc -o tiles && ./tiles THREADS
#include <immintrin.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <barrier>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <ctime>
#include <numeric>
#include <random>
#include <thread>
#include <vector>

constexpr size_t kTile = 260 * 64;
constexpr size_t kSlice = 128;
constexpr size_t kSlices = 1024;
constexpr size_t kPicks = 48;
constexpr int kLoad = 4;  // in place of a hint
using Picks = std::array<uint16_t, kPicks>;

// Four operations for each half of a line, as in a counter.
[[gnu::always_inline]] inline void Look(const char* tile, const Picks& picks, __m256i& out) {
  for (int half = 0; half < 2; ++half) {
    __m256i ones[2]{out, out};
    __m256i twos[2]{out, out};
    const char* own = tile + (32 * half);
    asm volatile("" : "+r"(own));
#pragma GCC unroll 48
    for (size_t i = 0; i < kPicks; ++i) {
      const __m256i line = _mm256_load_si256(reinterpret_cast<const __m256i*>(own + picks[i]));
      twos[i % 2] ^= (ones[i % 2] & line) | ones[1 - (i % 2)];
      ones[i % 2] ^= line;
      asm volatile("" : "+x"(ones[i % 2]), "+x"(twos[i % 2]));
    }
    asm volatile("" : : "x"(twos[0]), "x"(twos[1]));
  }
}

struct Plan {
  const char* name;
  int hint;
  size_t streams;  // stretches of the tile that are fetched side by side
  size_t step;     // in lines
  size_t ahead;    // in tiles
  bool even;       // also during the other work
};

// After the looks comes other work, which is as many looks at a few lines.
template <int kHint>
void Scan(const char* tile, size_t stride, const Plan& plan, const std::vector<uint16_t>& order,
          const std::vector<Picks>& picks, size_t looks) {
  alignas(64) static const std::array<char, 64> kIdle{};
  static const Picks kFirst{};
  __m256i out{};
  const size_t turns = std::max<size_t>(1, plan.even ? 2 * looks : looks);
  for (size_t i = 0; i < kSlice; ++i, tile += stride) {
    for (size_t at = 0; i % 8 == 0 && at < 8 * kTile; at += 4096)
      __builtin_prefetch(tile + (3 * stride) + at);
    const char* const next = tile + (plan.ahead * stride);
    for (size_t turn = 0, done = 0; turn < std::max<size_t>(1, 2 * looks); ++turn) {
      for (const size_t end = std::min(turns, turn + 1) * order.size() / turns; done < end; ++done) {
        if constexpr (kHint == kLoad) {
          asm volatile("" : : "r"(next[order[done]]));
        } else {
          __builtin_prefetch(next + order[done], 0, kHint);
        }
      }
      if (looks > 0) Look(turn < looks ? tile : kIdle.data(), turn < looks ? picks[turn] : kFirst, out);
    }
  }
}

double ThreadNs() {
  timespec now;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return (1e9 * now.tv_sec) + now.tv_nsec;
}

int main(int, char** argv) {
  const int threads = std::atoi(argv[1]);
  constexpr size_t kBytes = (kSlices + 128) * kSlice * kTile;
  auto* const memory = static_cast<char*>(std::aligned_alloc(2 << 20, kBytes));
  madvise(memory, kBytes, MADV_HUGEPAGE);
  std::memset(memory, 1, kBytes);
  const std::vector<Plan> plans{{"cached", 3, 1, 999, 0, false},     {"unfetched", 3, 1, 999, 1, false},
                                {"plain", 3, 1, 1, 1, false},        {"even", 3, 1, 1, 1, true},
                                {"L2", 2, 1, 1, 1, false},           {"L2 even", 2, 1, 1, 1, true},
                                {"NTA", 0, 1, 1, 1, false},          {"2 ahead", 3, 1, 1, 2, false},
                                {"4 streams", 3, 4, 1, 1, false},    {"4 even", 3, 4, 1, 1, true},
                                {"8 streams", 3, 8, 1, 1, false},    {"half", 3, 1, 2, 1, false},
                                {"half 2", 3, 1, 2, 2, false},       {"half 4", 3, 4, 2, 1, false},
                                {"quarter", 3, 1, 4, 1, false},      {"loads", kLoad, 1, 1, 1, false},
                                {"loads 4", kLoad, 4, 1, 1, false},  {"loads half", kLoad, 1, 2, 1, false},
                                {"loads 1/4", kLoad, 1, 4, 1, false}};
  constexpr std::array<size_t, 5> kLooks{0, 4, 10, 20, 40};
  constexpr size_t kRounds = 12;
  std::vector<std::array<double, kLooks.size()>> times(threads * plans.size());
  std::barrier meet(threads);
  {
    std::vector<std::jthread> all;
    for (int thread = 0; thread < threads; ++thread) {
      all.emplace_back([&, thread] {
        std::mt19937 random(thread);
        std::vector<Picks> picks(kLooks.back());
        for (Picks& own : picks) std::ranges::generate(own, [&] { return 64 * (4 + (random() % 256)); });
        for (size_t number = 0; number < plans.size(); ++number) {
          const Plan& plan = plans[number];
          std::vector<uint16_t> order;
          for (size_t line = 0; line < (260 + plan.streams - 1) / plan.streams; line += plan.step) {
            for (size_t i = 0; i < plan.streams; ++i) order.push_back(64 * (line + (i * 260 / plan.streams)));
          }
          constexpr std::array kScans{Scan<0>, Scan<1>, Scan<2>, Scan<3>, Scan<kLoad>};
          for (size_t column = 0; column < kLooks.size(); ++column) {
            meet.arrive_and_wait();
            const double began = ThreadNs();
            for (size_t round = 0; round < kRounds; ++round) {
              kScans[plan.hint](memory + (random() % kSlices * kSlice * kTile), plan.ahead == 0 ? 0 : kTile,
                                plan, order, picks, kLooks[column]);
            }
            times[(number * threads) + thread][column] = (ThreadNs() - began) / kRounds / kSlice;
          }
        }
      });
    }
  }
  std::printf("%d threads, ns a tile with 0, 4, 10, 20 and 40 looks\n", threads);
  for (size_t number = 0; number < plans.size(); ++number) {
    std::printf("%-11s", plans[number].name);
    for (size_t column = 0; column < kLooks.size(); ++column) {
      std::vector<double> all;
      for (int thread = 0; thread < threads; ++thread)
        all.push_back(times[(number * threads) + thread][column]);
      std::ranges::sort(all);
      std::printf(" %5.0f", all[all.size() / 2]);
    }
    std::printf("\n");
  }
}
