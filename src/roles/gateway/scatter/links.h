// One lane's links: to the copies in its gateway's apertures, and to further ones while those are of no use.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <ranges>
#include <string>
#include <utility>
#include <vector>

#include "roles/gateway/scatter/rings.h"
#include "roles/gateway/scatter/routes.h"

namespace genpin {

// Use only on the lane's thread.
class Links {
 public:
  explicit Links(LinkContext& context) : context_(context) {}

  void Follow(std::shared_ptr<const ReplicaList> directory, const Standpoint& standpoint);
  // The copies to use for each shard. It dials what it lacks for that, and for a shard with no copy that is
  // heard, every replica that may have one.
  std::vector<Routes::Copies> CopiesOf(const DataName& name, uint32_t shards);
  // Call every ReplicaLink::kUpkeepPeriod. Closes the links that have long been unwanted.
  void Upkeep(Instant now);
  // Call before each Upkeep. While no replica answers, it dials one after another beyond its apertures, since
  // a gateway that is not ready gets no request that would widen them. Returns whether one answers.
  // One that is known to have no shard does not count.
  bool KeepInTouch();
  // The incarnations to report to the controller.
  std::vector<uint64_t> Unreached() const;

  auto all() const {
    return std::views::values(links_) |
           std::views::transform([](const Held& held) -> ReplicaLink& { return *held.link; });
  }

 private:
  using Place = std::pair<std::string, std::string>;  // a replica's address, and its name
  struct Held {
    std::shared_ptr<ReplicaLink> link;
    bool listed = true;
    bool in_aperture = false;
    Instant wanted;  // last; or if it is not listed, when it last answered
  };

  // Returns the links that the directory has ended.
  std::vector<std::shared_ptr<ReplicaLink>> Relist();
  Held& Want(const std::shared_ptr<const ReplicaEntry>& entry);
  // Those to use of the ring, each with the share of its cores that is ours.
  std::vector<std::pair<Held*, double>> Choose(const Ring& ring, const DataName& name);

  LinkContext& context_;
  std::shared_ptr<const ReplicaList> directory_;
  Standpoint standpoint_;
  Instant rests_until_;
  size_t searched_ = 0;  // calls of KeepInTouch that found none
  std::vector<Ring> rings_;
  std::map<Place, Held> links_;
};

}  // namespace genpin
