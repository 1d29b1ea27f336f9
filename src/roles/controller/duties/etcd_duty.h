#pragma once

#include <map>
#include <string>
#include <vector>

#include "absl/synchronization/mutex.h"
#include "roles/controller/duties/duty_context.h"

namespace genpin {

// Every controller looks for members of etcd that have stopped answering.
class EtcdDuty {
 public:
  explicit EtcdDuty(const DutyContext& context) : context_(context) {}

  void Step();
  // For `status`.
  std::vector<std::string> Problems() const;

 private:
  const DutyContext& context_;
  std::map<std::string, Instant> absent_since_;
  mutable absl::Mutex mutex_;
  std::vector<std::string> problems_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace genpin
