// What a trip to a random row costs, by its lines and by how it is fetched. See journal/cost-of-a-hit.md.
//   g++ -O2 -mavx2 -std=c++20 -pthread trips.cc -o trips && ./trips THREADS
#include <immintrin.h>
#include <sys/mman.h>

#include <algorithm>
#include <barrier>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <random>
#include <thread>
#include <vector>

constexpr size_t kBytes = size_t{1} << 31;
constexpr size_t kTrips = 1 << 17;
constexpr size_t kBurst = 256;
using Rows = std::vector<const char*>;

template <int kLines, int kHint>
[[gnu::always_inline]] inline void Fetch(const char* row) {
#pragma GCC unroll 8
  for (int i = 0; i < kLines; ++i) __builtin_prefetch(row + (64 * i), 0, kHint);
}

// Reads the row, and then works for about 3 cycles a step.
template <int kLines>
[[gnu::always_inline]] inline void Use(const char* row, int steps, __m256i& sum, size_t& chain) {
#pragma GCC unroll 16
  for (int i = 0; i < 2 * kLines; ++i) sum ^= _mm256_load_si256(reinterpret_cast<const __m256i*>(row) + i);
  for (int i = 0; i < steps; ++i) asm volatile("imul %0, %0" : "+r"(chain));
}

// With `touched`, each burst first asks for one line of each row. Rows are fetched `ahead` of their use.
template <int kLines, int kHint>
void Run(const Rows& rows, bool touched, size_t ahead, int steps) {
  __m256i sum{};
  size_t chain = 3;
  for (size_t first = 0; first < kTrips; first += kBurst) {
    for (size_t i = first; touched && i < first + kBurst; ++i) Fetch<1, 2>(rows[i + ahead]);
    for (size_t i = first; i < first + kBurst; ++i) {
      Fetch<kLines, kHint>(rows[i + ahead]);
      Use<kLines>(rows[i], steps, sum, chain);
    }
  }
  asm volatile("" : : "x"(sum));
}

int main(int, char** argv) {
  const int threads = std::atoi(argv[1]);
  auto* const memory = static_cast<char*>(std::aligned_alloc(2 << 20, kBytes));
  madvise(memory, kBytes, MADV_HUGEPAGE);
  std::memset(memory, 1, kBytes);
  // Trips come so many to a tile of 512 rows.
  const auto time = [&](auto run, size_t lines, size_t together, bool touched, size_t ahead, int steps) {
    std::vector<double> times(threads);
    std::barrier start(threads);
    {
      std::vector<std::jthread> all;
      for (double& own : times) {
        all.emplace_back([&] {
          std::mt19937_64 random(std::random_device{}());
          Rows rows(kTrips + 1024);
          for (size_t i = 0, tile = 0; i < rows.size(); ++i) {
            if (i % together == 0) tile = random() % (kBytes / 64 / lines / 512);
            rows[i] = memory + (((tile * 512) + (random() % 512)) * lines * 64);
          }
          start.arrive_and_wait();
          const auto began = std::chrono::steady_clock::now();
          run(rows, touched, ahead, steps);
          own = std::chrono::duration<double, std::nano>(std::chrono::steady_clock::now() - began).count();
        });
      }
    }
    std::ranges::sort(times);
    std::printf(" %5.1f", times[threads / 2] / kTrips);
  };
  std::printf(
      "ns a trip. Ahead by 16, 32, 64, 256 lines; the last two to L2; NTA; touched; with work, and "
      "touched\n");
  const auto all = [&]<int kLines>(size_t together) {
    std::printf("%d lines, %2zu a tile:", kLines, together);
    for (const size_t ahead : {16, 32, 64, 256})
      time(Run<kLines, 3>, kLines, together, false, ahead / kLines, 0);
    for (const size_t ahead : {64, 256}) time(Run<kLines, 2>, kLines, together, false, ahead / kLines, 0);
    time(Run<kLines, 0>, kLines, together, false, 64 / kLines, 0);
    time(Run<kLines, 3>, kLines, together, true, 64 / kLines, 0);
    for (const bool touched : {false, true}) time(Run<kLines, 3>, kLines, together, touched, 64 / kLines, 50);
    std::printf("\n");
  };
  for (const size_t together : {1, 32}) {
    all.operator()<1>(together);
    all.operator()<2>(together);
    all.operator()<4>(together);
    all.operator()<8>(together);
  }
}
