// The order of a shared scan. One cursor goes round the slices of all shards that frames have
// asked for. A frame joins wherever the cursor is, and is done one pass later, so each slice is read once for
// all who wait. No threads, no locks and no clock.
#pragma once

#include <compare>
#include <functional>
#include <list>
#include <memory>
#include <vector>

#include "io/frames/frame.h"
#include "roles/replica/served_shard.h"
#include "search/scan/scan_job.h"

namespace genpin {

// One frame's scan.
struct QueuedScan {
  struct Target {
    std::shared_ptr<const ServedShard> shard;
    ServedShard::Mask eligible;
  };

  std::shared_ptr<ScanJob> job;
  std::vector<Target> targets;
  Priority priority = Priority::kOrdinary;
  Instant arrived;
  Instant expires;
  // Called once, on any thread, unless the queue is destroyed first.
  std::function<void(QueuedScan&)> done;

  // Its outcome.
  bool dropped = false;  // it expired or found no room, and the job's hits are not all
  Duration cpu{};
  Duration queued{};  // what a lighter load would have saved
};

class CircularScan {
 public:
  // A frame that takes longer than this has queued.
  static constexpr Duration kUsualPass = std::chrono::milliseconds(6);

  // Where a slice begins. Any order of shards serves, if all members keep the same.
  struct Place {
    auto operator<=>(const Place&) const = default;

    const ServedShard* shard = nullptr;
    size_t run = 0;
  };
  struct Member {
    QueuedScan scan;
    size_t target = 0;  // of its next slice
    Place next;
    size_t slices_to_take = 0;
    size_t slices_under_way = 0;
  };
  using Members = std::list<Member>;
  struct Slice {
    struct Reader {
      Members::iterator member;
      ScanJob* job;
      const Eligibility* eligible;  // may be null
    };

    // The part of `time` that is its queries' doing. The rest is for reading it.
    Duration DueToLoad(Duration time) const;

    Place place;
    size_t runs = 0;
    std::vector<Reader> readers;
    size_t queries = 0;
  };

  explicit CircularScan(size_t slice_runs) : slice_runs_(slice_runs) {}

  // It has at least one run to scan.
  void Join(QueuedScan scan);
  // Whether any frame waits for a slice.
  bool wanted() const { return next_.shard != nullptr; }
  // Only if one is. The slice's shard and jobs stay valid until Finish.
  void Take(Slice& slice);
  // Both move the members whose scan has ended to `ended`.
  void Finish(const Slice& slice, Instant began, Instant now, Members& ended);
  void Expire(Instant now, Members& ended);

  size_t slices_under_way() const { return slices_under_way_; }

 private:
  void MoveOn(Member& member) const;
  void Await(Place place);

  const size_t slice_runs_;
  Members members_;
  Place cursor_;  // the slice that was taken last
  Place next_;    // the first after it that a member waits for; of no shard if there is none
  size_t slices_under_way_ = 0;
};

}  // namespace genpin
