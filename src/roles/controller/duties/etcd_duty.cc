#include "roles/controller/duties/etcd_duty.h"

#include <utility>

#include "absl/strings/str_cat.h"

namespace genpin {
namespace {

constexpr std::chrono::seconds kMemberTimeout{1};
// A member that restarts is no problem.
constexpr std::chrono::seconds kMemberPatience{10};

}  // namespace

void EtcdDuty::Step() {
  std::map<std::string, Instant> before = std::exchange(absent_since_, {});
  std::vector<std::string> problems;
  for (const std::string& name :
       context_.etcd.AbsentMembers(kMemberTimeout).value_or(std::vector<std::string>())) {
    absent_since_[name] = before.try_emplace(name, context_.Now()).first->second;
    if (context_.Now() - absent_since_[name] < kMemberPatience) continue;
    problems.push_back(absl::StrCat("etcd's member ", name,
                                    " does not answer; start it, or if it has lost its data, replace it as "
                                    "docs/tasks/recover.md says"));
  }
  const absl::MutexLock lock(mutex_);
  problems_ = std::move(problems);
}

std::vector<std::string> EtcdDuty::Problems() const {
  const absl::MutexLock lock(mutex_);
  return problems_;
}

}  // namespace genpin
