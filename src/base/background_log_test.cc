#include "base/background_log.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <array>
#include <string>

#include "absl/log/globals.h"
#include "absl/log/initialize.h"
#include "absl/log/log.h"

namespace genpin {
namespace {

// In a child, since it takes over standard error.
void LogIntoAFullPipe() {
  absl::InitializeLog();
  absl::SetStderrThreshold(absl::LogSeverityAtLeast::kInfo);
  std::array<int, 2> ends{};
  if (pipe(ends.data()) != 0 || dup2(ends[1], STDERR_FILENO) < 0) _exit(1);
  alarm(60);
  const BackgroundLog log;
  for (int line = 0; line < 4000; ++line) LOG(INFO) << std::string(1000, 'x');
  std::string text;
  for (std::array<char, 1 << 16> buffer{}; text.find("log lines were dropped") == std::string::npos;) {
    const ssize_t got = read(ends[0], buffer.data(), buffer.size());
    if (got <= 0) _exit(1);
    text.append(buffer.data(), got);
  }
  _exit(0);
}

void Crash() {
  absl::InitializeLog();
  const BackgroundLog log;
  LOG(FATAL) << "last words";
}

TEST(BackgroundLogDeathTest, AFullPipeCostsLinesAndBlocksNobody) {
  EXPECT_EXIT(LogIntoAFullPipe(), testing::ExitedWithCode(0), "");
}

TEST(BackgroundLogDeathTest, AFatalErrorIsStillWritten) { EXPECT_DEATH(Crash(), "last words"); }

}  // namespace
}  // namespace genpin
