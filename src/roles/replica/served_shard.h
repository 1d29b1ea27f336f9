#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <span>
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
        places_(places ? std::move(places) : std::make_shared<IdPlaces>(data_->ids(), data_->places())) {}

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
  // Whether the caller is to call Hide. Not while another is, nor if that was the last list.
  bool ClaimHiding(const Takedowns& takedowns) const;
  // Makes the list's mask. That takes a look-up for each id that has changed since the last one, if the list
  // knows those. Else it takes one for each of its ids, or for each item if those are fewer.
  void Hide(const Takedowns& takedowns) const;

  // The items that have been added to it, among others. Set before it is shared; may be null.
  std::shared_ptr<const AddedShards> added;

 private:
  struct Kept {
    TakedownKey key;
    uint32_t check = 0;
    Mask mask;
    bool vouched = false;  // as in Takedowns
  };

  // A number may come to stand for another list, if this node's store was a copy.
  static size_t Claim(uint64_t version, std::string_view digest) { return absl::HashOf(version, digest); }

  // `earlier`, but that it goes by `list` for these ids. That is `earlier` itself if they change nothing.
  Mask Amend(const Mask& earlier, std::span<const int64_t> ids, const IdSet& list) const;
  Mask MakeMask(const Takedowns& takedowns) const;

  const std::shared_ptr<const LoadedShard> data_;
  const std::shared_ptr<const IdPlaces> places_;
  mutable std::atomic<size_t> hidden_ = Claim(0, "");  // the last list
  mutable std::atomic<bool> claimed_ = false;
  mutable absl::Mutex mutex_;
  // The newest first. Gateways learn of a version at different moments, so a few earlier ones are kept too.
  mutable std::deque<Kept> masks_ ABSL_GUARDED_BY(mutex_);
  // Those made by a Restoration. Each serves only its own list.
  mutable std::deque<Kept> derived_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace genpin
