// Who reads the store now, and who copies from which peer. No I/O and no clock.
#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <set>
#include <string>

#include "base/clock.h"
#include "roles/controller/placement/records.h"

namespace genpin {

// For the whole cluster.
struct StoreCap {
  uint32_t readers = 8;
  uint64_t bytes_per_second = 1'000'000'000;
};

// One node of each group reads the store, and the rest copy from those that have the files. A node
// carries out its orders one at a time, so the caps count nodes.
//
// Gateways also copy a staged generation from those that are still getting it, so that all have it at about
// one time. Replicas do not: they stand in for each other, so it pays that few of a set fetch at once.
class FetchPlanner {
 public:
  // A reader or loader that gets no further for this long gives way to the next.
  static constexpr std::chrono::seconds kStallTime{10};
  // A source goes on serving requests while it is copied.
  static constexpr int kMostCopiesFromPeer = 3;
  // And one that is still getting the files has that to do as well.
  static constexpr int kMostCopiesPassedOn = 2;

  explicit FetchPlanner(StoreCap cap) : cap_(cap) {}

  // Rewrites the orders in `plans`, where each live node must have one.
  void Update(const Records& records, const LiveNodes& nodes, Instant now, Plans& plans);

 private:
  struct Source;
  struct Sources;
  struct Need;
  class Tree;
  // What is known of a node that has been sent to the store.
  struct Reader {
    uint64_t bytes_done = 0;  // of all its shards
    Instant progressed;
  };
  // And of one that has fetched copies of a staged generation.
  struct Loader {
    ptrdiff_t unloaded = 0;
    Instant progressed;
  };

  // Most urgent first.
  std::vector<Need> NeedsOf(const Records& records, const LiveNodes& nodes, Sources& all);
  bool StillGood(const Need& need, const pb::FetchOrder& order, uint64_t bytes_done, Instant now);
  // These keep their turn on the host, since a load takes more of its cores than a fetch.
  std::vector<const pb::NodeStatus*> StillLoading(const Records& records, const LiveNodes& nodes,
                                                  Instant now);

  StoreCap cap_;
  std::map<std::string, Reader> readers_;
  std::map<std::string, Loader> loaders_;
  // The nodes that several peers have failed, which a status forgets with each copy. They stay here until
  // they lack nothing, or the store has failed them too.
  std::set<std::string> confined_;
};

}  // namespace genpin
