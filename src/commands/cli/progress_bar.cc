#include "commands/cli/progress_bar.h"

#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <iostream>

#include "absl/strings/str_format.h"
#include "absl/time/time.h"

namespace genpin {
namespace {

using std::chrono_literals::operator""ms;

constexpr size_t kBarWidth = 20;

size_t TerminalWidth() {
  winsize size{};
  return ioctl(STDERR_FILENO, TIOCGWINSZ, &size) == 0 && size.ws_col > 0 ? size.ws_col : 100;
}

}  // namespace

ProgressBar::ProgressBar() : terminal_(isatty(STDERR_FILENO) != 0) {}

ProgressBar::~ProgressBar() { EndLine(); }

void ProgressBar::Show(std::string_view step, double done, std::string_view detail) {
  const absl::MutexLock lock(mutex_);
  const Instant now = BootClock::now();
  const bool just_finished = done >= 1 && done_ < 1;
  if (just_finished) step_ended_ = now;
  done_ = done;
  if (step != step_) {
    EndLine();
    step_ = step;
    step_began_ = now;
  } else if (!just_finished && now - drawn_ < (terminal_ ? 100ms : 3000ms)) {
    return;
  }
  const std::string line = Line(std::clamp(done, 0.0, 1.0), detail, now);
  if (line == line_ && (line_open_ || !terminal_)) return;
  line_ = line;
  drawn_ = now;
  // A line that wrapped could not be redrawn.
  std::cerr << (terminal_ ? "\r" + line.substr(0, TerminalWidth() - 1) + "\x1b[K" : line + "\n");
  line_open_ = terminal_;
}

void ProgressBar::Print(std::string_view text) {
  const absl::MutexLock lock(mutex_);
  EndLine();
  std::cerr << text << '\n';
}

Progress ProgressBar::AsProgress() {
  return [this](std::string_view step, double done) { Show(step, done); };
}

std::string ProgressBar::Line(double done, std::string_view detail, Instant now) const {
  std::string bar(static_cast<size_t>(done * kBarWidth), '#');
  bar.resize(kBarWidth, '.');
  std::string line = absl::StrFormat("%-24s [%s] %3d%%", step_, bar, static_cast<int>(100 * done));
  const absl::Duration spent = absl::FromChrono(now - step_began_);
  if (done > 0 && done < 1 && spent > absl::Seconds(1)) {
    const absl::Duration left = absl::Ceil(spent * ((1 - done) / done), absl::Seconds(1));
    absl::StrAppendFormat(&line, "  %s left", absl::FormatDuration(left));
  }
  if (done == 1 && step_ended_ > step_began_)
    absl::StrAppendFormat(&line, "  in %.1f s",
                          std::chrono::duration<double>(step_ended_ - step_began_).count());
  if (!detail.empty()) absl::StrAppendFormat(&line, "  %s", detail);
  return line;
}

void ProgressBar::EndLine() {
  if (line_open_) std::cerr << '\n';
  line_open_ = false;
}

}  // namespace genpin
