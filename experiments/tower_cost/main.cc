// Prints the CPU that a tower takes for each request: tower_cost TOWER REQUESTS THREADS CHUNK [batches]
#include <atomic>
#include <iostream>

#include "absl/log/check.h"
#include "absl/strings/str_format.h"
#include "base/threads.h"
#include "commands/input/requests.h"
#include "tower/process/child.h"
#include "tower/process/session.h"
#include "tower/tower.h"

namespace genpin {
namespace {

// Each thread embeds its own share of the requests once.
double MicrosecondsEach(const Tower& tower, Tower::Requests requests, size_t threads, size_t chunk) {
  const size_t chunks = requests.size() / chunk;
  std::atomic<double> seconds = 0;
  ParallelFor(threads, [&](size_t thread) {
    std::vector<float> vectors(chunk * tower.dim());
    const double began = ThreadAndTowerCpuSeconds();
    for (size_t i = thread; i < chunks; i += threads) {
      CHECK_OK(tower.Embed(requests.subspan(i * chunk, chunk), vectors)[0]);
    }
    seconds += ThreadAndTowerCpuSeconds() - began;
  });
  return 1e6 * seconds / static_cast<double>(chunks * chunk);
}

}  // namespace
}  // namespace genpin

int main(int argc, char** argv) {
  genpin::ActAsTowerHostIfAsked(argv);
  QCHECK_GE(argc, 5) << "usage: tower_cost TOWER REQUESTS THREADS CHUNK [batches]";
  const auto requests = genpin::ReadRequests(argv[2]);
  QCHECK_OK(requests);
  auto tower = genpin::Tower::Load(argv[1]);
  QCHECK_OK(tower);
  genpin::pb::TowerPorts ports = (*tower)->ports();
  ports.set_batches(argc > 5);
  tower = genpin::Tower::Create((*tower)->session(), ports);
  std::vector<const genpin::v1::CandidatesRequest*> pointers;
  for (const auto& request : *requests) pointers.push_back(&request);
  for (const char* pass : {"first", "second", "third"}) {
    const double cost = genpin::MicrosecondsEach(**tower, pointers, std::stoul(argv[3]), std::stoul(argv[4]));
    std::cout << absl::StrFormat("%s pass %.2f us  ", pass, cost);
  }
  std::cout << '\n';
}
