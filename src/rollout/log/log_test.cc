#include "rollout/log/log.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <set>

#include "testing/memory_etcd.h"
#include "testing/memory_store.h"

namespace genpin {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// Its replies to creations can be lost.
class LossyStore final : public MemoryStore {
 public:
  LossyStore() : MemoryStore(absl::UnixEpoch) {}

  absl::Status Create(std::string_view key, std::string_view content) override {
    if (before_create) std::exchange(before_create, nullptr)();
    const absl::Status status = MemoryStore::Create(key, content);
    if (loses_reply) unsynced.emplace(key);
    return std::exchange(loses_reply, false) ? absl::UnavailableError("no reply") : status;
  }
  absl::Status Sync(std::string_view key) override {
    unsynced.erase(std::string(key));
    return absl::OkStatus();
  }
  absl::Status Read(std::string_view key, uint64_t offset, Sink sink) override {
    RETURN_IF_ERROR(read_errors[std::string(key)]);
    return MemoryStore::Read(key, offset, sink);
  }
  absl::StatusOr<std::vector<StoredObject>> List(std::string_view prefix) override {
    ++listings;
    return MemoryStore::List(prefix);
  }

  std::function<void()> before_create;
  bool loses_reply = false;
  std::set<std::string> unsynced;
  std::map<std::string, absl::Status> read_errors;
  int listings = 0;
};

class LogTest : public testing::Test, public Environment, public LogComposer {
 protected:
  Instant Now() override { return now; }
  void Sleep(Duration duration) override { now += duration; }
  uint64_t Random() override { return ++draws; }

  absl::Status Add(std::string change) override {
    return change == unwanted ? absl::InvalidArgumentError("unwanted") : absl::OkStatus();
  }
  bool IsFull() const override { return false; }
  bool KnowsStoreIsShared() const override { return shared; }
  absl::StatusOr<std::string> Finish(uint64_t /*version*/) override { return ""; }

  Etcd::Entry Source() { return {"committed", etcd.Run({.reads = {"committed"}})->Find("committed")}; }
  static std::string Key(uint64_t version) { return StoreLayout::NumberedKey("entries/", version); }
  LogPosition Committed() {
    const uint64_t version = std::stoull(Source().value.value_or("0"));
    return {version, place.catalog.ReadChecksum(Key(version)).value_or("")};
  }
  int64_t Snapshot() { return etcd.Run({})->revision; }

  std::string Submit(const std::string& change, bool with_copy = false) {
    std::string digest = client.Submit(change, Committed().version, change, with_copy).value();
    submitted[digest] = change;
    return digest;
  }
  absl::Status Write(LogWriter& by) {
    const Etcd::Entry source = Source();
    ASSIGN_OR_RETURN(const std::optional<LogWriter::Entry> entry, by.Append(Committed(), source, *this));
    return entry ? by.Commit(*entry, source, std::to_string(entry->position.version), notes)
                 : absl::OkStatus();
  }
  void Drain() {
    for (int i = 0; i < 20; ++i) ASSERT_EQ(Write(writer), absl::OkStatus());
  }
  std::vector<std::string> Log() {
    std::vector<std::string> changes;
    pb::LogLink link;
    for (uint64_t version = Committed().version; version > 0; version = link.base()) {
      EXPECT_EQ(place.catalog.Unseal(Key(version), link), absl::OkStatus());
      for (auto change = link.changes().rbegin(); change != link.changes().rend(); ++change) {
        if (change->refusal().empty()) changes.insert(changes.begin(), submitted[change->digest()]);
      }
    }
    return changes;
  }
  pb::LogReceipt::Fate FateOf(const std::string& digest) const {
    return client.FindReceipt(digest)->value().fate();
  }

  MemoryEtcd etcd;
  LossyStore store;
  const LogPlace place{etcd, StoreLayout(store), *this, "entries/", "changes/", "queue/"};
  const LogClient client{place};
  LogWriter writer{place};
  LogWriter deposed{place};
  std::map<std::string, std::string> submitted;
  std::string unwanted;
  std::vector<std::string> notes;
  Instant now;
  uint64_t draws = 0;
  bool shared = false;
};

TEST_F(LogTest, ABurstTakesFewEntriesInItsOrderAndNoListing) {
  std::vector<std::string> changes;
  for (int i = 0; i < 130; ++i) Submit(changes.emplace_back(std::to_string(i)));
  EXPECT_EQ(*client.ListPending({}), changes);
  etcd.before_run = [](const Etcd::Transaction& run) {
    EXPECT_LE(run.writes.size() + run.reads.size(), Etcd::kMaxOperations);
  };
  Drain();
  EXPECT_EQ(Log(), changes);
  EXPECT_EQ(Committed().version, 3);
  EXPECT_THAT(*client.ListPending(Committed()), IsEmpty());
  EXPECT_EQ(store.listings, 0);
}

TEST_F(LogTest, TheQueueHasABound) {
  for (size_t i = 0; i < LogClient::kLongestQueue; ++i)
    ASSERT_TRUE(etcd.Run({.writes = {{absl::StrCat("queue/tickets/", i), ""}}}).ok());
  EXPECT_TRUE(absl::IsResourceExhausted(client.Submit("a", 0, "").status()));
}

TEST_F(LogTest, ARefusalLeavesTheOthersOfItsEntry) {
  Submit("a");
  const std::string refused = Submit(unwanted = "b");
  const std::string last = Submit("c");
  EXPECT_FALSE(client.FindReceipt(last)->has_value());
  Drain();
  EXPECT_THAT(Log(), ElementsAre("a", "c"));
  EXPECT_EQ(client.FindReceipt(refused)->value().reason(), "unwanted");
  EXPECT_EQ(FateOf(last), pb::LogReceipt::COMMITTED);
}

TEST_F(LogTest, AnEntryWhoseReplyIsLostIsStoredOnce) {
  Submit("a");
  store.loses_reply = true;
  ASSERT_FALSE(Write(deposed).ok());
  unwanted = "a";  // too late, since the entry has decided
  Submit("b");
  Drain();
  EXPECT_THAT(Log(), ElementsAre("a", "b"));
}

TEST_F(LogTest, ADeposedWriterChangesNothing) {
  const std::string refused = Submit("a");
  store.before_create = [&] {
    unwanted = "a";
    Submit("b");
    Drain();
  };
  ASSERT_EQ(Write(deposed), absl::OkStatus());
  Drain();
  EXPECT_THAT(Log(), ElementsAre("b"));
  EXPECT_EQ(FateOf(refused), pb::LogReceipt::REFUSED);
}

TEST_F(LogTest, ATicketThatIsHeldUpNeverFollowsALaterOne) {
  for (const bool arrives_in_time : {true, false}) {
    // As if the client had died with its last write still on the way.
    Etcd::Transaction held;
    etcd.before_run = [&](const Etcd::Transaction& run) { held = run; };
    Submit(arrives_in_time ? "a" : "c");
    etcd.before_run = nullptr;
    etcd.Restore(Snapshot() - 1);

    Submit(arrives_in_time ? "b" : "d");
    if (!arrives_in_time) Drain();
    ASSERT_TRUE(etcd.Run(held).ok());
    Drain();
  }
  EXPECT_THAT(Log(), ElementsAre("a", "b", "d"));
}

TEST_F(LogTest, AClientThatIsTurnedAwayQueuesAgainUnlessItsFirstAttemptArrived) {
  for (const bool arrived : {false, true}) {
    bool interrupted = false;
    etcd.before_run = [&](const Etcd::Transaction& run) {
      if (run.expect.empty() || std::exchange(interrupted, true)) return;
      if (arrived) etcd.Run(run).IgnoreError();
      Drain();
    };
    Submit(arrived ? "b" : "a");
    etcd.before_run = nullptr;
    Drain();
  }
  EXPECT_THAT(Log(), ElementsAre("a", "b"));
}

TEST_F(LogTest, ARestoredQueueRepeatsNothing) {
  for (const bool raised_by_the_owner : {false, true}) {
    const std::string first = Submit(raised_by_the_owner ? "d" : "a");
    const int64_t snapshot = Snapshot();
    Drain();
    Submit(raised_by_the_owner ? "e" : "b");
    Drain();
    const Etcd::Entry newest = Source();
    etcd.Restore(snapshot);
    if (raised_by_the_owner) etcd.Run({.writes = {newest}}).IgnoreError();
    Drain();
    EXPECT_EQ(FateOf(first), raised_by_the_owner ? pb::LogReceipt::UNKNOWN : pb::LogReceipt::COMMITTED);
    Submit(raised_by_the_owner ? "f" : "c");
    Drain();
  }
  EXPECT_THAT(Log(), ElementsAre("a", "b", "c", "d", "e", "f"));
}

TEST_F(LogTest, AnEntryThatEtcdHasForgottenIsShownAndCommitted) {
  const std::string digest = Submit("a");
  ASSERT_TRUE(deposed.Append({}, Source(), *this)->has_value());
  etcd.Restore(0);
  EXPECT_EQ(FateOf(digest), pb::LogReceipt::UNKNOWN);
  EXPECT_THAT(*client.ListPending({}), ElementsAre(HasSubstr("version 1")));
  EXPECT_TRUE(*writer.HasUncommitted({}));
  Drain();
  EXPECT_THAT(Log(), ElementsAre("a"));
}

TEST_F(LogTest, AnEntryThatIsDamagedBeforeItsCommitIsPassedOver) {
  Submit("a");
  ASSERT_TRUE(deposed.Append({}, Source(), *this)->has_value());
  ASSERT_TRUE(store.Upload(Key(1), "damaged", "").ok());
  Drain();
  EXPECT_EQ(Committed().version, 2);
  EXPECT_THAT(Log(), ElementsAre("a"));
}

TEST_F(LogTest, AMissingChangeIsRefusedOnceTheStoreIsKnownToBeShared) {
  const std::string first = Submit("a");
  ASSERT_EQ(client.Discard(first), absl::OkStatus());
  EXPECT_TRUE(absl::IsNotFound(Write(writer)));
  Submit("b");
  Drain();
  EXPECT_EQ(FateOf(first), pb::LogReceipt::REFUSED);

  const std::string alone = Submit("c");
  ASSERT_TRUE(store.Upload("changes/" + alone, "damaged", "").ok());
  EXPECT_TRUE(absl::IsNotFound(Write(writer)));
  now += LogWriter::kPatienceWithMissing;
  Drain();
  EXPECT_EQ(FateOf(alone), pb::LogReceipt::UNKNOWN);
  EXPECT_EQ(store.List("entries/")->size(), 1);

  shared = true;
  const std::string known = Submit("d");
  ASSERT_EQ(client.Discard(known), absl::OkStatus());
  EXPECT_TRUE(absl::IsNotFound(Write(writer)));
  now += LogWriter::kPatienceWithMissing;
  Drain();
  EXPECT_EQ(FateOf(known), pb::LogReceipt::REFUSED);
  EXPECT_EQ(store.List("entries/")->size(), 2);
}

TEST_F(LogTest, AWriterOnACopyDoesNotRefuseWhatAnotherHasStored) {
  LossyStore copy = store;
  LogWriter astray({etcd, StoreLayout(copy), *this, place.entries, place.changes, place.queue});
  const std::string change = Submit("a");
  ASSERT_TRUE(writer.Append(Committed(), Source(), *this).ok());
  EXPECT_TRUE(absl::IsNotFound(Write(astray)));
  now += LogWriter::kPatienceWithMissing;
  ASSERT_EQ(Write(astray), absl::OkStatus());
  Drain();
  ASSERT_THAT(Log(), ElementsAre("a"));
  EXPECT_EQ(FateOf(change), pb::LogReceipt::UNKNOWN);
}

TEST_F(LogTest, AnEntryWhoseWriteFailedIsSyncedBeforeItsCommit) {
  const std::string change = Submit("a");
  store.loses_reply = true;
  ASSERT_FALSE(Write(deposed).ok());
  Drain();
  ASSERT_EQ(FateOf(change), pb::LogReceipt::COMMITTED);
  EXPECT_THAT(store.unsynced, IsEmpty());
}

TEST_F(LogTest, AChangeThatStaysUnreadableIsRefusedOnlyForTheSakeOfAnother) {
  for (const absl::Status& error :
       {absl::PermissionDeniedError("denied"), absl::UnavailableError("broken")}) {
    const std::string unreadable = Submit(error.ToString());
    store.read_errors[place.changes + unreadable] = error;
    for (int round = 0; round < 3; ++round, now += LogWriter::kPatienceWithMissing)
      EXPECT_EQ(Write(writer).code(), error.code());
    const std::string sound = Submit("after " + error.ToString());
    ASSERT_EQ(Write(writer), absl::OkStatus());
    EXPECT_EQ(FateOf(sound), pb::LogReceipt::COMMITTED);
    EXPECT_EQ(FateOf(unreadable), pb::LogReceipt::REFUSED);
    EXPECT_THAT(client.ReadReceipt(unreadable)->reason(), HasSubstr(error.message()));
  }
}

TEST_F(LogTest, AChangeWithACopyKeepsItsPlaceThoughTheStoreDeniesIt) {
  store.read_errors[place.changes + Submit("a", /*with_copy=*/true)] = absl::PermissionDeniedError("denied");
  Submit("b");
  Drain();
  EXPECT_THAT(Log(), ElementsAre("a", "b"));
}

TEST_F(LogTest, AChangeWithACopyWaitsForAWriterWhoseStoreIsShared) {
  ASSERT_EQ(client.Discard(Submit("a", /*with_copy=*/true)), absl::OkStatus());
  EXPECT_TRUE(absl::IsNotFound(Write(writer)));
  shared = true;
  Drain();
  EXPECT_THAT(Log(), ElementsAre("a"));
}

TEST_F(LogTest, ABriefOutageRefusesNothing) {
  store.read_errors[place.changes + Submit("a")] = absl::UnavailableError("away");
  Submit("b");
  EXPECT_FALSE(Write(writer).ok());
  store.read_errors.clear();
  Drain();
  EXPECT_THAT(Log(), ElementsAre("a", "b"));
}

TEST_F(LogTest, ACommitStaysSmallWhateverItsNotes) {
  std::string last;
  for (int i = 0; i < 63; ++i) last = Submit(std::to_string(i));
  std::string note = "gateway: ";
  while (note.size() < 2000) note += "é";
  notes.assign(16, note);
  etcd.before_run = [](const Etcd::Transaction& run) {
    size_t bytes = 0;
    for (const Etcd::Entry& write : run.writes) bytes += write.value.value_or("").size();
    EXPECT_LT(bytes, 200 << 10);
  };
  Drain();
  EXPECT_THAT(client.ReadReceipt(last)->notes(), testing::Contains(HasSubstr("gateway: é")).Times(16));
}

}  // namespace
}  // namespace genpin
