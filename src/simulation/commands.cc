#include "simulation/commands.h"

#include "absl/strings/match.h"
#include "rollout/operator/operator.h"
#include "rollout/operator/reservation.h"
#include "testing/sample_manifest.h"

namespace genpin::simulation {
namespace {

// Few, so that publishes often share files with each other and with what is being cleaned up.
constexpr uint64_t kModels = 3;

using Command = std::function<absl::Status(Operator&, Process&)>;

// Waits on the record as often as other processes look, which keeps a run cheap.
class Patient final : public Environment {
 public:
  explicit Patient(Process& process) : process_(process) {}
  Instant Now() override { return process_.Now(); }
  void Sleep(Duration duration) override { process_.Sleep(8 * duration); }
  uint64_t Random() override { return process_.Random(); }

 private:
  Process& process_;
};

void Start(World& world, std::string_view name, Command command, MemoryStore* copy = nullptr) {
  const std::shared_ptr<Process> process =
      world.NewProcess(absl::StrCat(name, "-", world.scheduler.Below(1000)));
  world.scheduler.Spawn(process, [&world, &process = *process, command = std::move(command), copy] {
    Patient environment(process);
    Operator cluster(ConnectEtcd(world, process), ConnectStore(world, process, copy), environment,
                     ModelName::Default());
    const absl::Status status = command(cluster, process);
    if (process.alive()) world.scheduler.Trace("%s ends: %s", process.name(), status.ToString());
  });
}

absl::Status Follow(World& world, Operator& cluster, const pb::Claim& claim) {
  world.checker.outcome.through_copies += *StoreLayout(world.store).HasClaim(claim) ? 0 : 1;
  world.CheckStore();
  const absl::Status status = cluster.AwaitAcknowledgement(claim);
  if (status.ok()) world.checker.ToldAcknowledged(claim);
  if (absl::IsAborted(status)) world.checker.ToldDead(claim);
  if (HasRetreated(status)) world.checker.ToldRetreated(claim);
  return status;
}

absl::StatusOr<pb::Claim> Stage(World& world, Operator& cluster, Process& process, pb::Manifest manifest,
                                Flaw flaw = Flaw::kNone, const std::optional<pb::CanaryTerms>& canary = {}) {
  manifest.set_training_run(absl::StrCat("flaw ", static_cast<int>(flaw), " of ", process.name()));
  manifest.set_tower_cpu_us(1e3 * (flaw == Flaw::kDear ? kDearTowerMs : kUsualTowerMs));
  if (world.bug != Bug::kNoItemCount) manifest.mutable_index()->set_items(flaw == Flaw::kSmall ? 100 : 1000);
  ASSIGN_OR_RETURN(const Reservation reservation, Reservation::Make(cluster.catalog(), manifest, process));
  ASSIGN_OR_RETURN(const std::string digest, PutSample(cluster.catalog(), manifest));
  world.flaws[digest] = flaw;
  return cluster.Stage(digest, {.allow_older = true, .canary = canary});  // the last publish may try again
}

std::optional<pb::CanaryTerms> DrawTerms(World& world) {
  if (world.canary_chance == 0 || world.checker.highest_committed().id == 0 ||
      !world.scheduler.Chance(world.canary_chance))
    return std::nullopt;
  pb::CanaryTerms terms;
  terms.set_percent(5);
  terms.set_bake_seconds(static_cast<double>(3 * world.scheduler.Below(4)));
  if (world.scheduler.Chance(0.5)) terms.set_judge(kJudges.at(world.scheduler.Below(kJudges.size())));
  return terms;
}

void StartRollbackTo(World& world, uint64_t to, MemoryStore* copy) {
  Start(
      world, "rollback",
      [&world, to](Operator& cluster, Process&) -> absl::Status {
        ASSIGN_OR_RETURN(const pb::Claim claim, cluster.StageRollback(to));
        return Follow(world, cluster, claim);
      },
      copy);
}

pb::Record RecordOf(const World& world) {
  return world.record() ? *ParseRecord(*world.record()) : pb::Record();
}

}  // namespace

void StartPublish(World& world, uint32_t shards, MemoryStore* copy) {
  const uint64_t tower = world.scheduler.Below(kModels);
  const pb::Manifest manifest = SampleManifest(tower, world.scheduler.Below(kModels), shards);
  Flaw flaw =
      world.scheduler.Chance(world.flaw_chance) ? Flaw(1 + world.scheduler.Below(kFlaws)) : Flaw::kNone;
  const std::optional<pb::CanaryTerms> canary = DrawTerms(world);
  if (canary && world.scheduler.Chance(0.2)) flaw = Flaw::kRare;
  Start(
      world, "publish",
      [&world, manifest, flaw, canary](Operator& cluster, Process& process) -> absl::Status {
        // As a scheduler would. Otherwise over a quarter of them end at their first lost call.
        absl::StatusOr<pb::Claim> claim = Stage(world, cluster, process, manifest, flaw, canary);
        for (int retry = 0; retry < world.retries && absl::IsUnavailable(claim.status()) && !world.calm;
             ++retry)
          claim = Stage(world, cluster, process, manifest, flaw, canary);
        return claim.ok() ? Follow(world, cluster, *claim) : claim.status();
      },
      copy);
}

void StartRollback(World& world, MemoryStore* copy) {
  StartRollbackTo(world, 1 + world.scheduler.Below(world.checker.highest_committed().id + 1), copy);
}

void StartRetreat(World& world) {
  if (const pb::Record record = RecordOf(world); record.has_canary())
    StartRollbackTo(world, record.floor().id(), nullptr);
}

void StartPromote(World& world) {
  const uint64_t id = RecordOf(world).canary().generation().id();
  if (id == 0) return;
  Start(world, "promote", [&world, id](Operator& cluster, Process&) -> absl::Status {
    ASSIGN_OR_RETURN(const pb::Claim claim, cluster.Promote(id));
    return Follow(world, cluster, claim);
  });
}

void StartAbort(World& world) {
  Start(world, "abort", [&world](Operator& cluster, Process&) -> absl::Status {
    ASSIGN_OR_RETURN(const pb::Claim claim, cluster.Abort());
    world.checker.ToldDead(claim);
    return absl::OkStatus();
  });
}

void StartAccept(World& world) {
  Start(world, "accept", [](Operator& cluster, Process&) { return cluster.Accept({}).status(); });
}

void StartTakedown(World& world, MemoryStore* copy, std::optional<Duration> killed_after) {
  const auto command = [&world, killed_after](Operator& cluster, Process& process) -> absl::Status {
    if (killed_after) world.scheduler.After(*killed_after, [&process] { process.Kill(); });
    const auto item = static_cast<int64_t>(process.Random());
    world.takedown_rules.Began(process);
    const absl::StatusOr<TakedownOutcome> outcome = cluster.ChangeTakedowns({.added = {item}});
    const absl::Status& status = outcome.status();
    world.takedown_rules.Ended(process,
                               !status.ok() && !absl::IsUnknown(status) && !absl::IsDeadlineExceeded(status));
    RETURN_IF_ERROR(status);
    RETURN_IF_ERROR(cluster.AwaitTakedowns(*outcome));
    world.checker.ToldTakenDown(item, outcome->version);
    return absl::OkStatus();
  };
  Start(world, "takedown", command, copy);
}

void StartRecover(World& world) {
  Start(world, "recover", [](Operator& cluster, Process&) { return cluster.Recover().status(); });
}

void StartLastPublish(World& world, uint32_t shards, const std::function<void(uint64_t)>& done) {
  Start(world, "last-publish", [&world, shards, done](Operator& cluster, Process& process) -> absl::Status {
    RETURN_IF_ERROR(cluster.Recover().status());
    // An earlier command that was held up may still supersede it.
    for (;;) {
      const absl::StatusOr<pb::Claim> claim =
          Stage(world, cluster, process, SampleManifest(kModels, kModels, shards));
      const absl::Status status = claim.ok() ? Follow(world, cluster, *claim) : claim.status();
      // No publish supersedes a rollback, and one that is held would stay.
      if (absl::StrContains(status.message(), "a rollback, is under way")) {
        cluster.Abort().IgnoreError();
        continue;
      }
      if (absl::StrContains(status.message(), "is a canary")) {
        if (const uint64_t id = RecordOf(world).canary().generation().id(); id != 0)
          cluster.Retreat(id, "the storm is over").IgnoreError();
        cluster.Abort().IgnoreError();  // a rollback that has taken the retreat's place, and is held
        process.Sleep(std::chrono::seconds(3));
        continue;
      }
      if (absl::IsAborted(status) || absl::IsUnknown(status)) continue;
      RETURN_IF_ERROR(status);
      ASSIGN_OR_RETURN(const std::vector<int64_t> items, cluster.ListTakedowns());
      world.checker.ReadTakedowns(UINT64_MAX, items);
      done(claim->generation().id());
      return absl::OkStatus();
    }
  });
}

}  // namespace genpin::simulation
