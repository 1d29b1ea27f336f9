// A store is known by what is stated of it, and never by the times of its files.
//
// - It records the addresses by which it is reached. Whoever opens it at another is on a copy, and needs no
//   etcd to see that. store_asks.h lets a further address of the same store be recorded.
// - One path may lead to other files on another machine. So each leader writes a token, which a copy from
//   before lacks. roles/controller/upkeep/identity_keeper.h says when it may then act.
// - It records the cluster's public id, which `recover` draws anew unless it is told otherwise.
//
//   default/identity/VERSION       a sealed StoreIdentity; the highest counts
//   default/tokens/NUMBER-RANDOM   empty
//
// The record has a copy of the identity, and names the token. journal/store-identity.md has the reasons.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "genpin/internal/identity.pb.h"
#include "rollout/record/store/store_layout.h"

namespace genpin {

inline constexpr char kIdentities[] = "default/identity/";
inline constexpr char kTokens[] = "default/tokens/";

// Of a pb::StoreIdentity or a pb::StoreFacts.
template <typename Listing>
bool Lists(const Listing& listing, std::string_view address) {
  return std::ranges::count(listing.addresses(), address) > 0;
}

// An empty one if it is lost, or if no release since 0.8 has led the store. `version` is 0 only if there is
// none.
absl::StatusOr<pb::StoreIdentity> ReadIdentity(const StoreLayout& catalog, uint64_t* version = nullptr);
// Gives `record` the store's identity if that is newer, applies `change`, and stores the outcome if it
// differs. After RESOURCE_EXHAUSTED only the last is left undone.
absl::Status AmendIdentity(const StoreLayout& catalog, pb::Record& record,
                           absl::FunctionRef<void(pb::Record&)> change);
// For a founding or a recovery: makes this store the record's. If it does not know its address it is a copy,
// and forgets the original's. The cluster keeps the store's public id unless it is given one.
absl::Status ClaimStore(const StoreLayout& catalog, uint64_t random, pb::Record& record,
                        const std::optional<std::string>& public_id = std::nullopt);

// Returns its name.
absl::StatusOr<std::string> WriteToken(const StoreLayout& catalog, uint64_t random);
// False only if the store holds a cluster, and so is not merely an empty mount point.
absl::StatusOr<bool> HasToken(const StoreLayout& catalog, std::string_view token);
// The same for one that may be old. It also counts if it has been cleaned up.
absl::StatusOr<bool> HasHadToken(const StoreLayout& catalog, std::string_view token);
absl::Status DeleteOldTokens(const StoreLayout& catalog);

// The FAILED_PRECONDITION for a store that is not the one at the listed addresses.
absl::Status CopyError(const google::protobuf::RepeatedPtrField<std::string>& addresses,
                       std::string_view sign);
// Without etcd: whether the store lists the address at which it was opened.
absl::Status CheckOwnAddress(const StoreLayout& catalog);
// Whether it is at an address of the record's, and has its token. Any passes while the record lists none.
absl::Status CheckRecordedStore(const StoreLayout& catalog, const pb::StoreFacts& facts);

}  // namespace genpin
