#pragma once

#include <future>
#include <list>

#include "absl/synchronization/mutex.h"
#include "base/clock.h"
#include "io/store/store.h"

namespace genpin {

// A store for small reads that must not wait out a stalled request. If a Get or a List has no answer
// after `delay`, it is asked again, and once more after twice that. The first answer counts, so unlike
// a timeout this also works on a store that is always slow. Every request begins within the call.
class HedgedStore final : public Store {
 public:
  // Requests that lost are cancelled, and the destructor waits for them to end.
  HedgedStore(Store& store, Duration delay) : store_(store), delay_(delay) {}

  absl::StatusOr<std::string> Get(std::string_view key) override;
  absl::StatusOr<std::vector<StoredObject>> List(std::string_view prefix) override;

  absl::StatusOr<std::string> Address() override { return store_.Address(); }
  absl::Status Read(std::string_view key, uint64_t offset, Sink sink) override {
    return store_.Read(key, offset, sink);
  }
  absl::Status Create(std::string_view key, std::string_view content) override {
    return store_.Create(key, content);
  }
  absl::Status Replace(std::string_view key, std::string_view content) override {
    return store_.Replace(key, content);
  }
  absl::Status Sync(std::string_view key) override { return store_.Sync(key); }
  absl::Status Upload(std::string_view key, const Path& file, std::string_view sha256) override {
    return store_.Upload(key, file, sha256);
  }
  absl::Status Delete(std::string_view key) override { return store_.Delete(key); }
  absl::Status DropAbandonedUploads(std::string_view prefix, absl::Time cutoff) override {
    return store_.DropAbandonedUploads(prefix, cutoff);
  }

 private:
  template <typename Request>
  std::invoke_result_t<Request> Hedge(Request request);

  Store& store_;
  const Duration delay_;
  absl::Mutex mutex_;
  std::list<std::future<void>> requests_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace genpin
