// Calls a canary's judge. docs/tasks/canary.md has the protocol.
#pragma once

#include <future>
#include <string>

#include "absl/status/status.h"
#include "roles/controller/cutover/bake.h"

namespace genpin {

// Takes http and https. No message repeats the URL, which may hold a secret.
absl::Status CheckJudgeUrl(const std::string& url);

// On a thread of its own, which ends within seconds.
std::future<JudgeReply> AskJudge(const std::string& url, const pb::JudgeQuestion& question);

}  // namespace genpin
