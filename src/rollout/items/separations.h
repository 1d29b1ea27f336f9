// How `schema declare --separate` reaches the generations that earlier releases have published.
//
// Their manifests do not say which alike names are other attributes. So the leader copies that from the
// schema into each entry of the item log, and whoever reads the log up to an entry goes by that entry's
// `separations`, for all earlier writes too. See journal/one-schema.md.
#pragma once

#include "genpin/internal/item_log.pb.h"
#include "rollout/items/cluster_schema.h"

namespace genpin {

// Brings the entry's up to date. What it has for a name that `schema` has no word on stays, since the store
// may have lost the schema. Returns whether anything has changed.
bool NoteSeparations(const ClusterSchema& schema, pb::ItemLogEntry& entry);

// A generation's attributes, each also `not_for` the separate spellings that it would take for its own.
Schema Separated(Schema attributes, const pb::ItemLogEntry& entry);

// Whether one attribute takes the same writes under both of its descriptions.
bool TakesTheSame(const pb::Attribute& one, const pb::Attribute& other);

}  // namespace genpin
