// The real ScanQueue over slices that only spin, with each thread pinned beside a thief, as a host would
// steal. Put it in src/roles/replica/ with switches.patch and wake.patch applied, and run it as root on five
// cores or more.
#include <gtest/gtest.h>
#include <sched.h>

#include <filesystem>
#include <fstream>
#include <numeric>
#include <random>

#include "base/switches.h"
#include "base/threads.h"
#include "roles/replica/scan_queue.h"
#include "search/scan/shard.h"

namespace genpin {
namespace {
using namespace std::chrono_literals;
void Spin(Duration time) {
  for (const Instant end = BootClock::now() + time; BootClock::now() < end;) {
  }
}
void Pin(int thread, int cpu) {
  cpu_set_t one;
  CPU_ZERO(&one);
  CPU_SET(cpu, &one);
  sched_setaffinity(thread, sizeof one, &one);
}
struct Spinning final : ScanBackEnd {
  struct Worker final : ScanWorker {
    ScanStats Scan(const LoadedShard&, size_t, size_t, std::span<const ScanReader>) override {
      Spin(70us);
      for (int tile = 0; tile < 50 && SliceAttempt::GoesOn(); ++tile) Spin(10us);
      if (SliceAttempt::Wins()) Spin(30us);
      return {};
    }
  };
  LoadMemory MemoryToLoad(const pb::IndexDescription&, const pb::SearchSettings&, uint32_t) const override {
    return {};
  }
  absl::StatusOr<std::unique_ptr<LoadedShard>> Load(const pb::IndexDescription&, const pb::SearchSettings&,
                                                    uint32_t, const Path&) const override {
    return nullptr;
  }
  std::unique_ptr<ScanWorker> NewWorker() const override { return std::make_unique<Worker>(); }
  size_t worker_bytes() const override { return 1; }
  size_t slice_runs() const override { return 1; }
};
TEST(Stolen, Frames) {
  std::ofstream("/tmp/stolen_switches") << std::string(256, '\0');
  setenv("GENPIN_SWITCHES", "/tmp/stolen_switches", 1);
  int* sw =
      static_cast<int*>(mmap(nullptr, 256, PROT_WRITE, MAP_SHARED, open("/tmp/stolen_switches", O_RDWR), 0));
  const std::vector<uint32_t> cpus = AllowedCpus();
  const size_t cores = cpus.size() - 1, runs = 7 * cores;
  const auto codebook = Codebook::For(8, 1, {}, kGuaranteedMissChance).value();
  std::vector<uint32_t> numbers(runs);
  std::iota(numbers.begin(), numbers.end(), 0);
  Items items{.dim = 8};
  items.rows = items.Keep(std::vector<float>(runs * 8, 1));
  items.centroids = items.Keep(std::vector<float>(runs * 8));
  items.ids = items.Keep(std::vector<int64_t>(runs));
  items.runs = items.Keep(numbers);
  const auto shard = std::make_shared<ServedShard>(
      std::make_unique<Shard>(items, Tiles::Build(items, codebook->rotation()).value(), codebook));
  prometheus::Registry registry;
  ReplicaMetrics metrics(registry);
  Spinning back_end;
  std::mutex mutex;
  std::map<std::string, std::vector<double>> took;
  ScanQueue queue(back_end, cores, [] { return SIZE_MAX; }, metrics);
  size_t next = 1;
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
    std::string name;
    std::ifstream(task.path() / "comm") >> name;
    if (name == "scan") Pin(std::stoi(task.path().filename()), cpus[next++]);
  }
  Pin(0, cpus[0]);
  std::atomic<double> share = 0;
  std::vector<std::jthread> thieves;
  for (size_t i = 1; i <= cores; ++i)
    thieves.emplace_back([&, i](std::stop_token stop) {
      Pin(0, cpus[i]);
      sched_param first{1};
      sched_setscheduler(0, SCHED_FIFO, &first);
      for (std::mt19937 random(i); !stop.stop_requested();) {
        const auto draw = [&](double ms) {
          return Duration(int64_t(1e6 * ms * std::exponential_distribution<>()(random)));
        };
        std::this_thread::sleep_for(draw(5 * 0.92 / 0.08));
        if (share > 0) Spin(draw(5));
      }
    });
  std::mt19937 random(9);
  for (int turn = 0; turn < 8; ++turn)
    for (int stolen : {0, 8})
      for (int gap : {1, 10})
        for (auto [again, wake] : {std::pair(0, 0), {1, 0}, {0, 2}, {1, 1}, {1, 2}}) {
          if (stolen == 0 && turn > 1) continue;
          sw[kScanners] = !again;
          sw[kSeats] = wake;
          share = stolen;
          const std::string name =
              absl::StrCat("stolen ", stolen, " gap ", gap, " again ", again, " wake ", wake);
          for (const Instant end = BootClock::now() + 400ms; BootClock::now() < end;) {
            const QueryHeader header{.limit = 1};
            const std::array<float, 8> vector{1};
            std::string request;
            Append(request, &header);
            Append(request, vector.data(), 8);
            queue.Add({.job = ScanJob::Parse(request, 8),
                       .targets = {{shard, nullptr}},
                       .arrived = BootClock::now(),
                       .expires = Instant::max(),
                       .done = [&, name](QueuedScan& scan) {
                         const double ms = (BootClock::now() - scan.arrived) / 1.0ms;
                         std::lock_guard lock(mutex);
                         took[name].push_back(ms);
                       }});
            std::this_thread::sleep_for(
                Duration(int64_t(1e6 * gap * std::exponential_distribution<>()(random))));
          }
        }
  std::this_thread::sleep_for(200ms);
  for (auto& [name, ms] : took) {
    std::ranges::sort(ms);
    printf("%s: %.1f %.1f %.1f %.1f\n", name.c_str(), ms[ms.size() / 2], ms[ms.size() * 3 / 4],
           ms[ms.size() * 95 / 100], ms[ms.size() * 99 / 100]);
  }
}
}  // namespace
}  // namespace genpin
