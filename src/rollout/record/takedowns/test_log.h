#pragma once

#include "absl/log/check.h"
#include "rollout/record/takedowns/takedown_log.h"

namespace genpin {

// Stores a version after the newest, for tests of those who read the list.
inline TakedownKey AppendTakedowns(const StoreLayout& catalog, const IdChanges& changes,
                                   uint32_t format = kTakedownChange) {
  const TakedownLog log(catalog);
  pb::TakedownEntry entry = TakedownEntryOf(format, changes);
  entry.set_base(log.Newest().value());
  entry.set_parent(log.KeyAt(entry.base()).value().digest);
  CHECK_OK(catalog.store().Create(StoreLayout::NumberedKey(StoreLayout::kTakedowns, entry.base() + 1),
                                  StoreLayout::Seal(entry)));
  return log.KeyAt(entry.base() + 1).value();
}

}  // namespace genpin
