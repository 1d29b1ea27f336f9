// One shard or a gateway's part of a generation, from its first byte to its repairs: verify, fetch, fit,
// load, watch.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "roles/node/files/fetch.h"
#include "roles/node/loading/ledger.h"
#include "roles/node/loading/memory.h"
#include "search/format/description.h"

namespace genpin {

// It shows in the node's status while it lives, and serves from when it is ready until its owner removes it.
// One thread at a time.
class LocalCopy {
 public:
  struct Means {
    Fetch::Sources sources;
    Loader loader;
    mutable MemoryEntry awaited;  // the copies that are `coming`, until their loads begin
    // Removes unused generations below `before` from the disk, but for `served_kept` that have served.
    std::function<void()> clean_disk;  // of all that is not in use
  };
  // What Advance would do, the most pressing first: other nodes wait for the first two.
  // A load that has failed comes last, since it may need the files of the other shards.
  enum class Next : uint8_t { kReadStore, kVerify, kLoad, kCopy, kLoadAgain, kNothing };

  // `shard` is none on a gateway. `means` must outlive the copy.
  LocalCopy(const Means& means, GenerationKey key, std::optional<uint32_t> shard, const ModelName& model);
  LocalCopy(const LocalCopy&) = delete;
  LocalCopy& operator=(const LocalCopy&) = delete;
  ~LocalCopy();

  const GenerationKey& key() const { return key_; }
  // Null until it is ready.
  const std::shared_ptr<const Resident>& resident() const { return resident_; }
  // Neither ready, nor has it failed.
  bool under_way() const { return !resident_ && problem_.empty(); }
  // Whether its last step has come as far as the load. Any thread may ask.
  bool loading() const { return state_ == pb::GenerationStatus::LOADING; }
  bool was_lost() const { return !resident_ && load_ != 0; }
  bool short_of_memory() const { return short_of_memory_; }
  // The same, unless memory has been freed since its last attempt.
  bool reports_shortage() const { return short_of_memory_ && !problem_.empty(); }
  // The most that it takes while it loads, once it knows its files.
  uint64_t load_bytes() const { return load_bytes_; }
  // What a load of it takes for a while beside those, also once an export has its added items.
  uint64_t scratch_bytes() const;
  // Puts what the item log has added to it into the node's status.
  void FollowGrowth();
  const Growth& growth() const { return growth_; }
  // Whether it is on its way in, and not held up by a failure.
  bool coming() const { return !resident_ && !short_of_memory_ && BootClock::now() >= retry_at_; }
  // That there was memory for when its load began.
  size_t most_threads() const { return most_threads_; }
  // Whether it has yet to be loaded, or its files repaired.
  bool unfinished() const { return !resident_ || repairing_; }

  // From then on, its generation holds those of its files that are on the disk.
  bool knows_files() const { return knows_files_; }

  // Nothing while it waits for an order or a retry, and while it is ready and its files look untouched.
  Next next() const;
  // Whether that is a fetch at a limited rate, as all are that may cross a link.
  bool metered() const;
  // Takes one step. A failure is reported, and tried again later.
  void Advance(const std::stop_token& stop);
  // Stops asking the controller for an order, until the next step.
  void Postpone();
  // Memory is about to be freed, so a lack of it is no failure until the next attempt.
  void ExpectMemory();
  // While it is withheld, it serves but is not reported as ready.
  void Withhold(bool withheld);
  Instant retry_at() const { return retry_at_; }
  void RetryNow() { retry_at_ = {}; }
  // Whether both are resident, on the same memory.
  bool Shares(const LocalCopy& other) const { return resident_ && other.resident_ && load_ == other.load_; }
  // Becomes ready at once, if `other` is this part of the same manifest and is resident. Its files are
  // verified later, as in a repair.
  void ShareIfAlike(const LocalCopy& other);
  // If what it has loaded is lost, it returns that, and starts again.
  std::shared_ptr<const Resident> TakeIfLost();

 private:
  bool ManifestHasArrived() const;
  absl::Status Step(const std::stop_token& stop);
  absl::Status Load(LocalGeneration files);
  // `entry` lives for as long as the generation does.
  void Serve(std::unique_ptr<Resident> generation, const std::shared_ptr<MemoryEntry>& entry);
  uint64_t ScratchOfOneThread() const;
  absl::StatusOr<std::shared_ptr<MemoryEntry>> ReserveLoad();
  absl::Status ReserveItemLog(MemoryEntry& entry, uint64_t total);
  void Fail(const absl::Status& failure);
  void Report(pb::GenerationStatus::State state);
  std::string Name() const;
  std::vector<std::string> Stamps() const;

  const Means& means_;
  NodeContext& node_;
  const GenerationKey key_;
  const ModelName model_;
  const std::optional<uint32_t> shard_;
  std::atomic<pb::GenerationStatus::State> state_ = pb::GenerationStatus::PENDING;
  std::shared_ptr<const Resident> resident_;
  std::weak_ptr<MemoryEntry> entry_;
  uint64_t load_ = 0;  // the generation for which that was loaded

  std::optional<Fetch> fetch_;  // the present attempt
  std::string manifest_stamp_;  // when that began
  bool knows_files_ = false;
  uint64_t items_ = 0;
  float mean_recall_ = 0;
  uint64_t load_bytes_ = 0;
  Growth growth_;
  LoadScratch scratch_;
  bool is_dealt_ = false;  // then that grows with its items
  size_t most_threads_ = 1;
  bool sized_ = false;  // its status gives `load_bytes_`, since it has been fetched
  bool short_of_memory_ = false;
  bool withheld_ = false;
  std::string problem_;
  Duration backoff_{};
  Instant retry_at_;

  // The files when they were last verified. Answers never depend on them, but peers and restarts do.
  std::vector<std::string> digests_;
  std::vector<std::string> stamps_;
  uint64_t complaints_ = 0;
  Instant verify_at_;
  bool repairing_ = false;
};

}  // namespace genpin
