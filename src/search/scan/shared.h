#pragma once

#include <map>
#include <memory>

#include "absl/base/no_destructor.h"
#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "absl/synchronization/mutex.h"
#include "base/status.h"

namespace genpin {

// What `make` gives. While that lives, an equal key gives it again, so that the shards of a generation share
// it. Thread-safe.
template <class T, class Key>
absl::StatusOr<std::shared_ptr<const T>> Shared(
    const Key& key, absl::FunctionRef<absl::StatusOr<std::shared_ptr<const T>>()> make) {
  static absl::NoDestructor<absl::Mutex> mutex;  // guards `known`
  static absl::NoDestructor<std::map<Key, std::weak_ptr<const T>>> known;
  const absl::MutexLock lock(*mutex);
  std::erase_if(*known, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<const T> value = (*known)[key].lock();
  if (value != nullptr) return value;
  ASSIGN_OR_RETURN(value, make());
  (*known)[key] = value;
  return value;
}

}  // namespace genpin
