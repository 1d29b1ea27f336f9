// Runs the towers that `sweep.py --towers` wrote, and prints how each one's requests ended: tower_operators
// DIR...
#include "absl/strings/str_format.h"
#include "commands/input/requests.h"
#include "tower/process/child.h"
#include "tower/process/session.h"
#include "tower/tower.h"

int main(int argc, char** argv) {
  using namespace genpin;
  ActAsTowerHostIfAsked(argv);
  for (const Path directory : std::span(argv + 1, argc - 1)) {
    absl::PrintF("%s: ", ReadFile(directory / "case.txt").value());
    std::fflush(stdout);
    const auto tower = Tower::Load(directory / "tower.onnx");
    if (!tower.ok()) {
      absl::PrintF("refused: %s\n", tower.status().message());
      continue;
    }
    int answered = 0;
    double longest = 0;
    const std::vector<v1::CandidatesRequest> requests = ReadRequests(directory / "requests.jsonl").value();
    for (const v1::CandidatesRequest& request : requests) {
      const v1::CandidatesRequest* const one = &request;
      float vector = 0;
      const double began = ThreadAndTowerCpuSeconds();
      answered += (*tower)->Embed({&one, 1}, {&vector, 1})[0].ok();
      longest = std::max(longest, ThreadAndTowerCpuSeconds() - began);
    }
    absl::PrintF("%d of %d answered, the slowest in %.0f ms\n", answered, requests.size(), 1e3 * longest);
  }
}
