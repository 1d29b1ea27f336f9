// What 28 loads of whole lines take, by how they lie in the nearest cache. Build with -O2 -march=native.
#include <immintrin.h>

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
double Now() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}
alignas(4096) uint64_t T[4096];
alignas(64) uint16_t P[128][96];
__m512i O[128];
template <int M>
__attribute__((noinline)) void k(int n) {
  for (int q = 0; q < n; q++) {
    auto* p = P[q];
    __m512i a = _mm512_setzero_si512();
    uint64_t w;
#pragma GCC unroll 14
    for (int i = 0; i < 14; i++) {
      size_t x, y;
      if (M == 0 || M == 3) {
        x = p[2 * i];
        y = p[2 * i + 1];
      }
      if (M == 1) {
        if (i % 2 == 0)
          memcpy(&w, p + 2 * i, 8);
        else
          w >>= 32;
        asm("" : "+r"(w));
        x = w & 65535;
        y = uint32_t(w) >> 16;
      }
      if (M == 2) {
        x = p[i];
        y = x + 8;
      }
      a = _mm512_ternarylogic_epi64(a, _mm512_load_si512(T + x), _mm512_load_si512(T + y), 0x96);
    }
    if (M == 3)
      asm volatile("" ::"v"(a));
    else
      O[q] = a;
  }
}
double best[64];
int id;
template <int M>
void run(const char* s, int pat, int n, bool pr) {
  for (auto& p : P)
    for (int i = 0; i < 96; i++) {
      int r = rand() % 128;
      p[i] = pat == 0 || pat >= 6 ? r * 16
             : pat == 1           ? r % 64 * 8
             : pat == 2           ? r % 32 * 8
             : pat == 3           ? r % 16 * 8 * 17
             : pat == 4           ? r % 4 * 512 + r / 4 % 4 * 8
                                  : i % 28 * 72;
    }
  for (auto& p : P) {
    if (pat == 6) std::sort(p, p + 28);
    if (pat == 7) std::sort(p, p + 28, [](int a, int b) { return a % 512 < b % 512; });
    if (pat == 8) std::copy(P[0], P[0] + 28, p);
  }
  double t = Now();
  for (int i = 0; i < 100000 / n; i++) {
    k<M>(n);
    asm volatile("" ::: "memory");
  }
  best[id] += (Now() - t) * 1e4 / 60;
  if (pr) printf("%s pat%d n%d %.2f | ", s, pat, n, best[id]);
  id++;
}
int main() {
  for (int r = 0; r < 60; r++) {
    id = 0;
    bool p = r == 59;
    for (int n : {128})
      for (int pat = 0; pat < 9; pat++) {
        run<0>("movzx", pat, n, p);
        run<1>("packed", pat, n, p);
        run<2>("both", pat, n, p);
        run<3>("nostore", pat, n, p);
        if (p) puts("");
      }
  }
}
