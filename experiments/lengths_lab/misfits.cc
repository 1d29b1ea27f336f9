#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <chrono>
#include <cstdio>
#include <fstream>
#include <map>
#include <mutex>
#include <numeric>
#include <random>

#include "base/threads.h"
#include "index/clustering.h"
#include "index/geometry.h"
#include "index/kernels.h"
using namespace genpin;
using namespace std;
double E(const char* n, double d) {
  auto* v = getenv(n);
  return v ? atof(v) : d;
}
double now() {
  static auto t = chrono::steady_clock::now();
  return chrono::duration<double>(chrono::steady_clock::now() - t).count();
}
template <class T>
span<const T> Map(string p, size_t off = 0) {
  int f = open(p.c_str(), O_RDONLY);
  struct stat s;
  if (f < 0 || fstat(f, &s)) {
    perror(p.c_str());
    exit(1);
  }
  return {(const T*)((char*)mmap(0, s.st_size, PROT_READ, MAP_SHARED, f, 0) + off),
          (s.st_size - off) / sizeof(T)};
}
span<const float> X;
size_t N;
vector<float> norms;
Geometry G;
struct Src : ItemSource {
  vector<int64_t> i;
  size_t dim() const override { return 128; }
  span<const int64_t> ids() const override { return i; }
  absl::Status Read(size_t f, size_t c, float* o) const override {
    memcpy(o, &X[f * 128], c * 512);
    return {};
  }
};
Matrix Rows(span<const uint32_t> it) {
  Matrix m(it.size(), 128);
  for (size_t i = 0; i < it.size(); i++) memcpy(m.row(i).data(), &X[it[i] * 128ul], 512);
  return m;
}
void Fill(Points& p, const vector<uint32_t>& it, float power, int unit) {
  Matrix me = G.Metric(power);
  ParallelFor((it.size() + 4095) / 4096, [&](size_t c) {
    size_t f = c * 4096, n = min<size_t>(4096, it.size() - f);
    Matrix r = Rows({&it[f], n});
    if (unit == 1) {
      r.rowwise().normalize();
    }
    Matrix m = Product(r.rowwise() - G.mean, me);
    if (unit == 0) m.rowwise().normalize();
    for (size_t i = 0; i < n; i++) p.Set(f + i, {m.row(i).data(), 128});
  });
}
void HomeP(const Points& p, Lists& L, double share, float maxnorm, float biasw);
void Strays(Lists& L, string d);
void Grow(const Points& p, Lists& l, double target, int settle) {
  double w = max<double>(l.size(), target / 32), g = E("GROW", 1.25);
  for (int s = 0; s <= settle; s += w == target) {
    w = min(w * g, target);
    Split(p, w, l);
    Reassign(p, l);
    if (getenv("FAR") && l.size() > 12000) {
      HomeP(p, l, E("FAR", 0), 9, .5);
      Strays(l, to_string(N / 1000000));
      fflush(stdout);
    }
  }
}
Lists ClusterOf(const vector<uint32_t>& it, double per1, double per2, float pow1, float pow2) {
  Points p(it.size(), 128);
  Lists l(1, vector<uint32_t>(it.size()));
  iota(l[0].begin(), l[0].end(), 0);
  if (per1 > 0) {
    Fill(p, it, pow1, 0);
    Grow(p, l, max(1., it.size() / per1), 2);
    unsetenv("FAR");
  }
  if (per2 > 0) {
    Fill(p, it, pow2, 1);
    Grow(p, l, max(1., it.size() / per2), 1);
  }
  for (auto& v : l)
    for (auto& x : v) x = it[x];
  return l;
}

// all centroids, for the worst-fitting share of the items below a norm
void HomeP(const Points& p, Lists& L, double share, float maxnorm, float biasw) {
  size_t n = L.size();
  Matrix C = Matrix::Zero(n, 128);
  vector<float> fit(N);
  vector<uint32_t> a(N);
  auto dec = [&](uint32_t i) {
    return Eigen::Map<const Eigen::RowVectorX<int8_t>>(p[i].codes, 128).cast<float>() * p[i].scale;
  };
  ParallelFor(n, [&](size_t l) {
    for (auto i : L[l]) C.row(l) += dec(i);
    C.row(l) /= L[l].size();
    for (auto i : L[l]) a[i] = l, fit[i] = dec(i).dot(C.row(l)) - biasw * C.row(l).squaredNorm();
  });
  vector<float> so;
  for (size_t i = 0; i < N; i += 37) so.push_back(fit[i]);
  sort(so.begin(), so.end());
  float cut = so[share * (so.size() - 1)];
  vector<uint32_t> todo;
  for (size_t i = 0; i < N; i++)
    if (fit[i] <= cut && norms[i] < maxnorm) todo.push_back(i);
  BlockWriter w(128);
  vector<float> b((n + 15) / 16 * 16, -1e30);
  for (size_t l = 0; l < n; l++) {
    int8_t c[128];
    auto r = Quantize({C.row(l).data(), 128}, c);
    w.Add(c, r.scale);
    if (L[l].size() >= 16) b[l] = -biasw * C.row(l).squaredNorm();
  }
  atomic<size_t> mv = 0;
  ParallelFor((todo.size() + 127) / 128, [&](size_t t) {
    vector<CodeRow> r;
    for (size_t i = t * 128; i < min(todo.size(), t * 128 + 128); i++) r.push_back(p[todo[i]]);
    uint32_t best[128];
    BestInBlocks(w.blocks(), b.data(), r, best);
    size_t m = 0;
    for (size_t i = 0; i < r.size(); i++)
      m += a[todo[t * 128 + i]] != best[i], a[todo[t * 128 + i]] = best[i];
    mv += m;
  });
  for (auto& l : L) l.clear();
  for (size_t i = 0; i < N; i++) L[a[i]].push_back(i);
  erase_if(L, [](auto& v) { return v.empty(); });
  printf("home: %zu of %zu moved %.0fs\n", mv.load(), todo.size(), now());
}
void Home(Lists& L, float power, double share, float maxnorm, float biasw) {
  vector<uint32_t> it(N);
  iota(it.begin(), it.end(), 0);
  Points p(N, 128);
  Fill(p, it, power, 0);
  HomeP(p, L, share, maxnorm, biasw);
}
void Save(Lists& l, string f) {
  ofstream o(f);
  for (auto& x : l) {
    uint32_t n = x.size();
    o.write((char*)&n, 4);
    o.write((char*)x.data(), 4 * n);
  }
}
void Strays(Lists& L, string d) {
  auto S = Map<uint32_t>("t" + d + ".S");
  vector<atomic<int>> st(S.size());
  ParallelFor(L.size(), [&](size_t l) {
    map<int, int> c;
    for (auto r : L[l]) c[upper_bound(S.begin(), S.end(), r) - S.begin() - 1]++;
    for (auto [t, k] : c)
      if (k * 20 < L[l].size()) st[t] += k;
  });
  double a = 0, b = 0, lost = 0;
  for (size_t t = 0; t + 1 < S.size(); t++) {
    a += st[t];
    if (t >= S.size() / 2) b += st[t];
    lost += st[t] * 2 > S[t + 1] - S[t];
  }
  printf("strays %.3f small %.3f lost topics %.0f\n", a / N, b / (N - S[S.size() / 2]), lost);
}
#include "evaluate.h"

vector<uint32_t> Worst(const Points& p, Lists& L, double share) {
  size_t n = L.size();
  vector<float> fit(N);
  auto dec = [&](uint32_t i) {
    return Eigen::Map<const Eigen::RowVectorX<int8_t>>(p[i].codes, 128).cast<float>() * p[i].scale;
  };
  ParallelFor(n, [&](size_t l) {
    Eigen::RowVectorXf c = Eigen::RowVectorXf::Zero(128);
    for (auto i : L[l]) c += dec(i);
    c /= L[l].size();
    for (auto i : L[l]) fit[i] = dec(i).dot(c) - .5 * c.squaredNorm();
  });
  vector<float> so;
  for (size_t i = 0; i < N; i += 37) so.push_back(fit[i]);
  sort(so.begin(), so.end());
  float cut = so[share * (so.size() - 1)];
  vector<uint32_t> todo;
  for (size_t i = 0; i < N; i++)
    if (fit[i] <= cut) todo.push_back(i);
  ParallelFor(n, [&](size_t l) { erase_if(L[l], [&](auto i) { return fit[i] <= cut; }); });
  erase_if(L, [](auto& v) { return v.empty(); });
  return todo;
}
int main(int c, char** v) {
  setbuf(stdout, 0);
  now();
  string d = v[1];
  X = Map<float>("e" + d + "/item_vectors.npy", 128);
  N = X.size() / 128;
  Src s;
  s.i.resize(N);
  G = Geometry::Measure(s).value();
  norms.resize(N);
  ParallelFor((N + 4095) / 4096, [&](size_t c) {
    for (size_t i = c * 4096; i < min(N, c * 4096 + 4096); i++)
      norms[i] = sqrt(Dot(&X[i * 128], &X[i * 128], 128));
  });
  vector<uint32_t> it(N);
  iota(it.begin(), it.end(), 0);
  Points p(N, 128);
  Fill(p, it, 0, 0);
  Lists L;
  auto st = [&](const char* w) {
    printf("%s %.0fs %zu lists ", w, now(), L.size());
    Strays(L, d);
  };
  if (access("s1", R_OK)) {
    L = {it};
    Grow(p, L, N / 750., 0);
    st("grown");
    HomeP(p, L, .2, 9, .5);
    Save(L, "s1");
  } else {
    auto m = Map<uint32_t>("s1");
    for (size_t i = 0; i < m.size(); i += m[i] + 1) L.emplace_back(&m[i + 1], &m[i + 1] + m[i]);
  }
  st("start");
  for (int r = 0; r < E("R", 2); r++) {
    auto w = Worst(p, L, E("SH", .15));
    Points q(w.size(), 128);
    Fill(q, w, 0, 0);
    Lists l(1, vector<uint32_t>(w.size()));
    iota(l[0].begin(), l[0].end(), 0);
    Grow(q, l, w.size() / E("PER", 400), 1);
    for (auto& x : l) {
      for (auto& i : x) i = w[i];
      L.push_back(x);
    }
    st("added");
    Reassign(p, L);
    st("reassigned");
  }
  HomeP(p, L, .15, 9, .5);
  st("homed");
  Save(L, "s2");
  Fill(p, it, 1, 1);
  Grow(p, L, N / 370., 0);
  HomeP(p, L, .15, 9, .5);
  Reassign(p, L);
  st("stage 2");
  Save(L, "s3");
  Evaluate(L, d);
}
