// Prints what each way to contain a crash costs a request: tower_containment TOWER REQUESTS CHUNK
// With requests that crash the tower, the heap's growth is what a recovery leaks.
#include "search/tower/containment.h"

#include <malloc.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>

#include "absl/log/check.h"
#include "absl/strings/str_format.h"
#include "absl/time/clock.h"
#include "commands/input/requests.h"
#include "search/tower/tower.h"

namespace genpin {
namespace {

double Seconds(clockid_t clock) {
  timespec now{};
  clock_gettime(clock, &now);
  return absl::ToDoubleSeconds(absl::DurationFromTimespec(now));
}

// The least that a tower process could do: one for each serving thread, with no copy of the weights.
[[noreturn]] void Serve(const Tower& tower, int socket, std::vector<float> vectors) {
  std::string bytes(1 << 20, '\0');
  v1::RequestBatch batch;
  for (ssize_t size = 0; (size = read(socket, bytes.data(), bytes.size())) > 0;) {
    CHECK(batch.ParseFromArray(bytes.data(), static_cast<int>(size)));
    tower.Embed({batch.requests().data(), static_cast<size_t>(batch.requests_size())}, vectors);
    CHECK_GT(write(socket, vectors.data(), vectors.size() * sizeof(float)), 0);
  }
  _exit(0);
}

void Compare(const Tower& tower, const std::vector<v1::CandidatesRequest>& requests, size_t chunk) {
  std::vector<v1::RequestBatch> batches(requests.size() / chunk);
  for (size_t i = 0; i < batches.size() * chunk; ++i) *batches[i / chunk].add_requests() = requests[i];
  std::vector<float> vectors(chunk * tower.dim());
  std::array<int, 2> sockets{};
  CHECK_EQ(socketpair(AF_UNIX, SOCK_SEQPACKET, 0, sockets.data()), 0);
  const pid_t child = fork();
  close(sockets[child == 0 ? 0 : 1]);
  if (child == 0) Serve(tower, sockets[1], vectors);
  clockid_t child_clock{};
  CHECK_EQ(clock_getcpuclockid(child, &child_clock), 0);

  const auto measure = [&](const char* name, const auto& run) {
    const auto cpu = [&] { return Seconds(CLOCK_PROCESS_CPUTIME_ID) + Seconds(child_clock); };
    const auto count = static_cast<double>(batches.size() * chunk);
    const auto heap = static_cast<double>(mallinfo2().uordblks);
    const double began = cpu();
    for (const v1::RequestBatch& batch : batches) run(batch);
    absl::PrintF("%s: %.3f us, %.0f bytes;  ", name, 1e6 * (cpu() - began) / count,
                 (static_cast<double>(mallinfo2().uordblks) - heap) / count);
  };
  for (int pass = 0; pass < 4; ++pass) {
    measure("in process",
            [&](const v1::RequestBatch& batch) { tower.Embed({batch.requests().data(), chunk}, vectors); });
    measure("of which recovery", [](const v1::RequestBatch&) { RunContained([] {}); });
    measure("in a child", [&](const v1::RequestBatch& batch) {
      const std::string bytes = batch.SerializeAsString();
      CHECK_GT(write(sockets[0], bytes.data(), bytes.size()), 0);
      CHECK_GT(read(sockets[0], vectors.data(), vectors.size() * sizeof(float)), 0);
    });
    absl::PrintF("\n");
  }
}

}  // namespace
}  // namespace genpin

int main(int argc, char** argv) {
  QCHECK_EQ(argc, 4) << "usage: tower_containment TOWER REQUESTS CHUNK";
  genpin::Compare(*genpin::Tower::Load(argv[1]).value(), genpin::ReadRequests(argv[2]).value(),
                  std::stoul(argv[3]));
}
