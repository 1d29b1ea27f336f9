// The layout of etcd. Values are binary messages of control.proto unless noted.
#pragma once

#include <chrono>
#include <string>
#include <string_view>

#include "absl/strings/str_cat.h"
#include "rollout/record/model_name.h"

namespace genpin::keys {

// Each model has these. model_name.h says what belongs to a model.

inline std::string OfModel(const ModelName& model, std::string_view name) {
  return absl::StrCat("/genpin/", model.text(), "/", name);
}
// The Record. It changes a few times in a rollout, and everyone may watch it.
inline std::string Record(const ModelName& model) { return OfModel(model, "record"); }
// What the rollout waits for, as text for people and as the name of a WaitReason. The leader writes both at
// once.
inline std::string WaitingFor(const ModelName& model) { return OfModel(model, "waiting_for"); }
inline std::string WaitReason(const ModelName& model) { return OfModel(model, "wait_reason"); }
// The GenerationIds of RollbackTargets, written by the leader before each clean-up of the store.
inline std::string RollbackTargets(const ModelName& model) { return OfModel(model, "rollback_targets"); }
// The Waited, written by the leader every few seconds of such a wait.
inline std::string Waited(const ModelName& model) { return OfModel(model, "waited"); }

// All models share the rest.

// Holds all keys. Controllers watch it whole, so that what
// they see is of one revision.
inline constexpr char kAll[] = "/genpin/";
// The Record of the model `default`, for those who read what it says of the whole cluster.
inline constexpr char kRecord[] = "/genpin/default/record";
// A text that the leader changes when the record of another model has changed. Nodes watch it in their place.
inline constexpr char kModelsStamp[] = "/genpin/default/models_stamp";
// The leading controller, as the text NAME#NONCE, under its lease. Everyone may watch it.
inline constexpr char kLeader[] = "/genpin/default/leader";
// The TrafficPeaks, written by the leader.
inline constexpr char kPeaks[] = "/genpin/default/peaks";
// The KnownGateways, written by the leader.
inline constexpr char kKnownGateways[] = "/genpin/default/known_gateways";
// The SHA-256 of the last leader's --store. It lets new nodes join while the store is away.
inline constexpr char kStoreUrl[] = "/genpin/default/store_url";
// A StoreAsk for each process that waits to hear whether its store is the leader's, under its lease.
inline constexpr char kStoreAsks[] = "/genpin/default/store_asks/";
// What the conversion of an earlier release's store has to tell, as text for people, under a lease.
inline constexpr char kNotices[] = "/genpin/default/notices/";
// The changes that wait for the takedown log, and what became of recent ones. See rollout/log/log.h.
inline constexpr char kTakedownQueue[] = "/genpin/default/takedown_queue/";
// Under a log's queue: a LogTicket for each change that waits.
inline constexpr char kTickets[] = "tickets/";
// There too: what has not been committed, while nobody has been told. Text for people.
inline constexpr char kFailures[] = "failures/";
// What keeps queued takedowns from coming into force, as text for people. The leader writes it.
inline constexpr char kTakedownObstacle[] = "/genpin/default/takedown_queue/obstacle";
// Each node's NodeStatus, under its lease. A gateway's heartbeat writes it. Only controllers watch.
inline constexpr char kStatuses[] = "/genpin/default/status/";
// Each replica's Member, under its lease, written with its status when it differs. Gateways watch.
inline constexpr char kMembers[] = "/genpin/default/members/";
// Which process has each node name, as text, under its lease. A gateway watches its own, which it writes
// with each heartbeat, to see that its watch works.
inline constexpr char kNames[] = "/genpin/default/names/";
// Each node's NodePlan, written by the leader. A node watches its own.
inline constexpr char kPlans[] = "/genpin/default/plans/";
// A random text that each write of plans expects and replaces, so that none is made from older plans.
inline constexpr char kPlansStamp[] = "/genpin/default/plans_stamp";
// Each controller's ControllerReport, under its lease.
inline constexpr char kControllers[] = "/genpin/default/controllers/";

inline std::string Status(std::string_view node) { return absl::StrCat(kStatuses, node); }
inline std::string Member(std::string_view node) { return absl::StrCat(kMembers, node); }
inline std::string Name(std::string_view node) { return absl::StrCat(kNames, node); }
inline std::string Plan(std::string_view node) { return absl::StrCat(kPlans, node); }

// The life of a node's lease, which it renews three times as often. A rollout waits this long for a
// node that has just died.
inline constexpr std::chrono::seconds kNodeLease{6};

}  // namespace genpin::keys
