// What stands behind a replica's queue: a way to load shards and to scan them. The replica keeps the rest,
// which is frames, priorities, deadlines, the sharing of passes and the versions of the takedown list.
//
// The order of calls:
//   1. The node asks for MemoryToLoad, reserves that much, and calls Load on a loading thread.
//   2. A frame becomes a ScanJob. The queue usually calls Prepare on one of the job's shards.
//   3. The queue cuts the job's shards into slices of runs, and has each slice scanned, in any
//      order and on any workers, together with the other jobs that wait for it. It stops early if the job
//      expires. A slice may be scanned twice, and then only one Scan counts (slice_attempt.h).
//   4. After the last Scan that counts has returned, the replica sends the job's reply.
//
// A back end's obligations:
//   1. When Scan returns, each job holds every eligible item of the slice that reaches its query's threshold,
//      and no other item. Its score is that of Score() in kernels.h, so that all copies of a shard agree.
//      Eligible means shown by the reader's Eligibility, and passing ScanJob::masked by the attributes that
//      were current at some moment of the call. PassMasks joins the two. ScanJob::Add drops the other items
//      that its masks let through.
//   2. It may lose an item only with the chance that the query's Caution allows (docs/search-proof.md). An
//      exact scan meets any of them.
//   3. Scan cannot fail. A back end that loses its device must end the process, and never return too few
//   hits.
//   4. It keeps no pointer to a job or an Eligibility once the call has returned.
//   5. It changes a job only by Add and PassOver, and on the thread that has called Scan.
#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "search/codes/eligibility.h"
#include "search/codes/places.h"
#include "search/filter/tiled/attribute_index.h"
#include "search/format/description.h"
#include "search/scan/scan_job.h"
#include "search/scan/scan_stats.h"

namespace genpin {

using IdTest = absl::FunctionRef<bool(int64_t id)>;

// One shard of one generation, as a back end holds it. It is thread-safe, and reads nothing from disk.
class LoadedShard {
 public:
  virtual ~LoadedShard() = default;

  virtual uint32_t number() const = 0;
  virtual size_t dim() const = 0;
  virtual size_t size() const = 0;  // its items
  // The units that it can be scanned in. Their number never changes, and may be 0. Items that come later, as
  // a tail of fresh ones would, need a run that is counted from the start.
  virtual size_t runs() const = 0;

  virtual std::span<const int64_t> ids() const = 0;
  // Where the items lie, which is what an Eligibility goes by.
  virtual const Places& places() const = 0;
  // Writes the `dim` coordinates of the item with that place in `ids`. How rows are kept is its own affair.
  virtual void CopyVector(size_t item, std::span<float> vector) const = 0;
  // They change under `items set`, and nothing else of the shard does.
  virtual ShardAttributes& attributes() const = 0;

  // Does the work on a job's queries that all shards of the generation share. Scan must do it if nobody has.
  virtual void Prepare(ScanJob& job) const = 0;
  // What each query of a job for so many such shards takes, beyond what the job has counted.
  virtual size_t QueryBytes(size_t /*shards*/) const { return 0; }

  // All items but those for which `hide` holds. This walks all items.
  virtual Eligibility Hide(IdTest hide) const = 0;
  // A result of Hide, and besides the items for which `show` holds. This walks only the hidden items.
  virtual Eligibility Show(const Eligibility& before, IdTest show) const = 0;
};

struct ScanReader {
  ScanJob* job = nullptr;
  const Eligibility* eligible = nullptr;  // from the shard that is scanned; null means all items
};

// One thread's working memory. The queue makes and frees these as its load and its memory change.
class ScanWorker {
 public:
  virtual ~ScanWorker() = default;

  // Scans `runs` runs from `first_run` for all `readers` at once, and adds the hits to their jobs. The shard
  // is from this worker's back end. Other workers may be scanning for the same jobs.
  virtual ScanStats Scan(const LoadedShard& shard, size_t first_run, size_t runs,
                         std::span<const ScanReader> readers) = 0;
};

// Thread-safe. A replica has one, which outlives its shards and its workers.
class ScanBackEnd {
 public:
  virtual ~ScanBackEnd() = default;

  // An upper estimate, which is asked for before any file is fetched.
  virtual LoadMemory MemoryToLoad(const pb::IndexDescription& index, const pb::SearchSettings& settings,
                                  uint32_t shard) const = 0;
  // It must verify the file's digest. DATA_LOSS means that the file is not that shard of `index`.
  virtual absl::StatusOr<std::unique_ptr<LoadedShard>> Load(const pb::IndexDescription& index,
                                                            const pb::SearchSettings& settings,
                                                            uint32_t shard, const Path& path) const = 0;

  virtual std::unique_ptr<ScanWorker> NewWorker() const = 0;
  // About what a worker takes after an overload.
  virtual size_t worker_bytes() const = 0;
  // The runs of an ordinary slice: enough to hide a Scan's set-up. Frames can join a pass only between
  // slices.
  virtual size_t slice_runs() const = 0;
};

}  // namespace genpin
