// A tower's graph, loaded and run in child processes. Whatever a run does, it harms no other.
#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "absl/synchronization/mutex.h"
#include "base/file.h"
#include "genpin/internal/manifest.pb.h"
#include "genpin/internal/tower.pb.h"
#include "tower/port.h"
#include "tower/process/host.h"

namespace genpin {

// User plus system time of the calling thread, and of the runs that it has waited for.
double ThreadAndTowerCpuSeconds();

// Keeps the runs of all towers within `bytes`, in up to `runners` processes, or in fewer if so many do not
// fit. A run that finds no room is RESOURCE_EXHAUSTED. Until it is called, each may take the most that a run
// ever may.
void LimitTowerRuns(uint64_t bytes, size_t runners);
// Frees what towers' processes keep only to be quick the next time.
void EndIdleTowerProcesses();

// Thread-safe. There are as many runners as threads have ever called Run at once, if they fit. The program's
// `main` must call ActAsTowerHostIfAsked.
class TowerSession {
 public:
  // With a manifest, any other content than its files' is DATA_LOSS. Without, the files are an export's.
  static absl::StatusOr<std::shared_ptr<const TowerSession>> Open(const Path& graph,
                                                                  const pb::Manifest* manifest);
  ~TowerSession();

  const PortsByName& inputs() const { return inputs_; }
  const PortsByName& outputs() const { return outputs_; }
  // Empty if the graph has no such entry.
  std::string Metadata(const std::string& key) const;
  // An export's, as they were read: relative to the graph's directory, the graph first.
  const auto& files() const { return opened_.files(); }
  // Of an export's weights: the names of such ones, and all that training may have changed.
  const auto& not_finite() const { return opened_.not_finite(); }
  const auto& weights() const { return opened_.weights(); }
  // Whether it takes a scale from all the values of a batch, so that they move each other's results.
  bool quantises_dynamically() const { return opened_.quantises_dynamically(); }
  bool has_einsum() const { return opened_.has_einsum(); }
  uint64_t load_bytes() const { return opened_.peak_bytes(); }
  uint64_t resident_bytes() const { return opened_.resident_bytes(); }

  // UNAVAILABLE for good once its processes are lost. So is every run then.
  absl::Status Health() const;

  // One result for each run. One that crashes or takes too long gets INVALID_ARGUMENT. Each that takes too
  // long quarters the others' time, down to `least_seconds`, so that many take little longer than one. A run
  // that was cut short so has its whole time afterwards, or if too much has passed, gets RESOURCE_EXHAUSTED.
  std::vector<pb::TowerResult> Run(pb::TowerCall call, double least_seconds) const;

 private:
  friend void EndIdleTowerProcesses();
  // A runner's place among those that there is memory for.
  class Seat {
   public:
    explicit Seat(const TowerSession& session);
    Seat(const Seat&) = delete;
    ~Seat();

   private:
    const TowerSession& session_;
  };
  struct Runner {
    explicit Runner(const TowerSession& session) : seat(session) {}

    Seat seat;
    std::optional<Pipe> pipe;
    ChildMemory memory;
  };
  class Runs;

  TowerSession() = default;
  // Takes a runner that is idle, unless there is none or a `fresh` one is wanted. Waits if no further one
  // fits. A caller that `yields` leaves one for the others, and may get RESOURCE_EXHAUSTED.
  absl::StatusOr<std::unique_ptr<Runner>> TakeRunner(bool fresh, bool yields, Pipe::Patience patience) const;
  // Whether it would have too many with so many `more`.
  bool Crowded(size_t more) const;
  bool EndAnotherTowersRunner() const;
  void EndIdleRunners() const;

  bool published_ = false;
  pb::TowerOpened opened_;
  PortsByName inputs_;
  PortsByName outputs_;
  std::unique_ptr<TowerHost> host_;
  mutable std::atomic<size_t> seats_ = 0;
  mutable absl::Mutex mutex_;
  mutable std::vector<std::unique_ptr<Runner>> idle_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace genpin
