// The strings that the item log has given to the items of some shards. Those of the catalog are in the
// shards' own files.
#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "absl/container/flat_hash_map.h"
#include "absl/functional/function_ref.h"
#include "absl/synchronization/mutex.h"
#include "search/filter/attributes.h"

namespace genpin {

// Thread-safe. A text must be kept before any item shows its value.
class LoggedTexts {
 public:
  // Those of an added item stay for as long as this does.
  void KeepAdded(std::span<const Value> values, const Texts& texts);
  // Those of a change stay until Sweep finds that later changes have replaced them.
  void KeepChanged(const Texts& texts);
  // Does nothing until enough has been kept for it to pay. `visit_all` is to show each value that a change
  // still gives. A text goes only when two sweeps in a row have not met it, so a reader of an item's old
  // value still finds it.
  using Visitor = absl::FunctionRef<void(Value)>;
  void Sweep(absl::FunctionRef<void(Visitor)> visit_all);

  // False if it is not here.
  bool CopyTo(TextsBuilder& found, Value value) const;
  uint64_t bytes() const;

 private:
  enum class Use : uint8_t { kAdded, kChanged, kInDoubt, kUnmet };
  struct Kept {
    std::string text;
    Use use = Use::kChanged;
  };

  static uint64_t BytesOf(const Kept& kept);
  void Keep(Value value, std::string_view text, Use use) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  mutable absl::Mutex mutex_;
  absl::flat_hash_map<Value, Kept> all_ ABSL_GUARDED_BY(mutex_);
  uint64_t bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t swept_bytes_ ABSL_GUARDED_BY(mutex_) = 0;  // in use, at the last sweep
  uint64_t new_bytes_ ABSL_GUARDED_BY(mutex_) = 0;    // of changes since then
};

}  // namespace genpin
