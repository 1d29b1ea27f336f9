// A log in the store that many may add to, and one writes.
//
// A client stores its change under its digest, and puts a ticket for it in a queue in etcd. The writer makes
// one entry of the changes at the head of the queue. Entries are numbered, are never overwritten, and name
// the digest of the entry that they follow. When the log's owner is ready, the writer commits the entry: one
// transaction notes the new version wherever the owner keeps it, and swaps the tickets for receipts.
//
// These hold whatever pauses, dies or loses a reply, with several writers at once, and if etcd is restored or
// wiped:
//
// 1. A change is in at most one entry, and an entry is never undone. So a client that stops waiting cannot
//    take its change back.
// 2. A change never follows one that was submitted after its own client had returned or died.
// 3. A receipt is true. A change that has neither a ticket nor a receipt may be in the log or not.
//
// journal/one-writer.md has the argument. Reading, checkpoints and trimming are the owner's, as is deleting
// the stored changes of clients that have died.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "base/environment.h"
#include "genpin/internal/log.pb.h"
#include "io/etcd/etcd.h"
#include "rollout/record/store/store_layout.h"

namespace genpin {

// Where one log lies. What it refers to must outlive every client and writer that is given it.
struct LogPlace {
  Etcd& etcd;
  StoreLayout catalog;
  Environment& environment;
  std::string entries;  // a prefix in the store
  std::string changes;  // another
  std::string queue;    // a prefix in etcd
};

// Adds changes to a log. Thread-safe, since it keeps nothing between calls.
class LogClient {
 public:
  // Submit refuses a change while so many wait.
  static constexpr size_t kLongestQueue = 1000;

  explicit LogClient(LogPlace place) : place_(std::move(place)) {}

  // Stores and queues `change`, and returns its digest. No other call may ever be given the same bytes, so
  // put something random in them. `after` is a version that the caller knows to be committed, and should be
  // the newest. After UNKNOWN the change may be queued, and after any other error it is not and never will
  // be.
  //
  // `with_copy` puts the change in its ticket too. It must be short, and this store must be the writer's.
  //
  // If a change with a `purpose` is not committed, etcd keeps a note of that under keys::kFailures. So a
  // client may stop waiting, and its failure still shows.
  absl::StatusOr<std::string> Submit(std::string_view change, uint64_t after, std::string_view summary,
                                     bool with_copy = false, std::string_view purpose = "") const;
  // Call once the fate of a change with that purpose has been told to whoever wanted it.
  absl::Status ForgetFailure(std::string_view purpose) const;
  // Whether the store has lost a change that was not discarded.
  bool IsLost(const std::string& digest) const;

  // Returns nothing while the change waits, which takes one call to etcd.
  absl::StatusOr<std::optional<pb::LogReceipt>> FindReceipt(std::string_view digest) const;
  // For a change that has left the queue. Receipts last for some minutes; if etcd has none, the fate is
  // UNKNOWN. If `also` is given, it gets its key's value at the same revision.
  absl::StatusOr<pb::LogReceipt> ReadReceipt(std::string_view digest, Etcd::Entry* also = nullptr) const;

  // Deletes the stored change. Call it once there is a receipt.
  absl::Status Discard(std::string_view digest) const;

  // Describes all that is yet to be committed, in order. `committed` must have been read before this call.
  absl::StatusOr<std::vector<std::string>> ListPending(const LogPosition& committed) const;

 private:
  const LogPlace place_;
};

// Makes the content of one entry. The log's owner implements it.
class LogComposer {
 public:
  virtual ~LogComposer() = default;

  // Called for each change, in order. An error refuses that change alone, and is told to its client.
  virtual absl::Status Add(std::string change) = 0;
  // Whether further changes should wait for the next entry.
  virtual bool IsFull() const = 0;
  // Whether the writer's store is known to be the readers', so that an entry may hold nothing but refusals.
  virtual bool KnowsStoreIsShared() const { return false; }
  // Called once, last. Returns the serialized message of entry `version`; see pb::LogLink. DATA_LOSS says
  // that these changes can never be appended, and takes them off the queue. Any other error leaves them
  // there.
  virtual absl::StatusOr<std::string> Finish(uint64_t version) = 0;
};

// Moves changes from the queue to the log. Call Append and Commit in turn. Any number of writers may run at
// once without harm, though only a single one is sure to get anywhere. Not thread-safe.
class LogWriter {
 public:
  using Tickets = std::map<std::string, pb::LogTicket>;  // by digest
  // An entry that is stored and not yet committed.
  struct Entry {
    LogPosition position;
    pb::LogLink link;
    // The rest is for Commit.
    std::string gate;
    pb::LogProgress progress;
    bool heads_queue = false;
    Tickets tickets;
  };

  explicit LogWriter(LogPlace place) : place_(std::move(place)) {}

  // Returns the entry that follows `committed`. That is the one that any writer has stored already, or else
  // a new one from `composer`. `source` is the key that says what is committed, with the value that the
  // caller read. Returns nothing if that has changed, or if there is nothing to append.
  //
  // A new entry takes the next number, and costs no listing. If an object that does not follow `committed`
  // has that number, the entry passes over all that are stored, and readers must go by its `base`.
  //
  // A change that the store lacks was stored in another, and is refused. But if the store lacks all that
  // wait, it may be the writer that has the wrong one. That is NOT_FOUND for kPatienceWithMissing first, in
  // which the caller should let another write. Then their fate is UNKNOWN, unless the composer knows better.
  //
  // A change that the store denies, or has failed to give for that long, is refused if it would hold up one
  // that can be read.
  //
  // Neither befalls a change whose ticket has a copy. It waits for a writer that is sure of its store.
  absl::StatusOr<std::optional<Entry>> Append(const LogPosition& committed, const Etcd::Entry& source,
                                              LogComposer& composer);
  static constexpr std::chrono::seconds kPatienceWithMissing{15};
  // Is in the error while such a change waits alone.
  static constexpr std::string_view kUnreadable = "the leading controller cannot read the change";

  // Whether Append would find an entry although the queue is empty, as after etcd has lost it. Asks only the
  // store.
  absl::StatusOr<bool> HasUncommitted(const LogPosition& committed) const;

  // Swaps `source` for `value`, which must say that `entry` is committed, and gives out the receipts with
  // `notes`. It does nothing if `source` has changed, or another writer has been at the queue. So read
  // `source` afterwards to see what is committed. Repeating either call is harmless.
  absl::Status Commit(const Entry& entry, const Etcd::Entry& source, std::string value,
                      const std::vector<std::string>& notes);

 private:
  struct Queue;
  using Receipts = std::vector<std::pair<std::string, pb::LogReceipt>>;

  absl::StatusOr<std::optional<Queue>> Close(const LogPosition& committed, const Etcd::Entry& source);
  absl::Status Write(uint64_t version, const LogPosition& committed, const Queue& queue,
                     LogComposer& composer);
  absl::Status Settle(const std::string& gate, const pb::LogProgress& progress, const Receipts& receipts,
                      const Tickets& tickets, Etcd::Transaction transaction = {});

  const LogPlace place_;
  int64_t lease_ = 0;  // of the receipts
  Instant next_lease_ = Instant::min();
  std::string held_up_;  // the head of the queue when a change could not be read
  Instant held_up_since_;
};

}  // namespace genpin
