// What `genpin takedown` and the leading controller must agree on.
#pragma once

#include "absl/status/status.h"
#include "rollout/log/log.h"
#include "rollout/record/keys.h"

namespace genpin {

// Its changes and its entries are both pb::TakedownEntry. An entry is committed when it is put in force.
inline LogPlace TakedownPlace(Etcd& etcd, StoreLayout catalog, Environment& environment) {
  return {etcd,
          catalog,
          environment,
          StoreLayout::kTakedowns,
          StoreLayout::kTakedownChanges,
          keys::kTakedownQueue};
}

// Adds the remedy to an error which says that the list is lost, and makes it DATA_LOSS.
absl::Status WithAdviceOnLostList(const absl::Status& status);

}  // namespace genpin
