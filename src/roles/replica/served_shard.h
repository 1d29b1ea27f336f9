#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <vector>

#include "absl/hash/hash.h"
#include "absl/status/statusor.h"
#include "absl/synchronization/mutex.h"
#include "roles/node/node.h"
#include "rollout/record/takedowns/takedown_log.h"
#include "search/lookup/id_places.h"
#include "search/scan/back_end.h"

namespace genpin {

// A gateway's word that the `subsets` versions before a takedown list are subsets of it, but for `ids`.
struct Restoration {
  uint64_t version = 0;
  uint32_t check = 0;
  uint32_t subsets = 0;
  IdSet ids;
};

class AddedShards;

// One shard of one generation, and what a replica keeps beside it. Thread-safe.
class ServedShard : public Resident {
 public:
  using Mask = std::shared_ptr<const Eligibility>;

  explicit ServedShard(std::shared_ptr<const LoadedShard> data,
                       std::shared_ptr<const IdPlaces> places = nullptr)
      : data_(std::move(data)),
        places_(places ? std::move(places) : std::make_shared<IdPlaces>(data_->ids())) {}

  // A Loader, but for the back end and the takedowns.
  static absl::StatusOr<std::unique_ptr<ServedShard>> Load(const ScanBackEnd& back_end,
                                                           const LocalGeneration& files,
                                                           const Takedowns& takedowns);

  std::unique_ptr<Resident> Share() const override;
  Growth growth() const override;

  const LoadedShard& data() const { return *data_; }
  const IdPlaces& places() const { return *places_; }
  const std::shared_ptr<const IdPlaces>& shared_places() const { return places_; }
  const std::shared_ptr<const LoadedShard>& shared_data() const { return data_; }

  // The newest mask of that version of the takedown list, or of one of the `subsets` before it. Null if it
  // has no such mask, or `check` shows that the version is another list here.
  Mask MaskFor(uint64_t takedown_version, uint32_t subsets = 0, uint32_t check = 0) const;
  // The same, less the restored ids. The first call for a list walks the hidden items.
  Mask MaskFor(const Restoration& list) const;
  // Whether the caller is to call Hide. Not while another is, nor if a recent mask lacks little of the list.
  bool ClaimHiding(const Takedowns& takedowns, Instant now) const;
  // Walks all items.
  void Hide(const Takedowns& takedowns) const;

  // The items that have been added to it, among others. Set before it is shared; may be null.
  std::shared_ptr<const AddedShards> added;

 private:
  struct Kept {
    uint64_t version = 0;
    uint32_t check = 0;
    Mask mask;
    bool vouched = false;  // as in Takedowns
  };

  // A number may come to stand for another list, if this node's store was a copy.
  static size_t Claim(uint64_t version, std::string_view digest) { return absl::HashOf(version, digest); }

  const std::shared_ptr<const LoadedShard> data_;
  const std::shared_ptr<const IdPlaces> places_;
  mutable std::atomic<size_t> hidden_ = Claim(0, "");  // by the last walk
  mutable std::atomic<bool> claimed_ = false;
  mutable absl::Mutex mutex_;
  // The newest first. Gateways learn of a version at different moments, so a few earlier ones are kept too.
  mutable std::deque<Kept> masks_ ABSL_GUARDED_BY(mutex_);
  // Those made by a Restoration. Each serves only its own list.
  mutable std::deque<Kept> derived_ ABSL_GUARDED_BY(mutex_);
  mutable Instant walked_ ABSL_GUARDED_BY(mutex_);
  mutable size_t walked_ids_ ABSL_GUARDED_BY(mutex_) = 0;  // in the list
};

}  // namespace genpin
