// The Operator's part in rebuilding the record from the store.
#include <ranges>

#include "absl/strings/str_join.h"
#include "base/status.h"
#include "rollout/operator/operator.h"
#include "rollout/record/fleet/roster.h"
#include "rollout/record/lineup.h"
#include "rollout/record/store/backup_holds.h"
#include "rollout/record/store/identity.h"
#include "rollout/record/store/own_store.h"
#include "rollout/record/store/recoveries.h"
#include "rollout/record/store/stored_drains.h"
#include "rollout/record/store/stored_history.h"
#include "rollout/record/takedowns/takedown_log.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollInterval = 200ms;
// A controller looks at its store every 10 s, and one that cannot gives way after as long.
constexpr Duration kPatienceWithControllers = 30s;
// For a controller to take the lead, and then to watch the nodes.
constexpr Duration kPatienceWithUpgrade = 40s;
// By then, a controller that holds a lost takedown list has stored it again.
constexpr Duration kPatienceWithLoss = 8s;

absl::StatusOr<bool> IsWhole(const StoreLayout& catalog, const GenerationKey& generation) {
  const absl::StatusOr<pb::Manifest> manifest = catalog.ReadManifest(generation.manifest);
  const absl::Status status = manifest.ok() ? catalog.CheckFilesStored(*manifest) : manifest.status();
  if (!IsLost(status)) RETURN_IF_ERROR(status);
  return status.ok();
}

// Going back is left to the operator: nodes that run may well hold the floor's files.
absl::StatusOr<std::string> WhatTheFloorLacks(const StoreLayout& catalog, const GenerationKey& floor) {
  if (floor.id == 0) return "";
  ASSIGN_OR_RETURN(const bool whole, IsWhole(catalog, floor));
  if (whole) return "";
  const std::string lack = absl::StrCat("The store lacks files of generation ", floor.id,
                                        ", so a node that does not have them cannot serve. ");
  ASSIGN_OR_RETURN(const std::vector<Fence> markers, catalog.ListMarkers());
  for (const Fence& marker : markers | std::views::reverse) {
    if (marker.floor.id == 0) continue;
    ASSIGN_OR_RETURN(const bool usable, IsWhole(catalog, marker.floor));
    if (!usable) continue;
    return absl::StrCat(lack, "The newest whole one is ", marker.floor.id, ": run `genpin rollback --to ",
                        marker.floor.id, "`, or publish.");
  }
  return lack + "No generation in it is whole: publish one.";
}

absl::StatusOr<std::string> WhatTheListLacks(const TakedownLog& log, const TakedownKey& list,
                                             Environment& environment) {
  absl::Status status = log.ReadSteps(list, {}).status();
  for (const Instant end = environment.Now() + kPatienceWithLoss;
       IsLost(status) && environment.Now() < end;) {
    environment.Sleep(kPollInterval);
    status = log.ReadSteps(list, {}).status();
  }
  if (IsLost(status)) {
    ASSIGN_OR_RETURN(const TakedownKey whole, log.NewestWhole());
    return absl::StrCat("The store lacks part of takedown list ", list.version,
                        ", and no controller has stored it again, so a gateway that does not have it refuses "
                        "requests. Give the whole list to `genpin takedown replace`. `genpin takedown list "
                        "--newest-whole` prints list ",
                        whole.version, ", which lacks the later changes.");
  }
  RETURN_IF_ERROR(status);
  return "";
}

// Only a marker shows that a generation has served, and so what a rollback has undone.
absl::Status RestoreMarkers(const StoreLayout& catalog, const pb::Record& record) {
  ASSIGN_OR_RETURN(const std::vector<Fence> markers, catalog.ListMarkers());
  for (const pb::HistoryEntry& entry : record.history()) {
    const GenerationKey served = KeyOf(entry.claim().generation());
    if (!HasServed(entry) || served.id >= record.floor().id()) continue;
    if (std::ranges::count(markers, served, &Fence::floor) == 0)
      RETURN_IF_ERROR(catalog.WriteMarker({served}, record.config().cluster_id()));
  }
  return absl::OkStatus();
}

// A copy of a running store may have a generation's marker and nothing else of it.
absl::Status RestoreClaims(const StoreLayout& catalog, const std::vector<pb::HistoryEntry>& history) {
  for (const pb::HistoryEntry& entry : history) {
    if (HasServed(entry)) RETURN_IF_ERROR(catalog.RestoreServed(entry.claim()));
  }
  return absl::OkStatus();
}

// 0.6.0 stored no milestone, but it allowed a canary or a lease only after the upgrade.
absl::StatusOr<uint32_t> FormatReached(const StoreLayout& catalog, const Fence& fence,
                                       const TakedownKey& list) {
  ASSIGN_OR_RETURN(const uint32_t noted, catalog.ReadRecordFormat());
  if (noted > kControlFormat) return noted;
  if (fence.canary.id != 0) return kRecordFormat;
  ASSIGN_OR_RETURN(const pb::TakedownTerms terms, TakedownLog(catalog).NewestTerms(list));
  return terms.lease_until() != 0 ? kRecordFormat : kControlFormat;
}

// 0.7.0 stored it only in the roster.
absl::StatusOr<std::string> ReadPublicId(const StoreLayout& catalog) {
  ASSIGN_OR_RETURN(const pb::StoreIdentity identity, ReadIdentity(catalog));
  if (!identity.addresses().empty()) return identity.public_id();
  const absl::StatusOr<pb::Roster> roster = RosterReader(catalog).Read();
  if (!IsLost(roster.status())) RETURN_IF_ERROR(roster.status());
  if (roster.ok() && !roster->replicas().empty()) return roster->public_id();
  return absl::FailedPreconditionError(
      "the store does not say what the cluster's id was; leave out --same-cluster");
}

// Brings a store that is behind up to etcd.
absl::Status Adopt(const StoreLayout& catalog, const ClusterState& state) {
  RETURN_IF_ERROR(catalog.RestoreLineup(state.record->lineup()));
  for (const ModelName& model : state.Models()) {
    const StoreLayout own(catalog.store(), model);
    const pb::Record& record = *state.Of(model).record;
    // The floor comes last, as the controllers then begin to clean this store up.
    RETURN_IF_ERROR(RestoreMarkers(own, record));
    RETURN_IF_ERROR(RestoreClaims(own, {record.history().begin(), record.history().end()}));
    RETURN_IF_ERROR(own.WriteMarker(FenceOf(record), record.config().cluster_id()));
  }
  return absl::OkStatus();
}

// Returns what is lost of the lineup.
absl::StatusOr<std::string> RecoverLineup(const StoreLayout& catalog, const pb::Record& record) {
  if (!IsLost(catalog.ReadLineup().status())) return "";
  RETURN_IF_ERROR(catalog.RestoreLineup(record.lineup()));
  ASSIGN_OR_RETURN(const bool passed, catalog.PassDamagedLineup());
  return passed ? "The last change of the models and routes is damaged in the store, and has been undone. "
                  "See `genpin model list`, and make it again."
                : "";
}

// For a model beside `default`, whose record the leader then makes. Returns what the store lacks of it.
absl::StatusOr<std::string> RecoverModel(const StoreLayout& own, const pb::Lineup& lineup) {
  RETURN_IF_ERROR(own.RegisterModel());
  ASSIGN_OR_RETURN(const std::vector<pb::HistoryEntry> history, ReadStoredHistory(own));
  RETURN_IF_ERROR(RestoreClaims(own, history));
  ASSIGN_OR_RETURN(const Fence fence, own.ReadFence());
  const std::string name(own.model().text());
  if (fence.floor.id != 0) {
    ASSIGN_OR_RETURN(const std::string lack, WhatTheFloorLacks(own, fence.floor));
    return lack.empty() ? "" : absl::StrCat("Model ", name, ": ", NamingModel(lack, own.model()));
  }
  std::vector<std::string> routes;
  for (const pb::Route& route : lineup.routes()) {
    if (PlacesOf(route).contains(name)) routes.push_back(route.name());
  }
  if (routes.empty()) return "";
  return absl::StrCat("The store has no generation of the model ", name, ", so its users in the route ",
                      absl::StrJoin(routes, " and "),
                      " are refused. Move them with `genpin route set`, or publish to it.");
}

}  // namespace

absl::Status Operator::AwaitCatchUp(const Fence& stored) {
  for (const Instant began = environment_->Now();; environment_->Sleep(kPollInterval)) {
    ASSIGN_OR_RETURN(const ClusterState state, ReadState());
    if (!state.record.ok() || FenceOf(*state.record).Covers(stored)) return absl::OkStatus();
    RETURN_IF_ERROR(CheckOwnStore(catalog(), *state.record));
    if (environment_->Now() - began < kPatienceWithControllers) continue;
    return absl::FailedPreconditionError(
        absl::StrCat("this store has generation ", stored.floor.id, " and takedown list ", stored.takedowns,
                     ", and no controller has found them in its own, so nothing was changed; check --store, "
                     "and that a controller runs"));
  }
}

absl::Status Operator::AwaitUpgrade(std::string_view what, uint32_t format) {
  for (const Instant began = environment_->Now(); environment_->Now() - began < kPatienceWithUpgrade;
       environment_->Sleep(kPollInterval)) {
    ASSIGN_OR_RETURN(const pb::Record record, ReadRecord());
    if (record.format() >= format) return absl::OkStatus();
    ASSIGN_OR_RETURN(const ClusterState state, ReadState());
    if (!AllAreUpgraded(state, format)) return CheckUpgraded(record, what, format);
  }
  return absl::UnavailableError(absl::StrCat(
      what,
      " must wait until a controller has made sure that no node runs an earlier release. That takes "
      "ten minutes while a node is away; see `genpin status`, and try again"));
}

absl::StatusOr<Recovery> Operator::Recover(const RecoveryOptions& options) {
  RETURN_IF_ERROR(catalog().MendConfig());
  ASSIGN_OR_RETURN(const pb::ClusterConfig config, catalog().ReadConfig());
  if (options.adopt_store) {
    ASSIGN_OR_RETURN(const ClusterState state, ReadAllRecords());
    RETURN_IF_ERROR(CheckSameCluster(*state.record, config));
    RETURN_IF_ERROR(NoteRecovery(catalog(), environment_->Random()));
    RETURN_IF_ERROR(Adopt(catalog(), state));
  }
  // A takedown without a marker was never acknowledged, and may be one that gateways cannot read.
  ASSIGN_OR_RETURN(const Fence fence, catalog().ReadFence(config.cluster_id()));
  RETURN_IF_ERROR(AwaitCatchUp(fence));
  if (const absl::StatusOr<ClusterState> state = ReadAllRecords(); state.ok())
    RETURN_IF_ERROR(CheckCurrentStore(catalog(), *state));
  // A copy may have missed the newest markers, which come and go.
  const TakedownLog log(catalog(), config.cluster_id());
  ASSIGN_OR_RETURN(const TakedownKey whole_list, log.NewestWhole());
  ASSIGN_OR_RETURN(const TakedownKey list, log.Identify({std::max(fence.takedowns, whole_list.version)}));
  ASSIGN_OR_RETURN(const uint32_t format, FormatReached(catalog(), fence, list));
  ASSIGN_OR_RETURN(const std::vector<pb::HistoryEntry> history, ReadStoredHistory(catalog()));
  ASSIGN_OR_RETURN(const std::string public_id,
                   options.same_cluster ? ReadPublicId(catalog()) : NewClusterId(environment_->Random()));
  ASSIGN_OR_RETURN(const pb::Record drains, ReadStoredDrains(catalog()));
  Recovery recovery;
  absl::Status noted;
  const auto rebuild = [&](const std::optional<std::string>& value) -> absl::StatusOr<pb::Record> {
    absl::StatusOr<pb::Record> record = value ? ParseRecord(*value) : NoRecordError();
    const bool rebuilt = IsLost(record.status());
    if (rebuilt) {
      record = NewRecord(config);
      // Until the leader has seen which releases the nodes run.
      record->set_format(format);
      CatchUp(*record, {fence.floor, list.version, fence.canary});
      SetTakedownsInForce(*record, list);
      record->set_public_id(public_id);
    }
    RETURN_IF_ERROR(record.status());
    RETURN_IF_ERROR(CheckCurrentStore(catalog(), *record));
    recovery.renamed = rebuilt && !options.same_cluster;
    if (rebuilt || options.adopt_store) {
      // A copy has come with the holds of its own backup.
      if (recovery.renamed || !CheckOwnAddress(catalog()).ok()) RETURN_IF_ERROR(GiveUpBackups(catalog()));
      RETURN_IF_ERROR(ClaimStore(catalog(), environment_->Random(), *record, record->public_id()));
    }
    if (rebuilt) noted = NoteRecovery(catalog(), environment_->Random());
    // Before a leader can take them over. If they stay, they cost no answer.
    if (!value) DeleteRosters(catalog()).IgnoreError();
    MergeHistory(history, *record);
    ReconcileDrains(drains, *record);
    record->set_epoch(environment_->Random());
    return record;
  };
  ASSIGN_OR_RETURN(recovery.record, Swap(rebuild));

  // The record is rebuilt, whatever becomes of these.
  const auto note = [&](const absl::StatusOr<std::string>& lack) {
    const std::string text =
        lack.value_or(absl::StrCat("The store could not be checked: ", lack.status().message()));
    if (!text.empty()) recovery.problems.push_back(text);
  };
  if (const absl::Status status = RestoreClaims(catalog(), history); !status.ok()) note(status);
  if (!noted.ok()) {
    note(
        absl::StrCat("If the store is a backup, rebuild any index whose --position is from after it, since "
                     "the recovery could not be stored: ",
                     noted.message()));
  }
  note(WhatTheFloorLacks(catalog(), KeyOf(recovery.record.floor())));
  note(RecoverLineup(catalog(), recovery.record));
  const absl::StatusOr<pb::Lineup> lineup = catalog().ReadLineup();
  if (!lineup.ok()) note(lineup.status());
  for (const ModelName& model : OtherModels(lineup.value_or(pb::Lineup())))
    note(RecoverModel(StoreLayout(*store_, model), *lineup));
  note(WhatTheListLacks(log, TakedownsInForce(recovery.record), *environment_));
  return recovery;
}

}  // namespace genpin
