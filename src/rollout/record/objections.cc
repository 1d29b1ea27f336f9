#include "rollout/record/objections.h"

#include <algorithm>

#include "absl/algorithm/container.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "base/status.h"

namespace genpin {
namespace {

bool IsStaged(const pb::Record& record, const pb::HistoryEntry& entry) {
  return entry.claim().generation().id() == record.staged().id();
}

absl::Status Refuse(const pb::Record& record, std::string_view why) {
  if (record.objections().empty()) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "%s; generation %d is staged, and has nothing to accept now", why, record.staged().id()));
  }
  return absl::FailedPreconditionError(
      absl::StrFormat("%s; read `genpin status`, and if you agree, run %s", why, AcceptCommand(record)));
}

absl::Status CheckIsPlain(const pb::Record& record, const Acceptance& acceptance) {
  if (acceptance.generation.value_or(record.staged().id()) != record.staged().id())
    return Refuse(record, absl::StrCat("generation ", *acceptance.generation, " is not staged"));
  if (acceptance.objections.empty() && record.objections().empty()) return Refuse(record, "nothing is held");
  for (const pb::HistoryEntry& entry : record.history()) {
    if (IsStaged(record, entry)) {
      if (acceptance.objections.empty() && entry.questions() > 1)
        return Refuse(record, "the reasons for the hold have changed, so name them");
    } else if (!acceptance.generation && entry.questions() > 0) {
      return Refuse(record, absl::StrCat("generation ", entry.claim().generation().id(),
                                         " was held too, so name the one that you mean"));
    }
  }
  for (const std::string& name : acceptance.objections) {
    // Copies that answer no probe raise no objection, and an operator may still go on without them.
    if (name != objection::kCopies && !absl::c_linear_search(record.objections(), name) &&
        !IsAccepted(record, name)) {
      return Refuse(record, absl::StrFormat("it is not held for \"%s\"", name));
    }
  }
  return absl::OkStatus();
}

}  // namespace

bool IsAccepted(const pb::Record& record, std::string_view objection) {
  return absl::c_linear_search(record.accepted(), objection);
}

bool Object(pb::Record& record, const std::vector<std::string>& objections) {
  if (std::ranges::equal(record.objections(), objections)) return false;
  record.mutable_objections()->Assign(objections.begin(), objections.end());
  for (pb::HistoryEntry& entry : *record.mutable_history()) {
    if (IsStaged(record, entry)) entry.set_questions(entry.questions() + 1);
  }
  return true;
}

std::string AcceptCommand(const pb::Record& record) {
  return absl::StrFormat("`genpin accept %d --for %s`", record.staged().id(),
                         absl::StrJoin(record.objections(), ","));
}

absl::Status AcceptStaged(pb::Record& record, const Acceptance& acceptance) {
  RETURN_IF_ERROR(CheckIsPlain(record, acceptance));
  std::vector<std::string> open(record.objections().begin(), record.objections().end());
  const std::vector<std::string> names = acceptance.objections.empty() ? open : acceptance.objections;
  for (const std::string& name : names) {
    std::erase(open, name);
    if (!IsAccepted(record, name)) record.add_accepted(name);
    if (name == objection::kCopies) record.set_fewer_copies_accepted(true);
  }
  record.mutable_objections()->Assign(open.begin(), open.end());
  if (open.empty()) record.clear_held_at();
  return absl::OkStatus();
}

}  // namespace genpin
