#include "rollout/conversion/ignored_changes.h"

#include "absl/strings/str_format.h"
#include "base/status.h"
#include "rollout/items/built_position.h"

namespace genpin {
namespace {

constexpr std::chrono::seconds kEtcdTimeout{3};
constexpr std::chrono::days kShownFor{7};

}  // namespace

absl::Status NameIgnoredChanges(const Conversion& conversion) {
  if (!conversion.last) return absl::OkStatus();
  std::map<std::string, uint64_t> manifests;
  ASSIGN_OR_RETURN(const BuiltPosition built, ReadBuiltPosition(conversion.catalog, manifests));
  if (!built.doubted_after) return absl::OkStatus();
  const std::string notice = absl::StrFormat(
      "if release 0.6.0 has restored this cluster from a backup, a generation may ignore the additions and "
      "changes at positions %d to %d of the item log; unless an export has undone some on purpose, run "
      "`genpin items repair --repeat-from %d`, or else publish a new export",
      *built.doubted_after + 1, built.position, *built.doubted_after + 1);
  ASSIGN_OR_RETURN(const int64_t lease, conversion.etcd.GrantLease(kShownFor, kEtcdTimeout));
  return conversion.etcd
      .Run({.writes = {{absl::StrCat(keys::kNotices, "ignored_changes"), notice, lease}}}, kEtcdTimeout)
      .status();
}

}  // namespace genpin
