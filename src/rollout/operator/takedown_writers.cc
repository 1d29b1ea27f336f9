#include "rollout/operator/takedown_writers.h"

#include <utility>

#include "absl/strings/str_cat.h"
#include "base/pause.h"
#include "base/status.h"
#include "rollout/record/keys.h"

namespace genpin {
namespace {

constexpr std::chrono::seconds kLease{6};
constexpr std::chrono::seconds kSignInterval{2};
constexpr std::chrono::seconds kLookInterval{1};
constexpr std::chrono::seconds kSignTimeout{2};
constexpr std::chrono::seconds kReadTimeout{10};

}  // namespace

void TakedownWriters::ShowAlive(uint64_t version) {
  own_ = version;
  SignIfDue();
}

void TakedownWriters::KeepShowingAlive(uint64_t version) {
  own_ = version;
  if (thread_.joinable()) return;
  thread_ = std::jthread([this](const std::stop_token& stop) {
    while (Pause(stop, kLookInterval)) SignIfDue();
  });
}

void TakedownWriters::SignIfDue() {
  const absl::MutexLock lock(mutex_);
  const uint64_t version = own_;
  if (std::exchange(signed_, version) == version && environment_.Now() < next_sign_) return;
  next_sign_ = environment_.Now() + kSignInterval;
  // A new lease each time, since the last may have run out or been lost with etcd.
  const absl::StatusOr<int64_t> lease = etcd_.GrantLease(kLease, kSignTimeout);
  if (!lease.ok()) return;
  const std::string sign = absl::StrCat("waiting ", environment_.Random());
  etcd_.Run({.writes = {{keys::TakedownWriter(version), sign, *lease}}}, kSignTimeout).IgnoreError();
}

absl::Status TakedownWriters::Look() {
  const Instant began = environment_.Now();
  ASSIGN_OR_RETURN(const Etcd::Result found, etcd_.Run({.reads = {keys::kTakedownWriters}}, kReadTimeout));
  std::erase_if(signs_, [&](const auto& sign) { return found.Find(sign.first) != sign.second.value; });
  for (const auto& [key, value] : found.values) signs_.try_emplace(key, value, looked_);
  looked_ = began;
  return absl::OkStatus();
}

absl::StatusOr<std::vector<uint64_t>> TakedownWriters::FindSilent(uint64_t after, uint64_t last) {
  std::vector<uint64_t> silent;
  for (uint64_t version = after + 1; version <= last; ++version) {
    if (version != own_) silent.push_back(version);
  }
  if (silent.empty()) return silent;
  RETURN_IF_ERROR(Look());
  const Instant now = environment_.Now();
  std::erase_if(silent, [&](uint64_t version) {
    const auto sign = signs_.find(keys::TakedownWriter(version));
    return sign != signs_.end() && now < sign->second.written_after + kLease;
  });
  return silent;
}

bool TakedownWriters::HasKey(uint64_t version) const {
  return signs_.contains(keys::TakedownWriter(version));
}

}  // namespace genpin
