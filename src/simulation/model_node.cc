#include "simulation/model_node.h"

#include <algorithm>
#include <ranges>

#include "roles/node/view/store_reader.h"
#include "rollout/record/keys.h"

namespace genpin::simulation {
namespace {

using namespace std::chrono_literals;

pb::Identity OfTheOnlyShard() {
  pb::Identity identity;
  identity.set_shard(0);
  return identity;
}

pb::Member MemberOf(Process& process, bool gateway) {
  pb::Member member;
  member.set_name(process.name());
  member.set_host(process.name());
  member.set_incarnation(process.Random());
  member.set_role(gateway ? pb::GATEWAY : pb::REPLICA);
  member.set_cores(1);
  member.mutable_release()->set_record_format(kRecordFormat);
  return member;
}

}  // namespace

ModelNode::ModelNode(Services& services, const std::shared_ptr<Process>& process, bool gateway, ModelBug bug)
    : scheduler_(services.scheduler),
      process_(*process),
      gateway_(gateway),
      bug_(bug),
      etcd_(services.ConnectEtcd(process_)),
      store_(services.ConnectStore(process_)),
      view_(gateway, OfTheOnlyShard(), serving_, wakeups_),
      status_(MemberOf(process_, gateway), view_, wakeups_.heartbeat) {
  for (const auto job :
       {&ModelNode::Beat, &ModelNode::ReadStore, &ModelNode::FollowTakedowns, &ModelNode::Keep}) {
    scheduler_.Spawn(process, [this, job] {
      for (;; process_.Sleep(scheduler_.UpTo(1250ms))) (this->*job)().IgnoreError();
    });
  }
}

absl::Status ModelNode::Beat() {
  const std::vector<ModelName> models = view_.Models();
  Etcd::Transaction beat{.writes = {{keys::Status(process_.name()), status_.Read().SerializeAsString()}}};
  for (const ModelName& model : models) beat.reads.push_back(keys::Record(model));
  const Instant began = process_.Now();
  ASSIGN_OR_RETURN(const Etcd::Result result, etcd_->Run(beat, 2s));
  for (const ModelName& model : models) {
    const std::optional<std::string> value = result.Find(keys::Record(model));
    if (!value) break;
    RETURN_IF_ERROR(view_.HearRecord(*ParseRecord(*value), began, /*wrote=*/true, model));
  }
  return absl::OkStatus();
}

absl::Status ModelNode::ReadStore() {
  if (view_.StoreDueIn() > 0s) return absl::OkStatus();
  const Instant began = process_.Now();
  ASSIGN_OR_RETURN(const pb::ClusterConfig config, catalog_.ReadConfig());
  ASSIGN_OR_RETURN(const Fence fence, catalog_.ReadFence());
  if (bug_ != ModelBug::kRoutesOnlyInEtcd) {
    ASSIGN_OR_RETURN(const pb::Lineup lineup, catalog_.ReadLineup());
    RETURN_IF_ERROR(view_.HearLineup(config, lineup));
  }
  for (const ModelName& model : view_.Models() | std::views::drop(1)) {
    if (bug_ == ModelBug::kOneRoundForAll) {
      RETURN_IF_ERROR(view_.HearStore(config, {}, began, model));
    } else {
      ReadFenceOf(model, catalog_.store(), config, view_).IgnoreError();
    }
  }
  return view_.HearStore(config, fence, began, ModelName::Default());
}

absl::Status ModelNode::FollowTakedowns() {
  if (!gateway_) return absl::OkStatus();
  const ClusterView::Shared heard = view_.ReadShared();
  if (const TakedownKey offered = heard.takedowns_offered.value_or(TakedownKey());
      offered.version != 0 && TakedownLog(catalog_).CheckHolds(offered).ok())
    status_.SetTakedownsRead(offered);
  const TakedownKey& wanted = heard.takedowns_wanted;
  if (wanted.version <= heard.takedowns_applied) return absl::OkStatus();
  RETURN_IF_ERROR(catalog_.ReadTakedowns(wanted.version).status());
  view_.ApplyTakedowns({.version = wanted.version, .digest = wanted.digest});
  return absl::OkStatus();
}

absl::Status ModelNode::Keep() {
  absl::Status status;
  for (const ModelName& model : view_.Models()) status.Update(KeepModel(model));
  // As the Keeper does.
  const auto has_what_serves = [&](const ModelName& model) {
    const ClusterView::Snapshot heard = view_.Read(model);
    const auto has = [&](uint64_t id) { return id == 0 || resident_[model].contains(id); };
    return heard.heard && has(heard.ids.floor) && has(heard.fence.canary.id);
  };
  if (std::ranges::all_of(view_.Models(), has_what_serves)) serving_.EndStart();
  return status;
}

absl::Status ModelNode::KeepModel(const ModelName& model) {
  const ClusterView::Snapshot heard = view_.Read(model);
  auto& resident = resident_[model];
  const auto ids = std::views::keys(resident);
  const ResidencyStep step = NextResidencyStep(heard.ids, std::vector(ids.begin(), ids.end()));
  if (step.action == ResidencyStep::Action::kUnload) {
    serving_.Remove(*resident.extract(step.id).mapped());
    status_.RemoveGeneration({step.id, gateway_ ? std::nullopt : std::optional(0U)});
  }
  if (step.action != ResidencyStep::Action::kLoad) return absl::OkStatus();
  const auto loaded = std::make_shared<Resident>();
  loaded->key = heard.Wanted(step.id);
  ASSIGN_OR_RETURN(const pb::Manifest manifest, catalog_.ReadManifest(loaded->key.manifest));
  RETURN_IF_ERROR(catalog_.CheckFilesStored(manifest));
  serving_.Add(resident[step.id] = loaded);
  pb::GenerationStatus copy;
  *copy.mutable_generation() = RefOf(loaded->key);
  if (!gateway_) copy.set_shard(0);
  copy.set_state(pb::GenerationStatus::READY);
  status_.SetGeneration(copy);
  return absl::OkStatus();
}

}  // namespace genpin::simulation
