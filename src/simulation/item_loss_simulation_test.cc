// Days in the life of an item log: its real writer, readers, packer, trimmer, hold and repair, with lost and
// damaged objects, bad replies, paused callers, and restores from copies that were taken in any order.
// Readers must get what was confirmed, less what a repair has printed, and a repair must print only what is
// gone. One thing happens at a time here; item_log_simulation_test.cc has the races.
#include <gtest/gtest.h>

#include <map>
#include <set>

#include "absl/log/check.h"
#include "base/sha256.h"
#include "rollout/items/change_compactor.h"
#include "rollout/items/hole_finder.h"
#include "rollout/items/item_client.h"
#include "rollout/items/item_gap.h"
#include "rollout/items/item_packer.h"
#include "rollout/items/item_repair.h"
#include "rollout/items/item_trimmer.h"
#include "rollout/items/item_writer.h"
#include "rollout/items/log_end.h"
#include "rollout/items/test_items.h"
#include "simulation/services.h"
#include "simulation/test_seeds.h"

namespace genpin::simulation {
namespace {

using namespace std::chrono_literals;
using enum KeptGeneration::Role;
using Ids = std::set<int64_t>;

constexpr int kEvents = 150;
constexpr int64_t kSetItems = 5;

struct LossOutcome {
  uint64_t seed = 0;
  std::string violation;
  std::map<std::string, int> seen;  // how often each thing has happened
};

class LossRun final : public Environment {
 public:
  template <bool kCompacts, bool kRepairsFirst = false>
  static LossOutcome Simulate(uint64_t seed, ServiceBug bug, std::string* trace) {
    LossRun run(seed, bug, trace);
    if (kCompacts) run.StartCompactor();
    run.repairs_first_ = kRepairsFirst;
    bool ended = false;
    run.dice_.Spawn(run.process_, [&] {
      run.Live();
      ended = true;
    });
    run.dice_.Run(Instant::max(), [&] { return ended; });
    run.dice_.Shutdown();
    return run.outcome_;
  }

  Instant Now() override { return now_; }
  uint64_t Random() override { return dice_.Random(); }
  // The leader takes a step whenever a client sleeps.
  void Sleep(Duration duration) override {
    now_ += duration;
    writer_->Step({}, [](const pb::ItemChange&) { return absl::OkStatus(); }).IgnoreError();
    const pb::ItemLogHead head = ItemLog::ReadHint(*etcd_).value();
    for (const pb::ItemStream& stream : head.entry().streams()) {
      const SegmentName last = LastSegmentOf(stream);
      committed_.insert(last.end());
      chains_[stream.training_run()][last.position] = last;
    }
  }

 private:
  // The run "" sets the item `number % kSetItems` to `number`. Any other adds the item `number`.
  struct Write {
    std::string run;
    int64_t number = 0;
    uint64_t position = 0;
  };
  struct Export {
    KeptGeneration generation;
    Ids ids;
    std::string manifest;
  };

  LossRun(uint64_t seed, ServiceBug bug, std::string* trace) : world_(seed, bug, trace), outcome_{seed} {}

  void Live() {
    // Each seed leaves out some kinds of fault, so that the others can pile up.
    std::vector events = {&LossRun::Upload, &LossRun::Upload, &LossRun::Pack, &LossRun::Check};
    for (const auto event :
         {&LossRun::PassHours, &LossRun::BeginExport, &LossRun::Publish, &LossRun::PauseOrWake,
          &LossRun::KillLeader, &LossRun::LoseSegments, &LossRun::LoseEntries, &LossRun::SpoilReplies,
          &LossRun::PutBack, &LossRun::WipeEtcd, &LossRun::CopySome, &LossRun::LeadFromCopy,
          &LossRun::Repair}) {
      if (dice_.Chance(0.7)) events.push_back(event);
    }
    Elect();
    BeginExport();
    CutOver(exports_.back());
    for (int count = 0; count < kEvents && outcome_.violation.empty(); ++count) (this->*Pick(events))();
    Check();
  }

  template <typename Range>
  const Range::value_type& Pick(const Range& range) {
    return *std::next(range.begin(), static_cast<ptrdiff_t>(dice_.Below(range.size())));
  }
  void Note(const std::string& what, std::string_view detail = "") {
    ++outcome_.seen[what];
    dice_.Trace("%s %s", what, detail);
  }
  void Require(bool holds, std::string_view otherwise) {
    if (!holds && outcome_.violation.empty()) outcome_.violation = otherwise;
  }
  const KeptGeneration& serving() const { return served_.back().generation; }
  std::vector<KeptGeneration> Kept() const {
    std::vector kept = {serving(), served_[served_.size() - std::min<size_t>(2, served_.size())].generation};
    kept[0].role = kServing;
    kept[1].role = kRollbackTarget;
    return kept;
  }

  // Writing.

  void Elect() { writer_ = std::make_unique<ItemWriter>(*etcd_, log_.catalog(), *this); }

  bool Send(const pb::ItemChange& change, int64_t number, Store& store) {
    sent_.insert(number);
    const auto position = ItemClient(*etcd_, StoreLayout(store), *this).Append(change, now_ + 2s);
    if (!position.ok()) return false;
    dice_.Trace("%d is confirmed for \"%s\" at %d", number, change.training_run(), *position);
    confirmed_.push_back({change.training_run(), number, *position});
    if (number == numbers_) due_.insert(number);  // and not a copy that fills a gap
    return true;
  }

  void Confirm(const std::string& run, int64_t number) {
    if (Send(NumberedChange(run, number, kSetItems), number, store_)) return;
    Repair();
    Require(Send(NumberedChange(run, number, kSetItems), number, store_), "a repaired log takes no change");
  }

  void Upload() {
    for (uint64_t count = dice_.Below(20); count > 0; --count)
      Confirm(dice_.Chance(0.3) ? "" : serving().index.training_run(), ++numbers_);
  }

  // The caller gives up on a service that is paused, and goes on through another.
  void PauseOrWake() {
    if (paused_) {
      const auto position = ItemClient(*etcd_, log_.catalog(), *this).Append(*paused_, now_ + 2s);
      Note(position.ok() ? "a late change is taken" : "a late change is refused");
      paused_.reset();
    } else {
      paused_ = NumberedChange("", ++numbers_, kSetItems);
      paused_->add_seen(ItemLog::ReadHint(*etcd_)->position());
      sent_.insert(numbers_);
    }
  }

  // Between a segment and its entry.
  void KillLeader() {
    store_.refused = ItemLog::kEntries;
    ++numbers_;
    Send(NumberedChange(serving().index.training_run(), numbers_, kSetItems), numbers_, store_);
    store_.refused.reset();
    Elect();
  }

  void EmptyEtcd() {
    if (repairs_first_ && !StoreReachesEtcd()) {
      Note("a repair comes before the wipe");
      Repair();
    }
    Etcd::Transaction wipe;
    for (const auto& [key, value] : world_.Execute({.reads = {"/"}}).values) wipe.writes.push_back({key});
    Note("etcd is wiped");
    world_.Execute(wipe);
  }

  bool StoreReachesEtcd() { return CheckStoreReaches(log_, ItemLog::ReadHint(*etcd_).value()).ok(); }

  void WipeEtcd() {
    const bool reached = StoreReachesEtcd();
    EmptyEtcd();
    if (reached || repairs_first_) return;
    Note("the newest entries are lost with etcd");
    StartFromTheStore();
  }

  // Upkeep and rollouts.

  void StartCompactor() {
    compactor_.emplace(log_, 6h, CompactionLimits{.pack_bytes = 150, .values_in_memory = 3});
  }

  void Pack() {
    const pb::ItemLogHead head = ItemLog::ReadHint(*etcd_).value();
    if (compactor_) {
      const size_t before = log_.ListStored("")->size();
      compactor_->Look(head, now_);
      compactor_->Compact(head).IgnoreError();
      if (log_.ListStored("")->size() > before) Note("changes are compacted");
      if (dice_.Chance(0.8)) return;
    }
    for (const pb::ItemStream& stream : head.entry().streams()) PackStream(log_, stream).IgnoreError();
  }

  void PassHours() {
    now_ += dice_.UpTo(10h);
    copied_.clear();
    Note("hours pass", trimmer_->Sweep([&] { return Kept(); }).message());
  }

  void BeginExport() {
    const absl::StatusOr<pb::ItemLogHead> head = log_.ReadHead(*etcd_);
    if (!head.ok()) return;
    Export next{{.id = static_cast<uint64_t>(++numbers_), .role = kStaged}, sent_};
    pb::IndexDescription& index = next.generation.index = StoreCatalog(store_, next.ids);
    const bool refresh = !served_.empty() && dice_.Chance(0.5);
    index.set_training_run(refresh ? serving().index.training_run() : absl::StrCat("run", numbers_));
    index.set_position(head->position());
    exports_.push_back(next);
  }

  void Publish() {
    if (exports_.empty()) return;
    const Export next = exports_[exports_.size() - 1 - dice_.Below(std::min<size_t>(3, exports_.size()))];
    const absl::StatusOr<pb::ItemLogHead> head = log_.ReadHead(*etcd_);
    ItemGap gap(log_, Kept().front(), next.generation);
    absl::Status admitted = head.ok() ? CheckPosition(*head, next.generation.index, Kept()) : head.status();
    if (admitted.ok()) admitted = gap.Update(*head);
    if (admitted.ok()) admitted = gap.Missing(IdSet()).status();
    if (!admitted.ok()) return Note("a publish is refused or held", admitted.message());
    for (const std::vector<int64_t> missing = *gap.Missing(IdSet()); const int64_t id : missing) {
      Note("a gap is filled");
      Confirm(next.generation.index.training_run(), id);
    }
    if (gap.Update(log_.ReadHead(*etcd_).value()).ok() && gap.empty()) CutOver(next);
  }

  void CutOver(const Export& next) {
    const pb::IndexDescription& index = next.generation.index;
    Note("a cutover", absl::StrCat("to ", index.training_run(), " from position ", index.position()));
    served_.emplace_back(next).manifest = StoreManifest(log_.catalog(), index);
  }

  // Faults of the store.

  void Lose(const StoredObject& object) {
    Note("an object is lost", object.key);
    backups_.emplace(object.key, store_.Stored(object.key).value());
    CHECK_OK(store_.Delete(object.key));
    if (dice_.Chance(0.5)) CHECK_OK(store_.Create(object.key, "damaged"));
  }

  void LoseSegments() {
    const std::vector<StoredObject> objects = store_.List(ItemLog::kSegments).value();
    if (objects.empty() || dice_.Chance(0.5)) return;
    size_t next = dice_.Below(objects.size());
    do Lose(objects[next++]);
    while (next < objects.size() && dice_.Chance(0.7));
  }

  void LoseEntries() {
    const std::vector<StoredObject> objects = store_.List(ItemLog::kEntries).value();
    if (objects.empty() || dice_.Chance(0.7)) return;
    if (StoreLayout::NumberOf(objects.back().key) != ItemLog::ReadHint(*etcd_)->position()) return;
    lacks_entries_ = true;
    const double share = dice_.Share() * dice_.Share();
    for (const StoredObject& object : objects) {
      if (dice_.Chance(&object == &objects.back() ? 0.7 : share)) Lose(object);
    }
  }

  void SpoilReplies() {
    for (const auto objects = store_.List(ItemLog::kSegments); const StoredObject& object : *objects) {
      if (dice_.Chance(0.2)) store_.SpoilReplies(object.key, 1);
    }
  }

  void PutBack() {
    if (backups_.empty()) return;
    const auto [key, content] = Pick(backups_);
    backups_.erase(key);
    if (!key.starts_with(ItemLog::kSegments)) return;
    Note("an object is put back", key);
    CHECK_OK(store_.Delete(key));
    CHECK_OK(store_.Create(key, content));
  }

  // Backups.

  static void Mirror(UnsoundStore& from, Store& to, std::string_view prefix) {
    for (const auto old = to.List(prefix); const StoredObject& object : *old) CHECK_OK(to.Delete(object.key));
    for (const auto objects = from.List(prefix); const StoredObject& object : *objects)
      CHECK_OK(to.Create(object.key, from.Stored(object.key).value()));
  }

  void CopySome() {
    const std::set<std::string> parts = {ItemLog::kEntries, ItemLog::kSegments, StoreLayout::kManifests};
    Mirror(store_, copy_, *copied_.insert(Pick(parts)).first);
    if (copied_ == parts) return Restore();
    if (dice_.Chance(0.7)) return;
    Upload();
    if (compactor_) Pack();
    BeginExport();
    Publish();
  }

  void LeadFromCopy() {
    const uint64_t position = ItemLog::ReadHint(*etcd_)->position();
    if (ItemLog(StoreLayout(copy_)).FindEnd().value() >= position) return;
    Note("a controller leads from a copy");
    writer_ = std::make_unique<ItemWriter>(*etcd_, StoreLayout(copy_), *this);
    ++numbers_;
    Require(!Send(NumberedChange("", numbers_, kSetItems), numbers_, copy_),
            "a change is confirmed into a copy");
    Elect();
  }

  void Restore() {
    EmptyEtcd();
    for (const std::string& part : std::exchange(copied_, {})) Mirror(copy_, store_, part);
    StartFromTheStore();
  }

  // The last position that must survive. After the entries' `end`, each segment must be there, and be
  // followed or have no twin.
  uint64_t LastOwed(const std::string& run, uint64_t end) {
    const std::vector<SegmentName> stored = log_.ListStored(run).value();
    const auto count_followers = [&](const Joint& joint, uint64_t from) {
      return std::ranges::count_if(stored, [&](const SegmentName& name) {
        return !name.is_pack() && name.start() == joint && name.position >= from;
      });
    };
    for (const auto& [position, name] : chains_[run]) {
      if (position <= end) continue;
      const auto content = store_.Stored(ItemLog::SegmentPrefix(run) + name.ToString());
      // A damaged one still links the chain, unless it is needed to name its run.
      const bool links = content.ok() && (name.previous_position > 0 || Sha256Of(*content) == name.digest);
      if (!links || (count_followers(name.start(), position) > 1 && count_followers(name.end(), 0) == 0))
        break;
      end = position;
      Note("a segment outlasts its entry");
    }
    return end;
  }

  // What `recover` tells the operator to repeat is due no longer.
  void StartFromTheStore() {
    const uint64_t end = log_.FindEnd().value();
    while (!log_.catalog().ReadManifest(served_.back().manifest).ok()) served_.pop_back();
    Note(serving().index.position() > end ? "a restored log is behind" : "a restore",
         absl::StrCat("at ", end));
    std::map<std::string, uint64_t> owed;
    for (auto& [run, chain] : chains_) {
      owed[run] = LastOwed(run, end);
      for (auto lost = chain.upper_bound(owed[run]); lost != chain.end(); lost = chain.erase(lost))
        committed_.erase(lost->second.end());
    }
    const auto is_lost = [&](const Write& write) { return write.position > owed[write.run]; };
    Ids kept = served_.back().ids;
    for (const Write& write : confirmed_) {
      const bool applies = write.run.empty() || (write.run == serving().index.training_run() &&
                                                 write.position > serving().index.position());
      if (applies && !is_lost(write)) kept.insert(write.number);
      if (is_lost(write)) sent_.erase(write.number);
    }
    std::erase_if(confirmed_, is_lost);
    for (const Write& write : confirmed_) sent_.insert(write.number);
    std::erase_if(due_, [&](int64_t number) { return !kept.contains(number); });
    exports_.clear();
    backups_.clear();
    paused_.reset();
    copied_.clear();
    trimmer_ = std::make_unique<ItemTrimmer>(*etcd_, log_.catalog(), *this, 6h);
    if (compactor_) StartCompactor();
    Elect();
    if (!log_.ReadHead(*etcd_).ok()) Repair();
    if (repairs_first_ && log_.FindLastSegment().value() <= end)
      return;  // The next event meets the leader at its start.
    for (int step = 0; step < 5; ++step) Sleep({});
  }

  // The operator.

  // It does what an error asks, which may be to take away what is not this cluster's.
  template <typename Attempt>
  std::invoke_result_t<Attempt> Insist(Attempt attempt) {
    if (auto outcome = attempt(); !absl::IsDataLoss(outcome.status())) return outcome;
    Note("a repair asks which chain is right");
    for (const auto streams = log_.ListAllStored(); const auto& [prefix, names] : *streams) {
      for (const SegmentName& name : names) {
        if (!committed_.contains(name.end())) CHECK_OK(store_.Delete(prefix + name.ToString()));
      }
    }
    return attempt();
  }

  absl::Status TryToRepair() {
    ASSIGN_OR_RETURN(const MendedEnd end,
                     Insist([&] { return MendEnd(log_, ItemLog::ReadHint(*etcd_).value()); }));
    ASSIGN_OR_RETURN(const pb::ItemLogHead head, log_.ReadHead(*etcd_));
    for (const auto& [run, number, position] : confirmed_) {
      const bool printed = end.rebuilt_after < position && position <= end.rebuilt_through;
      if (printed && !HasIntact(run, position - 1, position)) due_.erase(number);
    }
    for (const pb::ItemStream& stream : head.entry().streams()) {
      ASSIGN_OR_RETURN(const StreamRepair repair,
                       Insist([&] { return RepairStream(*etcd_, log_, *this, stream, OnLoss::kGiveUp); }));
      for (const pb::ItemHole& hole : repair.given_up) GiveUp(stream.training_run(), hole);
      for (const uint64_t position : repair.doubted) {
        if (!HasIntact(stream.training_run(), position - 1, position))
          GiveUp(stream.training_run(), HoleBetween({position - 1}, position));
      }
    }
    return absl::OkStatus();
  }

  void Repair() {
    const absl::Status status = TryToRepair();
    Require(status.ok(), absl::StrCat("the repair fails: ", status.message()));
  }

  // Whether a committed object ends in that range.
  bool HasIntact(const std::string& run, uint64_t after, uint64_t through) const {
    return std::ranges::any_of(log_.ListStored(run).value(), [&](const SegmentName& name) {
      return after < name.position && name.position <= through && committed_.contains(name.end()) &&
             log_.VerifySegment(run, name).ok();
    });
  }

  void GiveUp(const std::string& run, const pb::ItemHole& hole) {
    Note("a repair gives up", absl::StrCat(hole.after() + 1, " to ", hole.through(), " of ", run));
    Require(!HasIntact(run, hole.after(), hole.through()), "the repair gives up what is intact");
    for (const Write& write : confirmed_) {
      if (write.run == run && hole.after() < write.position && write.position <= hole.through())
        due_.erase(write.number);
    }
  }

  // A replica with an empty disk.

  absl::StatusOr<std::vector<int64_t>> ReadNumbers(const std::string& run, uint64_t after) {
    ASSIGN_OR_RETURN(const pb::ItemLogHead head, log_.ReadHead(*etcd_));
    return NumbersIn(log_, StreamOf(head, run), after);
  }

  absl::Status TryToCheck() {
    const pb::IndexDescription& index = serving().index;
    ASSIGN_OR_RETURN(const std::vector<int64_t> added, ReadNumbers(index.training_run(), index.position()));
    ASSIGN_OR_RETURN(const std::vector<int64_t> set, ReadNumbers("", 0));
    Ids served = served_.back().ids;
    for (const int64_t id : added) {
      Require(lacks_entries_ || sent_.contains(id), absl::StrCat("the lost cluster's ", id, " is served"));
      served.insert(id);
    }
    std::map<int64_t, int64_t> values;
    for (const int64_t value : set) values[value % kSetItems] = value;
    std::map<int64_t, int64_t> last;
    for (const Write& write : confirmed_) {
      if (write.run.empty()) last[write.number % kSetItems] = write.number;
    }
    for (const auto& [run, number, position] : confirmed_) {
      // If a repair gives up an item's last value, one that it has replaced need not come back.
      if (compactor_ && run.empty() && number != last[number % kSetItems]) continue;
      const bool holds = run.empty() ? values[number % kSetItems] >= number : served.contains(number);
      Require(holds || !due_.contains(number),
              absl::StrCat(run.empty() ? "change " : "addition ", number, " is lost"));
    }
    return absl::OkStatus();
  }

  void Check() {
    if (TryToCheck().ok()) return;
    Repair();
    const absl::Status status = TryToCheck();
    Require(status.ok(), absl::StrCat("a repaired log cannot be read: ", status.message()));
  }

  Services world_;
  Scheduler& dice_ = world_.scheduler;
  const std::shared_ptr<Process> process_ = std::make_shared<Process>(dice_, "everyone", 1);
  const std::unique_ptr<Etcd> etcd_ = world_.ConnectEtcd(*process_);
  UnsoundStore store_;
  UnsoundStore copy_;
  const ItemLog log_{StoreLayout(store_)};
  std::unique_ptr<ItemWriter> writer_;
  std::unique_ptr<ItemTrimmer> trimmer_ = std::make_unique<ItemTrimmer>(*etcd_, log_.catalog(), *this, 6h);
  std::optional<ChangeCompactor> compactor_;
  Instant now_;

  std::vector<Export> exports_;
  std::vector<Export> served_;
  std::optional<pb::ItemChange> paused_;
  std::set<std::string> copied_;                // the prefixes that the backup has
  std::map<std::string, std::string> backups_;  // of single objects

  int64_t numbers_ = 0;
  Ids sent_;  // to this cluster, and not only to a lost one
  std::vector<Write> confirmed_;
  Ids due_;
  std::set<Joint> committed_;
  std::map<std::string, std::map<uint64_t, SegmentName>> chains_;  // the same by run and position
  bool lacks_entries_ = false;  // and so may not know which segments were committed
  bool repairs_first_ = false;  // the operator does what `status` says before etcd is lost
  LossOutcome outcome_;
};

TEST(ItemLossSimulationTest, ReadersGetWhatWasConfirmedLessWhatARepairHasPrinted) {
  std::map<std::string, int> seen;
  for (const LossOutcome& outcome :
       Play(LossRun::Simulate<false>, 1, Setting("GENPIN_ITEM_SEEDS").value_or(100), ServiceBug::kNone)) {
    EXPECT_EQ(outcome.violation, "") << "GENPIN_SEED=" << outcome.seed;
    for (const auto& [what, count] : outcome.seen) seen[what] += count;
  }
  for (const char* what : {"a repair gives up", "a restored log is behind", "a gap is filled",
                           "a late change is refused", "a controller leads from a copy",
                           "a segment outlasts its entry", "the newest entries are lost with etcd"})
    EXPECT_GT(seen[what], 0) << what;
}

TEST(ItemLossSimulationTest, ARepairedLogOutlastsTheLossOfEtcd) {
  std::map<std::string, int> seen;
  for (const LossOutcome& outcome : Play(LossRun::Simulate<false, true>, 1,
                                         Setting("GENPIN_ITEM_SEEDS").value_or(40), ServiceBug::kNone)) {
    EXPECT_EQ(outcome.violation, "") << "GENPIN_SEED=" << outcome.seed;
    for (const auto& [what, count] : outcome.seen) seen[what] += count;
  }
  for (const char* what : {"a repair comes before the wipe", "a restore"}) EXPECT_GT(seen[what], 0) << what;
}

TEST(ItemLossSimulationTest, CompactionLosesNoLastValueEvenInARestoredCopy) {
  std::map<std::string, int> seen;
  for (const LossOutcome& outcome :
       Play(LossRun::Simulate<true>, 1, Setting("GENPIN_ITEM_SEEDS").value_or(100), ServiceBug::kNone)) {
    EXPECT_EQ(outcome.violation, "") << "GENPIN_SEED=" << outcome.seed;
    if (!outcome.seen.contains("changes are compacted")) continue;
    for (const auto& [what, count] : outcome.seen) seen[what] += count;
  }
  for (const char* what : {"a restore", "a repair gives up"}) EXPECT_GT(seen[what], 0) << what;
}

}  // namespace
}  // namespace genpin::simulation
