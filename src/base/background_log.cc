#include "base/background_log.h"

#include <unistd.h>

#include <chrono>
#include <condition_variable>
#include <csignal>
#include <deque>
#include <mutex>
#include <string>
#include <thread>
#include <utility>

#include "absl/log/globals.h"
#include "absl/log/log_sink_registry.h"
#include "absl/strings/match.h"
#include "absl/strings/str_cat.h"
#include "base/clock.h"
#include "base/file.h"

namespace genpin {
namespace {

constexpr size_t kMostBytes = 1 << 20;
constexpr std::chrono::seconds kLongestFlush{1};
constexpr std::chrono::seconds kBetweenLinesOfProtobuf{10};

void Write(std::string_view text) { WriteAll(STDERR_FILENO, text); }

}  // namespace

struct BackgroundLog::Backlog {
  // Not absl::Mutex, which may itself log.
  std::mutex mutex;
  std::condition_variable changed;
  std::deque<std::string> lines;  // the first is being written
  size_t bytes = 0;
  size_t dropped = 0;
  bool ended = false;
  Instant next_of_protobuf;

  void Push(std::string line) {
    bytes += line.size();
    lines.push_back(std::move(line));
    changed.notify_all();
  }

  void Drain() {
    for (std::unique_lock lock(mutex);;) {
      changed.wait(lock, [this] { return ended || !lines.empty(); });
      if (ended) return;
      const std::string line = std::move(lines.front());
      lock.unlock();
      Write(line);
      lock.lock();
      lines.pop_front();
      bytes -= line.size();
      if (dropped > 0 && bytes < kMostBytes / 2)
        Push(absl::StrCat(std::exchange(dropped, 0),
                          " log lines were dropped, as standard error was blocked\n"));
      changed.notify_all();
    }
  }
};

BackgroundLog::BackgroundLog() : backlog_(std::make_shared<Backlog>()), threshold_(absl::StderrThreshold()) {
  // The thread must take no signal that another waits for.
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  std::thread([backlog = backlog_] { backlog->Drain(); }).detach();
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  absl::SetStderrThreshold(absl::LogSeverityAtLeast::kInfinity);
  absl::AddLogSink(this);
}

BackgroundLog::~BackgroundLog() {
  absl::RemoveLogSink(this);
  Flush();
  absl::SetStderrThreshold(threshold_);
  const std::scoped_lock lock(backlog_->mutex);
  backlog_->ended = true;
  backlog_->changed.notify_all();
}

void BackgroundLog::Send(const absl::LogEntry& entry) {
  if (entry.log_severity() < threshold_) return;
  // A fatal entry comes twice, the second time with a stack trace.
  std::string line(entry.stacktrace().empty() ? entry.text_message_with_prefix_and_newline()
                                              : entry.stacktrace());
  const std::scoped_lock lock(backlog_->mutex);
  // Protobuf logs each string that is not UTF-8, and any client can send those.
  if (entry.log_severity() != absl::LogSeverity::kFatal &&
      absl::StrContains(entry.source_filename(), "google/protobuf")) {
    if (BootClock::now() < backlog_->next_of_protobuf) return;
    backlog_->next_of_protobuf = BootClock::now() + kBetweenLinesOfProtobuf;
  }
  if (backlog_->bytes < kMostBytes) {
    backlog_->Push(std::move(line));
  } else {
    ++backlog_->dropped;
  }
}

void BackgroundLog::Flush() {
  std::unique_lock lock(backlog_->mutex);
  backlog_->changed.wait_for(lock, kLongestFlush, [this] { return backlog_->lines.empty(); });
}

}  // namespace genpin
