#pragma once

#include <string>

namespace genpin {

// While it lives, a crash on any thread prints `message` and the signal, and the process exits with 1.
// For commands, on their main thread. They may nest.
class CrashNotice {
 public:
  explicit CrashNotice(std::string message);
  CrashNotice(const CrashNotice&) = delete;
  CrashNotice& operator=(const CrashNotice&) = delete;
  ~CrashNotice();

 private:
  const std::string message_;
  const char* const outer_;
};

}  // namespace genpin
