#include "rollout/record/store/identity.h"

#include <vector>

#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "absl/strings/strip.h"
#include "base/json.h"
#include "base/status.h"

namespace genpin {
namespace {

constexpr uint32_t kIdentityFormat = 1;

uint64_t NumberOfToken(std::string_view token) {
  return StoreLayout::NumberOf(token.substr(0, token.find('-')));
}

// Ascending. Those of asks have no number.
absl::StatusOr<std::vector<std::string>> ListTokens(const StoreLayout& catalog) {
  ASSIGN_OR_RETURN(const std::vector<StoredObject> objects, catalog.store().List(kTokens));
  std::vector<std::string> tokens;
  for (const StoredObject& object : objects) {
    const std::string_view token = absl::StripPrefix(object.key, kTokens);
    if (NumberOfToken(token) > 0) tokens.emplace_back(token);
  }
  return tokens;
}

absl::Status CreateOnce(const StoreLayout& catalog, std::string_view key, std::string_view content) {
  const absl::Status created = catalog.store().Create(key, content);
  return absl::IsAlreadyExists(created) ? absl::OkStatus() : created;
}

absl::Status Unlisted(const google::protobuf::RepeatedPtrField<std::string>& addresses,
                      std::string_view own) {
  return CopyError(addresses, absl::StrCat(own, " is not known to lead there"));
}

}  // namespace

absl::StatusOr<pb::StoreIdentity> ReadIdentity(const StoreLayout& catalog, uint64_t* version) {
  ASSIGN_OR_RETURN(const std::vector<uint64_t> versions, catalog.ListNumbers(kIdentities));
  if (version != nullptr) *version = versions.empty() ? 0 : versions.back();
  pb::StoreIdentity identity;
  if (versions.empty()) return identity;
  const std::string key = StoreLayout::NumberedKey(kIdentities, versions.back());
  const absl::Status read = catalog.Unseal(key, identity);
  if (IsLost(read)) return pb::StoreIdentity();
  RETURN_IF_ERROR(read);
  RETURN_IF_ERROR(CheckFormat(key, identity.format(), kIdentityFormat));
  return identity;
}

absl::Status AmendIdentity(const StoreLayout& catalog, pb::Record& record,
                           absl::FunctionRef<void(pb::Record&)> change) {
  uint64_t version = 0;
  ASSIGN_OR_RETURN(const pb::StoreIdentity stored, ReadIdentity(catalog, &version));
  pb::StoreFacts& facts = *record.mutable_store();
  if (version > facts.version() && !stored.addresses().empty()) {
    *facts.mutable_addresses() = stored.addresses();
    record.set_public_id(stored.public_id());
  }
  change(record);
  pb::StoreIdentity wanted;
  wanted.set_format(kIdentityFormat);
  *wanted.mutable_addresses() = facts.addresses();
  wanted.set_public_id(record.public_id());
  const bool same = wanted.SerializeAsString() == stored.SerializeAsString();
  facts.set_version(std::max(facts.version(), same ? version : version + 1));
  if (same) return absl::OkStatus();
  return CreateOnce(catalog, StoreLayout::NumberedKey(kIdentities, facts.version()),
                    StoreLayout::Seal(wanted));
}

absl::Status ClaimStore(const StoreLayout& catalog, uint64_t random, pb::Record& record,
                        const std::optional<std::string>& public_id) {
  ASSIGN_OR_RETURN(const std::string address, catalog.store().Address());
  // A full store is for the leader to clean up, which it cannot without a record.
  const absl::Status amended = AmendIdentity(catalog, record, [&](pb::Record& own) {
    if (public_id) own.set_public_id(*public_id);
    if (Lists(own.store(), address)) return;
    own.mutable_store()->clear_addresses();
    own.mutable_store()->add_addresses(address);
  });
  if (!absl::IsResourceExhausted(amended)) RETURN_IF_ERROR(amended);
  const absl::StatusOr<std::string> token = WriteToken(catalog, random);
  if (!absl::IsResourceExhausted(token.status())) RETURN_IF_ERROR(token.status());
  record.mutable_store()->set_token(token.value_or(""));
  record.mutable_store()->set_unled(token.ok());
  record.mutable_store()->clear_offered();
  return absl::OkStatus();
}

absl::StatusOr<std::string> WriteToken(const StoreLayout& catalog, uint64_t random) {
  ASSIGN_OR_RETURN(const std::vector<std::string> tokens, ListTokens(catalog));
  const uint64_t number = tokens.empty() ? 1 : NumberOfToken(tokens.back()) + 1;
  std::string token = absl::StrFormat("%s-%016x", StoreLayout::NumberedKey("", number), random);
  RETURN_IF_ERROR(CreateOnce(catalog, kTokens + token, ""));
  return token;
}

// By a listing, since S3 takes two requests to read an empty object.
absl::StatusOr<bool> HasToken(const StoreLayout& catalog, std::string_view token) {
  ASSIGN_OR_RETURN(const std::vector<StoredObject> objects, catalog.store().List(kTokens));
  if (std::ranges::count(objects, absl::StrCat(kTokens, token), &StoredObject::key) > 0) return true;
  RETURN_IF_ERROR(catalog.ReadConfig().status());
  return false;
}

absl::StatusOr<bool> HasHadToken(const StoreLayout& catalog, std::string_view token) {
  ASSIGN_OR_RETURN(const bool has, token.empty() ? true : HasToken(catalog, token));
  if (has) return true;
  ASSIGN_OR_RETURN(const std::vector<std::string> tokens, ListTokens(catalog));
  return !tokens.empty() && NumberOfToken(tokens.front()) > NumberOfToken(token);
}

absl::Status DeleteOldTokens(const StoreLayout& catalog) {
  ASSIGN_OR_RETURN(const std::vector<std::string> tokens, ListTokens(catalog));
  for (const std::string& token : tokens) {
    if (NumberOfToken(token) + StoreLayout::kNumbersKept <= NumberOfToken(tokens.back()))
      RETURN_IF_ERROR(catalog.store().Delete(kTokens + token));
  }
  return absl::OkStatus();
}

absl::Status CopyError(const google::protobuf::RepeatedPtrField<std::string>& addresses,
                       std::string_view sign) {
  return absl::FailedPreconditionError(absl::StrCat(
      "this store is a copy of the one that the cluster uses", addresses.empty() ? "" : " at ",
      absl::StrJoin(addresses, " and "), ": ", sign,
      ". Check --store. If the cluster has moved to it, run `genpin recover --adopt-store` there"));
}

absl::Status CheckOwnAddress(const StoreLayout& catalog) {
  ASSIGN_OR_RETURN(const std::string address, catalog.store().Address());
  ASSIGN_OR_RETURN(const pb::StoreIdentity identity, ReadIdentity(catalog));
  if (Lists(identity, address)) return absl::OkStatus();
  if (!identity.addresses().empty()) return Unlisted(identity.addresses(), address);
  RETURN_IF_ERROR(catalog.ReadConfig().status());
  return absl::FailedPreconditionError(
      "this store does not say where it is, so it may be a copy. It does once a controller of this release "
      "has led it, or after `genpin recover`");
}

absl::Status CheckRecordedStore(const StoreLayout& catalog, const pb::StoreFacts& facts) {
  if (facts.addresses().empty()) return absl::OkStatus();
  ASSIGN_OR_RETURN(const std::string address, catalog.store().Address());
  if (!Lists(facts, address)) return Unlisted(facts.addresses(), address);
  ASSIGN_OR_RETURN(const bool has, HasHadToken(catalog, facts.token()));
  return has ? absl::OkStatus() : CopyError(facts.addresses(), "it lacks the leading controller's token");
}

}  // namespace genpin
