// The parent's side of the process that holds a tower (child.h). It loads, then serves, and then is the spare
// one, which loads a later tower. It is lost once its heir is killed too, and is never revived. Every wait
// for it ends.
#pragma once

#include <sys/types.h>

#include <memory>
#include <string>

#include "absl/status/statusor.h"
#include "base/pages.h"
#include "genpin/internal/tower.pb.h"
#include "tower/process/pipe.h"

namespace genpin {

// Words for the signal in a process's last words.
std::string DescribeCrash(int signal);

// Thread-safe. Its runners end with it.
class TowerHost {
 public:
  // CANCELLED once BackgroundCancelled().
  static absl::StatusOr<std::unique_ptr<TowerHost>> Load(const pb::TowerOpen& open, pb::TowerOpened& opened);
  // It drops its tower, and keeps the pages for the next. To end would free them, which Pages avoids. The
  // pipes of its runners must be closed.
  static void MakeSpare(std::unique_ptr<TowerHost> host);
  static void EndSpare();

  TowerHost(pid_t pid, Pipe pipe) : pid_(pid), pipe_(std::move(pipe)) {}
  ~TowerHost() { End(); }

  bool lost() const;
  // Makes it so.
  void Lose() const;
  // A Pipe's patience with it or its runners, for so many ticks. They are counted, and not timed, so that a
  // pause of this process is not held against the others.
  auto PatientFor(int ticks) const {
    return [this, ticks]() mutable {
      if (--ticks <= 0) Lose();
      return Resume();
    };
  }
  absl::StatusOr<Pipe> ForkRunner(Pipe::Patience patience) const;

 private:
  static absl::StatusOr<std::unique_ptr<TowerHost>> Start(bool for_serving);
  absl::Status Open(const pb::TowerOpen& open, pb::TowerOpened& opened);
  // In case someone has stopped it or its forks. False if it is lost.
  bool Resume() const;
  // Returns how it ended, as waitpid does.
  int End();
  // Waits for those of its processes that have ended, and says whether none is left.
  bool Reap() const;

  static constexpr int kRunning = -1;

  const pid_t pid_;                          // of the first host, and so of the process group
  mutable std::atomic<int> end_ = kRunning;  // of the first host
  mutable std::atomic<bool> killed_ = false;
  Pipe pipe_;
  mutable ChildMemory memory_;
};

}  // namespace genpin
