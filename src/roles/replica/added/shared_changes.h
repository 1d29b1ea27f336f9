// The changes of attributes since an export's position. They are of all ids, since the catalog may have an
// item on any shard. So a replica's shards of one manifest keep one set, whenever each of them came.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <map>
#include <utility>

#include "absl/synchronization/mutex.h"
#include "roles/replica/added/logged_texts.h"
#include "search/fresh/attribute_changes.h"

namespace genpin {

// Thread-safe.
class SharedChanges {
 public:
  explicit SharedChanges(Schema schema) : changes_(std::move(schema)) {}

  // With those that it has, they are all up to `through`. Each reader that shares it brings the same ones.
  void Absorb(AttributeChanges later, uint64_t through) {
    const absl::MutexLock lock(mutex_);
    changes_.Absorb(std::move(later));
    bytes_ = changes_.bytes();
    through_ = through;
  }
  auto Read(const auto& reader) const {
    const absl::ReaderMutexLock lock(mutex_);
    return reader(changes_);
  }

  // A reader has so many shards now, and with none it leaves.
  void Share(LoggedTexts& texts, size_t shards) {
    const absl::MutexLock lock(mutex_);
    shards_ += shards - std::exchange(readers_[&texts], shards);
    if (shards == 0) readers_.erase(&texts);
  }
  // For all readers, since each may show a value as soon as one has brought it.
  void KeepTexts(const Texts& texts) const {
    const absl::ReaderMutexLock lock(mutex_);
    for (const auto& [own, shards] : readers_) own->KeepChanged(texts);
  }

  size_t shards() const { return shards_; }  // of all readers
  uint64_t bytes() const { return bytes_; }
  uint64_t through() const { return through_; }

 private:
  mutable absl::Mutex mutex_;
  AttributeChanges changes_ ABSL_GUARDED_BY(mutex_);
  std::map<LoggedTexts*, size_t> readers_ ABSL_GUARDED_BY(mutex_);
  std::atomic<size_t> shards_ = 0;
  std::atomic<uint64_t> bytes_ = 0;
  std::atomic<uint64_t> through_ = 0;
};

}  // namespace genpin
