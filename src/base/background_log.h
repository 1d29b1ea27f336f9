#pragma once

#include <memory>

#include "absl/log/log_sink.h"

namespace genpin {

// While this exists, LOG never waits for standard error, which may be a pipe that nobody reads. A thread
// writes the lines. Beyond a megabyte of backlog they are dropped, and the log then says how many.
class BackgroundLog final : absl::LogSink {
 public:
  BackgroundLog();
  // Gives the backlog a second, as a fatal error does.
  ~BackgroundLog() override;

 private:
  struct Backlog;

  void Send(const absl::LogEntry& entry) override;
  void Flush() override;

  const std::shared_ptr<Backlog> backlog_;  // shared with the thread, which may never end
  const absl::LogSeverityAtLeast threshold_;
};

}  // namespace genpin
