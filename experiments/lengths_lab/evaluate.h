void Evaluate(Lists& L, string d) {
  float exn = 1e30;
  double EX = E("EXH", 0);
  if (EX > 0) {
    vector<float> so;
    for (size_t i = 0; i < N; i += 7) so.push_back(norms[i]);
    sort(so.rbegin(), so.rend());
    exn = so[EX * so.size()];
    ParallelFor(L.size(), [&](size_t l) { erase_if(L[l], [&](auto x) { return norms[x] > exn; }); });
    erase_if(L, [](auto& v) { return v.empty(); });
  }
  size_t n = L.size();
  auto Qs = Map<float>("t" + d + ".Q");
  auto R = Map<uint32_t>("t" + d + ".R");
  auto V = Map<float>("t" + d + ".V");
  size_t nq = min<size_t>(E("NQ", 40000), Qs.size() / 128);
  Matrix C(n, 128), VAR(n, 128);
  vector<uint32_t> lo(N), ra(N);
  vector<vector<float>> bn(n);
  vector<float> top(n);
  const double P = E("P", 27), PC = E("PC", 120), ODD = E("ODD", 0);
  vector<float> key(N);
  ParallelFor(n, [&](size_t l) {
    auto& v = L[l];
    Matrix r = Product(Rows(v), G.axes);
    r.rowwise().normalize();
    C.row(l) = r.colwise().mean();
    r.rowwise() -= C.row(l);
    VAR.row(l) = r.array().square().colwise().mean() + 1e-9;
    Eigen::VectorXf w = (r.array().square().matrix() * G.variances).array().sqrt();
    w /= w.mean() + 1e-20;
    for (size_t i = 0; i < v.size(); i++) key[v[i]] = norms[v[i]] * pow(w[i] + 1e-9, ODD);
    sort(v.begin(), v.end(), [&](auto a, auto b) { return key[a] > key[b]; });
    for (size_t i = 0; i < v.size(); i++) {
      lo[v[i]] = l, ra[v[i]] = i;
      if (i % 16 == 0) {
        double s = 0;
        size_t e = min(i + 16, v.size());
        for (size_t j = i; j < e; j++) s += pow(key[v[j]], P);
        bn[l].push_back(1 / pow(s / 16, 1 / P));
      }
    }
    {
      double best = 0, s = 0;
      for (size_t i = 0; i < v.size(); i++) {
        s += pow(key[v[i]], P);
        if (i % 16 == 15 || i + 1 == v.size()) best = max(best, s / (i + 1 + PC));
      }
      top[l] = 1 / pow(best, 1 / P);
    }
  });
  int gr = E("GR", 2);
  Eigen::RowVectorXf pool = VAR.colwise().mean();
  vector<int> cuts = gr == 1   ? vector{0, 128}
                     : gr == 2 ? vector{0, (int)E("CUT", 48), 128}
                     : gr == 3 ? vector{0, 8, 40, 128}
                               : vector{0, 4, 12, 40, 128};
  if (gr < 128)
    for (size_t l = 0; l < n; l++)
      for (size_t g = 0; g + 1 < cuts.size(); g++) {
        int a = cuts[g], w = cuts[g + 1] - a;
        auto lam = G.variances.segment(a, w).transpose();
        VAR.row(l).segment(a, w) =
            pool.segment(a, w) * (VAR.row(l).segment(a, w).dot(lam) / pool.segment(a, w).dot(lam));
      }
  Matrix Ct = C.transpose(), Vt = VAR.transpose();
  Eigen::VectorXf cl = C.rowwise().norm();
  constexpr int D = 44;
  float d0 = 2.4, ds = .1, beta = E("BETA", .3), K4 = E("K4", 0.005), AM = E("AM", 0);
  bool prefix = E("PREFIX", 1);
  mutex mu;
  vector<array<int, D>> ms(nq);
  vector<array<float, D>> its(nq), prs(nq), ex(nq), band(nq);
  span<const float> alt;
  float AZ = E("AZ", 2.6);
  if (getenv("ALT")) alt = Map<float>(getenv("ALT"));
  float CZ = E("CZ", 1);
  vector<float> conc(nq), hz(nq * 200);
  double act[5][12] = {}, xp[5][12] = {};
  ParallelFor(nq / 20, [&](size_t b) {
    Matrix q = Product(Eigen::Map<const Matrix>(&Qs[b * 20 * 128], 20, 128), G.axes), M = Product(q, Ct),
           S = Product(q.array().square().matrix(), Vt);
    double a2[5][12] = {}, x2[5][12] = {};
    for (int j = 0; j < 20; j++) {
      size_t qi = b * 20 + j;
      float t = V[qi * 200 + 199];
      ms[qi] = {};
      its[qi] = {};
      prs[qi] = {};
      ex[qi] = {};
      auto sg = [&](size_t l) {
        float r = max(0.f, M(j, l)) / cl[l];
        return sqrt(S(j, l) * (1 - beta * min(1.f, r * r))) * (1 + AM * M(j, l));
      };
      auto bin = [&](float z) { return clamp<int>(ceilf((z - d0) / ds), 0, D); };
      auto mb = [](float m) { return clamp<int>(m / .15, 0, 4); };
      double e2[D + 1] = {}, i2[D + 1] = {}, p2[D + 1] = {};
      for (size_t l = 0; l < n; l++) {
        float m = M(j, l), s = sg(l), z = (t * top[l] - m) / s;
        if (z > 7) continue;
        p2[bin(z)]++;
        for (size_t k = 0; k < bn[l].size(); k++) {
          float zb = (t * bn[l][k] - m) / s;
          if (zb > 7 && prefix) break;
          float e = zb > 6 ? 0 : 8 * erfcf(zb * .7071f) * (zb > 0 ? expf(-K4 * zb * zb * zb * zb) : 1);
          if (zb < CZ) conc[qi] += e / 200;
          x2[mb(m)][clamp<int>(zb * 2, 0, 11)] += e;
          zb = prefix && k ? max(z, zb) : z;
          e2[bin(zb)] += e;
          i2[bin(zb)] += 16;
        }
      }
      for (int x = 0; x < D; x++) {
        its[qi][x] = accumulate(i2, i2 + x + 1, 0.);
        prs[qi][x] = accumulate(p2, p2 + x + 1, 0.);
        ex[qi][x] = accumulate(e2 + x + 1, e2 + D + 1, 0.);
      }
      for (int h = 0; h < 200; h++) {
        auto r = R[qi * 200 + h];
        if (norms[r] > exn || L[lo[r]].size() < 8) continue;
        size_t l = lo[r];
        float m = M(j, l), s = sg(l), z = (t * top[l] - m) / s, zb = (t * bn[l][ra[r] / 16] - m) / s;
        a2[mb(m)][clamp<int>(zb * 2, 0, 11)]++;
        if (prefix && ra[r] >= 16) z = max(z, zb);
        if (!alt.empty() && alt[qi * 200 + h] < AZ) z = -9;
        for (int x = 0; x < bin(z); x++) ms[qi][x]++;
        hz[qi * 200 + h] = z;
      }
    }
    lock_guard g(mu);
    for (int i = 0; i < 60; i++)
      act[i / 12][i % 12] += a2[i / 12][i % 12], xp[i / 12][i % 12] += x2[i / 12][i % 12];
  });
  printf("%zu lists (plan = %.0fk) %.0fs\n", n, n * 5e-3, now());
  if (getenv("TAB"))
    for (int i = 0; i < 5; i++) {
      printf("m>%.2f ", i * .15);
      for (int z = 2; z < 12; z++) printf(" %5.2f/%-5.2f", act[i][z] / nq, act[i][z] / (xp[i][z] + 1e-9));
      puts("");
    }
  if (getenv("DIAG")) {
    auto S = Map<uint32_t>("t" + d + ".S");
    auto tp = [&](uint32_t r) { return upper_bound(S.begin(), S.end(), r) - S.begin() - 1; };
    int x = lround((E("DIAG", 4) - d0) / ds), c = 0;
    for (size_t q = 0; q < nq && c < 28; q++)
      if (ms[q][x] >= 6) {
        c++;
        printf("q%zu t %.2f exp %.2f cost %.0fk:", q, V[q * 200 + 199], ex[q][x],
               (its[q][x] + 120 * prs[q][x]) / 1e3);
        for (int h = 0; h < 200; h++)
          if (hz[q * 200 + h] > d0 + ds * x) {
            auto r = R[q * 200 + h];
            int t = tp(r), same = 0, inl = 0;
            for (int k = 0; k < 200; k++) same += tp(R[q * 200 + k]) == t;
            for (auto i : L[lo[r]]) inl += tp(i) == t;
            printf(" [z%.1f T%d h%d l%d r%d]", hz[q * 200 + h], t, same, inl, r - S[t]);
          }
        puts("");
      }
  }
  if (getenv("DUMP")) {
    ofstream(getenv("DUMP")).write((char*)hz.data(), hz.size() * 4);
    for (int x : {0, 2, 4, 6}) {
      double c = 0;
      for (size_t q = 0; q < nq; q++) c += its[q][x] + 120 * prs[q][x];
      printf("z %.1f cost %.0fk\n", d0 + ds * x, c / nq / 1e3);
    }
  }
  struct Res {
    double c = 1e30, i, p, m, e;
    int c5, c8, w;
  };
  auto run = [&](auto pick) {
    Res r{0, 0, 0, 0, 0, 0, 0, 0};
    for (size_t q = 0; q < nq; q++) {
      int x = pick(q), k = ms[q][x];
      r.m += 1. * k / nq;
      r.c5 += k >= 5;
      r.c8 += k >= 7;
      r.w = max(r.w, k);
      r.i += its[q][x] / nq;
      r.p += prs[q][x] / nq;
      r.e += ex[q][x] / nq;
    }
    r.i += EX * N;
    r.c = r.i + 120 * r.p;
    return r;
  };
  auto show = [&](Res r) {
    printf("cost %.0fk items %.0fk probes %.0f exp %.2f miss %.2f 5+ %d 7+ %d worst %d\n", r.c / 1e3,
           r.i / 1e3, r.p, r.e, r.m, r.c5, r.c8, r.w);
  };
  for (auto [lo, b] : {pair{16, .9f}, {18, .45f}, {20, .22f}, {22, .11f}}) {
    printf(" least %.1f budget %.2f ", d0 + ds * lo, b);
    show(run([&](size_t q) {
      int x = min<int>(D - 1, lo + 1.5 * min(.7f, conc[q]) / ds);
      while (x < D - 1 && ex[q][x] > b) x++;
      return x;
    }));
  }
}
