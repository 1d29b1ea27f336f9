// Where replicas are, or lately were. One that etcd no longer lists may be restarting, or lack only etcd, and
// a dead address costs no more than a failed connection. So an address outlasts its listing. No I/O and no
// clock.
#pragma once

#include <chrono>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "genpin/internal/control.pb.h"

namespace genpin {

// Not thread-safe.
class AddressBook {
 public:
  struct Entry {
    pb::Member member;
    bool live = true;
    Instant heard;            // of last, if it is not live
    bool took_leave = false;  // it said that it was about to stop
    uint64_t version = 0;     // no other entry has it, and it changes with `member` and `live`
  };
  using Entries = std::map<std::pair<std::string, std::string>, Entry>;  // by address and name

  static constexpr std::chrono::minutes kKeptFor{60};
  // For a replica that held no shard, stopped in good order and left its shards to others, or is listed at
  // another address. That listing may be a restored etcd's, which ends with its lease.
  static constexpr std::chrono::seconds kKeptBrieflyFor{30};

  // Takes all that etcd lists now.
  void List(const std::vector<const pb::Member*>& members, Instant now);
  // Or else one difference at a time.
  void Put(const pb::Member& member);
  void Lapse(const pb::Member& member, Instant now);
  // Takes one of a stored roster, and says whether it is news.
  bool Recall(const pb::Member& member, Instant now);
  // Drops those that nobody has named for long enough, and says whether there were any.
  bool Forget(Instant now);

  const Entries& entries() const { return entries_; }

 private:
  std::pair<Entries::iterator, Entries::iterator> At(const std::string& address);

  Entries entries_;
  uint64_t versions_ = 0;
};

}  // namespace genpin
