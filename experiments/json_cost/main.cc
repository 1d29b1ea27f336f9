// usage: json_cost REQUESTS.jsonl
// Times the project's JSON code beside protobuf's, in CPU time. See journal/json.md.
#include <ctime>
#include <random>

#include "absl/log/check.h"
#include "absl/strings/str_format.h"
#include "absl/time/clock.h"
#include "base/json.h"
#include "commands/input/requests.h"
#include "io/json/read.h"
#include "io/json/write.h"

namespace genpin {
namespace {

constexpr int kRuns = 10'000;

double CpuSeconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

void Time(std::string_view what, absl::FunctionRef<void(int)> run) {
  const double began = CpuSeconds();
  for (int i = 0; i < kRuns; ++i) run(i);
  absl::PrintF("%-28s %6.1f µs\n", what, (CpuSeconds() - began) * 1e6 / kRuns);
}

void Measure(const Path& file) {
  const absl::Time began = absl::Now();
  const std::vector<v1::CandidatesRequest> requests = ReadRequests(file).value();
  absl::PrintF("%d lines: %.2f s, and %.2f s of CPU\n", requests.size(),
               absl::ToDoubleSeconds(absl::Now() - began), CpuSeconds());
  std::vector<std::string> bodies(kRuns);
  for (int i = 0; i < kRuns; ++i) bodies[i] = ToJson(requests[i % requests.size()]);
  v1::CandidatesResponse response;
  std::mt19937_64 random(1);
  for (int i = 0; i < 200; ++i) {
    response.add_item_ids(static_cast<int64_t>(random()));
    response.add_scores(std::generate_canonical<float, 24>(random));
  }
  const std::string answer = ResponseJson(response);

  v1::CandidatesRequest request;
  Time("read a request", [&](int i) { CHECK_OK(ReadJson(bodies[i], UnknownFields::kRefuse, request)); });
  Time("read a response", [&](int) { CHECK_OK(ReadJson(answer, UnknownFields::kRefuse, response)); });
  Time("write a response", [&](int) { CHECK(!ResponseJson(response).empty()); });
  Time("write it with protobuf", [&](int) { CHECK(!ToJson(response).empty()); });
}

}  // namespace
}  // namespace genpin

int main(int argc, char** argv) {
  CHECK_EQ(argc, 2) << "usage: json_cost REQUESTS.jsonl";
  genpin::Measure(argv[1]);
}
