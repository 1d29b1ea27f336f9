// Only a recorded release, six hours old, deletes a file. No lost record and no date can, and only `forget`
// shortens the wait. Each seed draws commands, losses and restarts, some of them in the midst of another's
// write.
#include <gmock/gmock.h>

#include <map>
#include <random>
#include <set>

#include "roles/controller/upkeep/test_sweeping.h"
#include "rollout/operator/reservation.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;

class Releases : public SweepingCluster, public testing::WithParamInterface<unsigned> {
 protected:
  Releases() {
    store->before_delete = [this](std::string_view key) { JudgeDeletion(std::string(key)); };
    store->before_create = [this](std::string_view key) {
      Observe();
      if (!key.starts_with(kInventory) || !Chance(15) || std::exchange(interrupting_, true)) return;
      Interrupt();
      interrupting_ = false;
    };
  }

  bool Chance(unsigned percent) { return random_() % 100 < percent; }
  // Likely a recent one.
  uint64_t AnyId() {
    const uint64_t highest = HighestId(Record());
    return highest - std::min<uint64_t>(highest - 1, random_() % 8);
  }

  // Towers are few, so that generations and stray uploads share files.
  pb::Manifest Upload() {
    pb::Manifest manifest = Model(++models_);
    *manifest.mutable_tower_files() = Model(1000 + (random_() % 4)).tower_files();
    for (const std::string& key : KeysOf(manifest, *PutSample(catalog, manifest)))
      uploaded_.try_emplace(key, time);
    return manifest;
  }
  void Staged(const absl::StatusOr<pb::Claim>& claim, const pb::Manifest& manifest) {
    if (claim.ok())
      generations_[claim->generation().id()].keys = KeysOf(manifest, claim->generation().manifest());
  }

  void PublishOrAbort() {
    const pb::Manifest manifest = Upload();
    std::optional reservation = *Reservation::Make(catalog, manifest, *this);
    const absl::StatusOr<pb::Claim> claim = Stage(cluster, manifest);
    Staged(claim, manifest);
    reservation.reset();
    (Chance(15) ? cluster.Abort().status() : Follow(cluster, claim)).IgnoreError();
  }
  void RollBackToAny() {
    const absl::StatusOr<pb::Claim> claim = cluster.StageRollback(AnyId());
    if (!claim.ok()) return;
    const absl::StatusOr<pb::Manifest> manifest = catalog.ReadManifest(claim->generation().manifest());
    ASSERT_EQ(manifest.status(), absl::OkStatus());
    EXPECT_EQ(catalog.CheckFilesStored(*manifest), absl::OkStatus());
    Staged(claim, *manifest);
    Follow(cluster, claim).IgnoreError();
  }
  void KeepOrUndo() {
    const uint64_t id = AnyId();
    const bool undo = kept_.erase(id) > 0;
    if ((undo ? cluster.StopKeeping(id) : cluster.Keep(id)).ok() && !undo) kept_.insert(id);
  }
  void ForgetAny() {
    const uint64_t id = AnyId();
    if (generations_.contains(id))
      forgotten_.insert(generations_[id].keys.begin(), generations_[id].keys.end());
    cluster.Forget(id).IgnoreError();
  }

  // Even seeds lose of the inventory, and odd ones of what it could be rebuilt from.
  bool LosesInventory() const { return GetParam() % 2 == 0; }
  void Lose() {
    const std::vector<const char*> folders =
        LosesInventory() ? std::vector{kInventory, kInventorySpares}
                         : std::vector{StoreLayout::kClaims, StoreLayout::kVerdicts, "default/floors/"};
    const size_t count = Chance(80) ? 1 + (random_() % 3) : SIZE_MAX;
    const bool damage = LosesInventory() && Chance(50);
    for (const char* folder : folders) {
      std::vector<StoredObject> objects = *store->List(folder);
      if (!LosesInventory() && !objects.empty()) objects.pop_back();  // The fence and the next id need those.
      if (Chance(25)) continue;
      for (const StoredObject& object :
           objects | std::views::reverse | std::views::take(std::min(count, objects.size())))
        (damage ? store->Replace(object.key, "damaged") : store->Delete(object.key)).IgnoreError();
    }
  }
  void Misdate() {
    for (const auto objects = *store->List(""); const StoredObject& object : objects) {
      const absl::Time now = std::exchange(time, time + absl::Hours(static_cast<int>(random_() % 96) - 48));
      store->Replace(object.key, *store->Get(object.key)).IgnoreError();
      time = now;
    }
  }
  // Another process comes between a writer's reading of the inventory and its write.
  void Interrupt() {
    if (Chance(50)) return Step(former_leader_);
    SweepDuty new_leader(context);
    Step(new_leader);
  }

  void Act() {
    const unsigned draw = random_() % 100;
    if (draw < 35) return PublishOrAbort();
    if (draw < 47) return RollBackToAny();
    if (draw < 55) return KeepOrUndo();
    if (draw < 59) return ForgetAny();
    if (draw < 64) return static_cast<void>(Upload());
    if (draw < 72) return Lose();
    if (draw < 76) return Misdate();
    if (draw < 82) return RestartSweeper();
    Idle(std::chrono::minutes(random_() % 240));
  }

  // Notes since when the store has said that each generation is released.
  void Observe() {
    const pb::Inventory inventory = *ReadInventory(*store);
    for (auto& [id, generation] : generations_) {
      const pb::InventoryEntry* const entry = FindEntry(inventory, id);
      if (entry == nullptr) continue;
      if (IsReleased(*entry)) generation.released = std::min(generation.released, time);
      EXPECT_TRUE(IsReleased(*entry) || generation.released > time || LosesInventory())
          << id << " has come back";
      EXPECT_FALSE(IsReleased(*entry) && (kept_.contains(id) || id == Record().floor().id())) << id;
      if (entry->state() == pb::InventoryEntry::SERVED && inventory.complete())
        generation.released = absl::InfiniteFuture();
    }
  }
  void JudgeDeletion(const std::string& key) {
    if (!uploaded_.contains(key)) return;
    Observe();
    const absl::Time latest = forgotten_.contains(key) ? time : time - absl::Hours(6);
    EXPECT_LE(uploaded_[key], latest) << key;
    for (const auto& [id, generation] : generations_)
      EXPECT_TRUE(!generation.keys.contains(key) || generation.released <= latest) << key << " of " << id;
    uploaded_.erase(key);
    ++deletions;
  }

  // Of the generations that are not released.
  std::set<std::string> Needed() {
    Observe();
    std::set<std::string> keys;
    for (const auto& [id, generation] : generations_) {
      if (generation.released > time) keys.insert(generation.keys.begin(), generation.keys.end());
    }
    return keys;
  }

  size_t deletions = 0;

 private:
  struct Generation {
    std::set<std::string> keys;
    absl::Time released = absl::InfiniteFuture();
  };

  std::mt19937 random_{GetParam()};
  uint64_t models_ = 0;
  std::map<uint64_t, Generation> generations_;
  std::map<std::string, absl::Time> uploaded_;
  std::set<uint64_t> kept_;
  std::set<std::string> forgotten_;
  SweepDuty former_leader_{context};
  bool interrupting_ = false;
};

TEST_P(Releases, AloneDeleteAndOnlyAfterSixHours) {
  PublishOrAbort();
  for (int action = 0; action < 60 && !HasFailure(); ++action) Act();
  Idle(13h);
  std::set<std::string> stored;
  for (const char* folder : {StoreLayout::kFiles, StoreLayout::kManifests}) {
    for (const auto objects = *store->List(folder); const StoredObject& object : objects)
      stored.insert(object.key);
  }
  EXPECT_EQ(stored, Needed());
  EXPECT_GT(deletions, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Releases, testing::Range(0U, 24U));

}  // namespace
}  // namespace genpin
