#include "rollout/log/log.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/sha256.h"
#include "base/status.h"
#include "base/text.h"
#include "rollout/record/keys.h"
#include "rollout/record/store/store_room.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;

// Long enough for etcd to elect a leader.
constexpr Duration kClientTimeout = 10s;
constexpr Duration kWriterTimeout = 3s;
// Receipts share a lease for a while. Each outlasts every attempt to queue its change.
constexpr std::chrono::seconds kReceiptLease = 5min;
constexpr Duration kLeaseInterval = 1min;
constexpr Duration kPatienceWithGate = 1min;
// Each takes two operations to settle, and a commit has two of its own.
constexpr size_t kMostChangesInEntry = (Etcd::kMaxOperations - 2) / 2;
// Of all receipts of an entry together. etcd refuses a large transaction, and the entry cannot be made
// smaller.
constexpr size_t kMostBytesOfNotes = 128 << 10;
constexpr size_t kMostBytesOfReason = 1 << 10;
constexpr char kMissing[] =
    "the leading controller has not found it in its store. Give this command and the controllers the same "
    "--store, and run it again";

// A random text. A ticket is written only if it is unchanged since the ticket's number was drawn, and the
// writer changes it as it reads the queue. So no ticket, however long it is held up, arrives after one with a
// higher number has been taken.
std::string GateKey(const LogPlace& place) { return place.queue + "gate"; }
std::string ProgressKey(const LogPlace& place) { return place.queue + "progress"; }
std::string TicketKey(const LogPlace& place, std::string_view digest = "") {
  return absl::StrCat(place.queue, keys::kTickets, digest);
}
std::string ReceiptKey(const LogPlace& place, std::string_view digest) {
  return absl::StrCat(place.queue, "receipts/", digest);
}

std::string FailureKey(const LogPlace& place, std::string_view purpose) {
  return absl::StrCat(place.queue, keys::kFailures, purpose);
}

struct Waiting {
  std::string digest;
  pb::LogTicket ticket;
};

std::vector<Waiting> QueueIn(const LogPlace& place, const Etcd::Result& reading) {
  std::vector<Waiting> queue;
  const std::string prefix = TicketKey(place);
  for (const auto& [key, value] : reading.values) {
    pb::LogTicket ticket;
    if (key.starts_with(prefix) && ticket.ParseFromString(value))
      queue.push_back({key.substr(prefix.size()), std::move(ticket)});
  }
  std::ranges::stable_sort(queue, {}, [](const Waiting& one) { return one.ticket.number(); });
  return queue;
}

bool HeadsQueue(const pb::LogLink& link, const std::vector<Waiting>& queue) {
  return std::ranges::equal(link.changes(), queue | std::views::take(link.changes_size()), {},
                            &pb::LogLink::Change::digest, &Waiting::digest);
}

pb::LogReceipt ReceiptOf(pb::LogReceipt::Fate fate, std::string_view reason) {
  pb::LogReceipt receipt;
  receipt.set_fate(fate);
  receipt.set_reason(ValidUtf8(reason.substr(0, kMostBytesOfReason)));
  return receipt;
}

// NOT_FOUND if the store lacks it, or has it damaged.
absl::StatusOr<std::string> ReadChange(const LogPlace& place, const std::string& digest) {
  absl::StatusOr<std::string> bytes = place.catalog.store().Get(place.changes + digest);
  if (bytes.ok() && Sha256Of(*bytes) == digest) return bytes;
  if (bytes.ok() || IsLost(bytes.status())) return absl::NotFoundError(kMissing);
  return Annotate(bytes.status(), LogWriter::kUnreadable);
}

// The entry that follows a version, or else the number that it would get.
struct Successor {
  LogPosition position;
  std::optional<pb::LogLink> link;
};

// NOT_FOUND if the number is free.
absl::StatusOr<Successor> ReadSuccessor(const LogPlace& place, const LogPosition& committed,
                                        uint64_t version) {
  Successor found{{version}};
  pb::LogLink link;
  const absl::Status read =
      place.catalog.Unseal(StoreLayout::NumberedKey(place.entries, version), link, &found.position.digest);
  if (!absl::IsDataLoss(read)) RETURN_IF_ERROR(read);
  link.DiscardUnknownFields();
  if (read.ok() && link.has_base() && link.base() == committed.version &&
      !committed.Contradicts({link.base(), link.parent()}))
    found.link = std::move(link);
  return found;
}

absl::StatusOr<Successor> FindSuccessor(const LogPlace& place, const LogPosition& committed) {
  const uint64_t next = committed.version + 1;
  absl::StatusOr<Successor> found = ReadSuccessor(place, committed, next);
  if (absl::IsNotFound(found.status())) return Successor{{next}};
  if (!found.ok() || found->link) return found;
  ASSIGN_OR_RETURN(const std::vector<uint64_t> stored, place.catalog.ListNumbers(place.entries));
  for (const uint64_t version : stored | std::views::reverse) {
    if (version <= committed.version) break;
    found = ReadSuccessor(place, committed, version);
    if (!found.ok() || found->link) return found;
  }
  return Successor{{std::max(next, stored.empty() ? 0 : stored.back()) + 1}};
}

}  // namespace

absl::StatusOr<std::string> LogClient::Submit(std::string_view change, uint64_t after,
                                              std::string_view summary, bool with_copy,
                                              std::string_view purpose) const {
  std::string digest = Sha256Of(change);
  const absl::Status stored =
      NoteIfFull(place_.catalog.store(), place_.catalog.store().Create(place_.changes + digest, change));
  if (!absl::IsAlreadyExists(stored)) RETURN_IF_ERROR(stored);
  pb::LogTicket ticket;
  ticket.set_after(after);
  ticket.set_summary(summary);
  ticket.set_purpose(purpose);
  if (with_copy) ticket.set_copy(change);
  const std::string gate = GateKey(place_);
  const std::string key = TicketKey(place_, digest);
  bool sent = false;
  const auto join = [&]() -> absl::StatusOr<bool> {
    // A write, so that the revision is this call's alone.
    ASSIGN_OR_RETURN(const Etcd::Result drawn, place_.etcd.Run({.writes = {{place_.queue + "draw", ""}},
                                                                .reads = {gate, TicketKey(place_)}},
                                                               kClientTimeout));
    const std::vector<Waiting> queue = QueueIn(place_, drawn);
    if (queue.size() >= kLongestQueue)
      return absl::ResourceExhaustedError(absl::StrCat(queue.size(), " changes are pending already"));
    // A restore of etcd sets its revision back.
    ticket.set_number(std::max(drawn.revision, queue.empty() ? 0 : queue.back().ticket.number() + 1));
    sent = true;
    ASSIGN_OR_RETURN(const Etcd::Result put, place_.etcd.Run({.expect = {{gate, drawn.Find(gate)}, {key}},
                                                              .writes = {{key, ticket.SerializeAsString()}},
                                                              .reads = {key, ReceiptKey(place_, digest)}},
                                                             kClientTimeout));
    // It may have lost to its own first attempt.
    return put.Find(key) || put.Find(ReceiptKey(place_, digest));
  };
  for (const Instant end = place_.environment.Now() + kPatienceWithGate; place_.environment.Now() < end;) {
    const absl::StatusOr<bool> joined = join();
    if (!joined.ok()) return sent ? absl::UnknownError(joined.status().message()) : joined.status();
    if (*joined) return digest;
  }
  return absl::UnknownError("etcd or this command was held up for over a minute");
}

absl::StatusOr<std::optional<pb::LogReceipt>> LogClient::FindReceipt(std::string_view digest) const {
  const std::string ticket = TicketKey(place_, digest);
  ASSIGN_OR_RETURN(const Etcd::Result found, place_.etcd.Run({.reads = {ticket}}, kClientTimeout));
  if (found.Find(ticket)) return std::nullopt;
  return ReadReceipt(digest);
}

absl::StatusOr<pb::LogReceipt> LogClient::ReadReceipt(std::string_view digest, Etcd::Entry* also) const {
  Etcd::Transaction look{.reads = {ReceiptKey(place_, digest)}};
  if (also != nullptr) look.reads.push_back(also->key);
  ASSIGN_OR_RETURN(const Etcd::Result found, place_.etcd.Run(look, kClientTimeout));
  if (also != nullptr) also->value = found.Find(also->key);
  pb::LogReceipt receipt;
  if (const auto value = found.Find(look.reads.front()); value && receipt.ParseFromString(*value))
    return receipt;
  return ReceiptOf(pb::LogReceipt::UNKNOWN, "etcd has forgotten it, as it does when it is restored or wiped");
}

absl::Status LogClient::ForgetFailure(std::string_view purpose) const {
  return place_.etcd.Run({.writes = {{FailureKey(place_, purpose)}}}, kClientTimeout).status();
}

bool LogClient::IsLost(const std::string& digest) const {
  return absl::IsNotFound(ReadChange(place_, digest).status());
}

absl::Status LogClient::Discard(std::string_view digest) const {
  return place_.catalog.store().Delete(absl::StrCat(place_.changes, digest));
}

absl::StatusOr<std::vector<std::string>> LogClient::ListPending(const LogPosition& committed) const {
  ASSIGN_OR_RETURN(const Etcd::Result found, place_.etcd.Run({.reads = {TicketKey(place_)}}, kClientTimeout));
  const std::vector<Waiting> queue = QueueIn(place_, found);
  ASSIGN_OR_RETURN(const Successor next, FindSuccessor(place_, committed));
  std::vector<std::string> pending;
  if (next.link && !HeadsQueue(*next.link, queue))
    pending.push_back(absl::StrCat("the changes that are stored as version ", next.position.version));
  for (const Waiting& one : queue) pending.push_back(one.ticket.summary());
  return pending;
}

struct LogWriter::Queue {
  std::string gate;
  pb::LogProgress progress;
  std::vector<Waiting> head;
  Tickets tickets;  // those of `head` that have a purpose
};

// Reads the queue, and turns away the tickets that are still on their way to it.
absl::StatusOr<std::optional<LogWriter::Queue>> LogWriter::Close(const LogPosition& committed,
                                                                 const Etcd::Entry& source) {
  Queue queue{.gate = absl::StrCat(place_.environment.Random())};
  ASSIGN_OR_RETURN(const Etcd::Result found,
                   place_.etcd.Run({.expect = {source},
                                    .writes = {{GateKey(place_), queue.gate}},
                                    .reads = {ProgressKey(place_), TicketKey(place_)}},
                                   kWriterTimeout));
  if (!found.applied) return std::nullopt;
  if (!queue.progress.ParseFromString(found.Find(ProgressKey(place_)).value_or("")) ||
      queue.progress.committed() != committed.version) {
    queue.progress.set_committed(committed.version);
    queue.progress.set_unaccounted(committed.version);
  }
  queue.head = QueueIn(place_, found);
  if (queue.head.size() > kMostChangesInEntry) queue.head.resize(kMostChangesInEntry);
  for (const Waiting& one : queue.head) {
    if (!one.ticket.purpose().empty()) queue.tickets[one.digest] = one.ticket;
  }
  return queue;
}

absl::StatusOr<std::optional<LogWriter::Entry>> LogWriter::Append(const LogPosition& committed,
                                                                  const Etcd::Entry& source,
                                                                  LogComposer& composer) {
  ASSIGN_OR_RETURN(const std::optional<Queue> queue, Close(committed, source));
  if (!queue) return std::nullopt;
  ASSIGN_OR_RETURN(Successor next, FindSuccessor(place_, committed));
  if (!next.link && !queue->head.empty()) {
    RETURN_IF_ERROR(Write(next.position.version, committed, *queue, composer));
    // Whoever has won the number, the entry counts.
    ASSIGN_OR_RETURN(next, FindSuccessor(place_, committed));
  }
  if (!next.link) return std::nullopt;
  RETURN_IF_ERROR(
      place_.catalog.store().Sync(StoreLayout::NumberedKey(place_.entries, next.position.version)));
  // One that names no change may have taken up content whose tickets still wait.
  const bool heads_queue = !next.link->changes().empty() && HeadsQueue(*next.link, queue->head);
  return Entry{next.position, *next.link, queue->gate, queue->progress, heads_queue, queue->tickets};
}

absl::StatusOr<bool> LogWriter::HasUncommitted(const LogPosition& committed) const {
  ASSIGN_OR_RETURN(const Successor next, FindSuccessor(place_, committed));
  return next.link.has_value();
}

// Stores an entry of the queue's head, or else takes off the queue what can go in none.
absl::Status LogWriter::Write(uint64_t version, const LogPosition& committed, const Queue& queue,
                              LogComposer& composer) {
  Receipts dropped;
  for (const Waiting& one : queue.head) {
    if (one.ticket.after() >= queue.progress.unaccounted()) continue;
    dropped.emplace_back(one.digest, ReceiptOf(pb::LogReceipt::UNKNOWN,
                                               "etcd has been restored meanwhile, or a command of an earlier "
                                               "release has come between"));
  }
  if (!dropped.empty()) return Settle(queue.gate, queue.progress, dropped, queue.tickets);

  pb::LogLink link;
  link.set_base(committed.version);
  link.set_parent(committed.digest);
  const std::string& first = queue.head.front().digest;
  const auto has_waited = [&] {
    const Instant now = place_.environment.Now();
    if (std::exchange(held_up_, first) != first) held_up_since_ = now;
    return now - held_up_since_ >= kPatienceWithMissing;
  };
  bool found_any = false;
  bool copied_any = false;
  absl::Status unreadable;
  for (const Waiting& one : queue.head) {
    if (composer.IsFull()) break;
    absl::StatusOr<std::string> bytes = ReadChange(place_, one.digest);
    found_any = found_any || bytes.ok();
    if (!bytes.ok() && Sha256Of(one.ticket.copy()) == one.digest) {
      if (!absl::IsNotFound(bytes.status())) unreadable.Update(bytes.status());
      bytes = one.ticket.copy();
      copied_any = true;
    }
    if (!bytes.ok() && !absl::IsNotFound(bytes.status())) {
      if (!absl::IsPermissionDenied(bytes.status()) && !has_waited()) return bytes.status();
      unreadable.Update(bytes.status());
    }
    pb::LogLink::Change& change = *link.add_changes();
    change.set_digest(one.digest);
    change.set_refusal(ValidUtf8((bytes.ok() ? composer.Add(*std::move(bytes)) : bytes.status()).message()));
  }
  const auto drop_all = [&](pb::LogReceipt::Fate fate, std::string_view reason) {
    for (const pb::LogLink::Change& change : link.changes())
      dropped.emplace_back(change.digest(), ReceiptOf(fate, reason));
    return Settle(queue.gate, queue.progress, dropped, queue.tickets);
  };
  if (!found_any && !(copied_any && composer.KnowsStoreIsShared())) {
    RETURN_IF_ERROR(unreadable);
    if (copied_any || !has_waited())
      return absl::NotFoundError("this store lacks the changes that are queued; check --store");
    // Only an entry can refuse them. Another writer may have stored one that has them, or be about to.
    if (!composer.KnowsStoreIsShared()) return drop_all(pb::LogReceipt::UNKNOWN, kMissing);
  }
  absl::StatusOr<std::string> entry = composer.Finish(version);
  if (absl::IsDataLoss(entry.status())) return drop_all(pb::LogReceipt::UNKNOWN, entry.status().message());
  RETURN_IF_ERROR(entry.status());
  const absl::Status created = NoteIfFull(
      place_.catalog.store(),
      place_.catalog.store().Create(StoreLayout::NumberedKey(place_.entries, version),
                                    StoreLayout::SealBytes(link.SerializeAsString() + *std::move(entry))));
  return absl::IsAlreadyExists(created) ? absl::OkStatus() : created;
}

absl::Status LogWriter::Commit(const Entry& entry, const Etcd::Entry& source, std::string value,
                               const std::vector<std::string>& notes) {
  pb::LogProgress progress = entry.progress;
  Receipts receipts;
  // An entry that does not is from before a restore, and the next Append finds it unaccounted for.
  if (entry.heads_queue) {
    progress.set_committed(entry.position.version);
    for (const pb::LogLink::Change& change : entry.link.changes()) {
      pb::LogReceipt receipt = ReceiptOf(
          change.refusal().empty() ? pb::LogReceipt::COMMITTED : pb::LogReceipt::REFUSED, change.refusal());
      receipt.set_version(entry.position.version);
      for (const std::string& note : notes)
        receipt.add_notes(
            ValidUtf8(note.substr(0, kMostBytesOfNotes / entry.link.changes_size() / notes.size())));
      receipts.emplace_back(change.digest(), std::move(receipt));
    }
  }
  return Settle(entry.gate, progress, receipts, entry.tickets,
                {.expect = {source}, .writes = {{source.key, std::move(value)}}});
}

absl::Status LogWriter::Settle(const std::string& gate, const pb::LogProgress& progress,
                               const Receipts& receipts, const Tickets& tickets,
                               Etcd::Transaction transaction) {
  Etcd::Transaction failures{.expect = {{GateKey(place_), gate}}};
  for (const auto& [digest, receipt] : receipts) {
    const auto ticket = tickets.find(digest);
    if (ticket == tickets.end() || receipt.fate() == pb::LogReceipt::COMMITTED) continue;
    failures.writes.push_back({FailureKey(place_, ticket->second.purpose()),
                               absl::StrCat(ticket->second.summary(), " (", receipt.reason(), ")")});
  }
  // The other transaction has no room for them.
  if (!failures.writes.empty()) RETURN_IF_ERROR(place_.etcd.Run(failures, kWriterTimeout).status());
  if (const Instant now = place_.environment.Now(); now >= next_lease_) {
    ASSIGN_OR_RETURN(lease_, place_.etcd.GrantLease(kReceiptLease, kWriterTimeout));
    next_lease_ = now + kLeaseInterval;
  }
  transaction.expect.push_back({GateKey(place_), gate});
  transaction.writes.push_back({ProgressKey(place_), progress.SerializeAsString()});
  for (const auto& [digest, receipt] : receipts) {
    transaction.writes.push_back({TicketKey(place_, digest)});
    transaction.writes.push_back({ReceiptKey(place_, digest), receipt.SerializeAsString(), lease_});
  }
  absl::Status status = place_.etcd.Run(transaction, kWriterTimeout).status();
  if (absl::IsNotFound(status)) next_lease_ = Instant::min();  // etcd has lost it
  return status;
}

}  // namespace genpin
