#pragma once

#include <functional>
#include <map>
#include <string>
#include <utility>

#include "base/status.h"
#include "io/store/store.h"

namespace genpin {

// A store in memory with a clock of the caller's, for tests and the simulation. Not thread-safe.
class MemoryStore : public Store {
 public:
  explicit MemoryStore(std::function<absl::Time()> clock) : clock_(std::move(clock)) {}

  absl::StatusOr<std::string> Address() override { return address; }

  absl::Status Read(std::string_view key, uint64_t offset, Sink sink) override {
    const auto found = objects_.find(key);
    if (found == objects_.end()) return absl::NotFoundError(absl::StrCat(key, " is not in the store"));
    return sink(std::string_view(found->second.content).substr(offset));
  }

  absl::StatusOr<std::vector<StoredObject>> List(std::string_view prefix) override {
    std::vector<StoredObject> listed;
    for (auto at = objects_.lower_bound(prefix); at != objects_.end() && at->first.starts_with(prefix);
         ++at) {
      listed.push_back({at->first, at->second.content.size(), at->second.modified});
    }
    return listed;
  }

  absl::Status Create(std::string_view key, std::string_view content) override {
    if (objects_.emplace(key, Object{std::string(content), clock_()}).second) return absl::OkStatus();
    return absl::AlreadyExistsError(key);
  }

  absl::Status Replace(std::string_view key, std::string_view content) override {
    objects_[std::string(key)] = {std::string(content), clock_()};
    return absl::OkStatus();
  }

  // Stores the file's name in place of its content.
  absl::Status Upload(std::string_view key, const Path& file, std::string_view /*sha256*/) override {
    return MemoryStore::Replace(key, file.string());
  }

  absl::Status Delete(std::string_view key) override {
    objects_.erase(std::string(key));
    return absl::OkStatus();
  }

  absl::Status DropAbandonedUploads(std::string_view /*prefix*/, absl::Time /*cutoff*/) override {
    return absl::OkStatus();  // its uploads are never unfinished
  }

  std::string address = "memory";

 private:
  struct Object {
    std::string content;
    absl::Time modified;
  };

  std::function<absl::Time()> clock_;
  std::map<std::string, Object, std::less<>> objects_;
};

// Calls a hook before each read, creation and deletion, to put another party's step there.
class HookedStore final : public MemoryStore {
 public:
  using MemoryStore::MemoryStore;

  absl::Status Read(std::string_view key, uint64_t offset, Sink sink) override {
    before_read(key);
    return MemoryStore::Read(key, offset, sink);
  }

  absl::Status Create(std::string_view key, std::string_view content) override {
    before_create(key);
    return MemoryStore::Create(key, content);
  }

  absl::Status Delete(std::string_view key) override {
    before_delete(key);
    return MemoryStore::Delete(key);
  }

  std::function<void(std::string_view)> before_delete = [](std::string_view) {};
  std::function<void(std::string_view)> before_read = [](std::string_view) {};
  std::function<void(std::string_view)> before_create = [](std::string_view) {};
};

}  // namespace genpin
