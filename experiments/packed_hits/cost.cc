// The bytes and the time of each form of hits. Its argument is a file of replies end to end, as
// ScanJob::Reply gives them. See journal/packed-hits.md.
#include <chrono>
#include <cstdio>
#include <fstream>
#include <sstream>

#include "hwy/targets.h"
#include "search/codes/messages.h"

namespace {

double LeastNanoseconds(const auto& work) {
  double least = 1e18;
  for (int turn = 0; turn < 15; ++turn) {
    const auto began = std::chrono::steady_clock::now();
    work();
    least = std::min(
        least, (std::chrono::steady_clock::now() - began) / std::chrono::duration<double, std::nano>(1));
  }
  return least;
}

}  // namespace

int main(int count, char** arguments) {
  using namespace genpin;
  if (count < 2) return 2;
  hwy::DisableTargets(HWY_AVX2 - 1);
  std::stringstream file;
  file << std::ifstream(arguments[1]).rdbuf();
  std::vector<std::vector<Hit>> parts;
  double all = 0;
  for (std::string_view rest = file.view();
       auto part = parts.size() < 3000 ? TakeReply(rest, 1) : std::nullopt;) {
    ConsumeHits(*part, parts.emplace_back());
    all += static_cast<double>(parts.back().size());
  }
  std::printf("%.0f hits for a query in a frame\n", all / static_cast<double>(parts.size()));
  for (const HitsForm form : {HitsForm::kUnpacked, HitsForm::kPacked}) {
    std::string bytes;
    const double writing = LeastNanoseconds([&] {
      bytes.clear();
      for (const std::vector<Hit>& part : parts) AppendHits(bytes, part, {}, form);
    });
    std::vector<Hit> hits;
    const double reading = LeastNanoseconds([&] {
      for (std::string_view rest = bytes; !rest.empty(); hits.clear()) ConsumeHits(rest, hits);
    });
    std::printf("%s: %.2f bytes a hit, %.1f ns to write, %.1f to read\n",
                form == HitsForm::kPacked ? "packed" : "unpacked", static_cast<double>(bytes.size()) / all,
                writing / all, reading / all);
  }
}
