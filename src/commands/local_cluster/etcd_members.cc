#include "commands/local_cluster/etcd_members.h"

#include <algorithm>

#include "base/json.h"
#include "base/status.h"
#include "commands/local_cluster/cluster_file.h"
#include "commands/local_cluster/local_http.h"

namespace genpin {

bool HasEtcdData(const pb::LocalNode& member) { return exists(Path(member.data_dir()) / "member" / "wal"); }

absl::Status ReplaceEtcdMember(const pb::LocalCluster& cluster, const pb::LocalNode& member,
                               const pb::LocalNode& other) {
  const Security security = SecurityOf(cluster, "operator");
  const auto call = [&](std::string_view verb, const pb::EtcdMember& request) {
    return CallLocalHttp(security, other.http(), absl::StrCat("/v3/cluster/member/", verb), ToJson(request));
  };
  const std::string url = UrlOf(security, member.peer());

  ASSIGN_OR_RETURN(const std::string json, call("list", {}));
  pb::EtcdMembers listed;
  RETURN_IF_ERROR(FromJson(json, listed));
  for (const pb::EtcdMember& old : listed.members()) {
    if (std::ranges::count(old.peerurls(), url) == 0) continue;
    if (old.name().empty()) return absl::OkStatus();  // announced already
    pb::EtcdMember remove;
    remove.set_id(old.id());
    RETURN_IF_ERROR(call("remove", remove).status());
  }
  pb::EtcdMember add;
  add.add_peerurls(url);
  return call("add", add).status();
}

}  // namespace genpin
