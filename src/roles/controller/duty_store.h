#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "io/store/deadline.h"
#include "io/store/store.h"
#include "roles/controller/fitness.h"

namespace genpin {

// The store as one of a controller's duties uses it. Each call has a deadline of its own, and each answer
// counts as progress. So a store that is silent makes the controller unfit, and one that is merely slow does
// not.
class DutyStore final : public Store {
 public:
  DutyStore(Store& store, Fitness& fitness, Fitness::Duty duty)
      : store_(store), fitness_(fitness), duty_(duty) {}

 private:
  template <typename Call>
  std::invoke_result_t<Call> Watch(Call call) {
    const StoreDeadline deadline(Fitness::kPatience);
    std::invoke_result_t<Call> result = call();
    if (StoreDeadline::Check().ok()) fitness_.NoteProgress(duty_, BootClock::now());
    return result;
  }

  absl::StatusOr<std::string> Address() override { return store_.Address(); }
  absl::Status Read(std::string_view key, uint64_t offset, Sink sink) override {
    return Watch([&] { return store_.Read(key, offset, sink); });
  }
  absl::StatusOr<std::vector<StoredObject>> List(std::string_view prefix) override {
    return Watch([&] { return store_.List(prefix); });
  }
  absl::Status Create(std::string_view key, std::string_view content) override {
    return Watch([&] { return store_.Create(key, content); });
  }
  absl::Status Replace(std::string_view key, std::string_view content) override {
    return Watch([&] { return store_.Replace(key, content); });
  }
  absl::Status Sync(std::string_view key) override {
    return Watch([&] { return store_.Sync(key); });
  }
  absl::Status Upload(std::string_view key, const Path& file, std::string_view sha256) override {
    return Watch([&] { return store_.Upload(key, file, sha256); });
  }
  absl::Status Delete(std::string_view key) override {
    return Watch([&] { return store_.Delete(key); });
  }
  absl::Status DropAbandonedUploads(std::string_view prefix, absl::Time cutoff) override {
    return Watch([&] { return store_.DropAbandonedUploads(prefix, cutoff); });
  }

  Store& store_;
  Fitness& fitness_;
  const Fitness::Duty duty_;
};

}  // namespace genpin
