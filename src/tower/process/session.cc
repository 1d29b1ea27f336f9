#include "tower/process/session.h"

#include <algorithm>
#include <atomic>
#include <csignal>

#include "absl/base/no_destructor.h"
#include "absl/container/flat_hash_set.h"
#include "absl/log/log.h"
#include "absl/strings/str_format.h"
#include "base/clock.h"
#include "base/status.h"
#include "base/threads.h"
#include "tower/process/arena.h"
#include "tower/process/runner.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;

// For a reply, which takes a second of CPU at most. An export's tower runs at low priority.
constexpr auto kLongestSilence = 20s;
constexpr auto kLongestSilenceOfExport = 300s;
// CPU seconds of one call, within which a run that was cut short may have its whole time.
constexpr double kSecondChances = 0.6;
// What it takes to replace a runner, and to warm the new one.
constexpr double kNewRunnerSeconds = 0.005;
// What a new runner has of its own after a run: the host's pages that it has written to.
constexpr uint64_t kRunnerBytes = 1 << 20;
// What an ordinary run takes, so that only a large one has to borrow.
constexpr uint64_t kLeastTensorBytes = 1 << 20;
constexpr uint64_t kLeastHeapBytes = 2 << 20;
// Of each tower, so that neither a runaway nor the other tower holds it up.
constexpr size_t kLeastRunners = 4;
constexpr absl::Duration kSeatRecheck = absl::Milliseconds(5);
// For a caller that yields, since the others may never leave it a runner. No request lives longer.
constexpr absl::Duration kLongestYield = absl::Seconds(1);

thread_local double tower_seconds = 0;

std::atomic<uint64_t> tensor_bytes = Arena::kOwnBytes;
std::atomic<uint64_t> heap_bytes = kRunnerHeapBytes;
std::atomic<uint64_t> pool_bytes = Arena::kPoolBytes;
std::atomic<size_t> most_seats = SIZE_MAX;
std::atomic<size_t> all_seats = 0;

struct Sessions {
  absl::Mutex mutex;
  absl::flat_hash_set<const TowerSession*> open ABSL_GUARDED_BY(mutex);
};

Sessions& AllSessions() {
  static absl::NoDestructor<Sessions> sessions;
  return *sessions;
}

pb::TowerResult Failed(const absl::Status& status) {
  pb::TowerResult result;
  result.set_code(status.raw_code());
  result.set_message(status.message());
  return result;
}

}  // namespace

double ThreadAndTowerCpuSeconds() { return ThreadCpuSeconds() + tower_seconds; }

void LimitTowerRuns(uint64_t bytes, size_t runners) {
  const uint64_t pool = std::min<uint64_t>(bytes / 4 * 3, Arena::kPoolBytes);
  const uint64_t each = (bytes - pool) / runners;
  most_seats = (bytes - pool) / (kRunnerBytes + kLeastTensorBytes + kLeastHeapBytes);
  const uint64_t tensors = std::clamp<uint64_t>(each / 2, kLeastTensorBytes, Arena::kOwnBytes);
  pool_bytes = pool;
  tensor_bytes = tensors;
  heap_bytes = std::clamp<uint64_t>(each - std::min(each, tensors), kLeastHeapBytes, kRunnerHeapBytes);
}

void EndIdleTowerProcesses() {
  TowerHost::EndSpare();
  Sessions& sessions = AllSessions();
  const absl::MutexLock lock(sessions.mutex);
  for (const TowerSession* session : sessions.open) session->EndIdleRunners();
}

TowerSession::~TowerSession() {
  {
    Sessions& sessions = AllSessions();
    const absl::MutexLock lock(sessions.mutex);
    sessions.open.erase(this);
  }
  EndIdleRunners();
  if (host_ != nullptr && published_) TowerHost::MakeSpare(std::move(host_));
}

absl::StatusOr<std::shared_ptr<const TowerSession>> TowerSession::Open(const Path& graph,
                                                                       const pb::Manifest* manifest) {
  const std::shared_ptr<TowerSession> session(new TowerSession);
  session->published_ = manifest != nullptr;
  pb::TowerOpen open;
  open.set_graph(graph.string());
  open.set_published(manifest != nullptr);
  if (manifest != nullptr) *open.mutable_files() = manifest->tower_files();
  open.set_in_background(manifest != nullptr && InBackground());
  ASSIGN_OR_RETURN(session->host_, TowerHost::Load(open, session->opened_));
  session->inputs_ = PortsOf(session->opened_.inputs());
  session->outputs_ = PortsOf(session->opened_.outputs());
  Sessions& sessions = AllSessions();
  const absl::MutexLock lock(sessions.mutex);
  sessions.open.insert(session.get());
  return session;
}

std::string TowerSession::Metadata(const std::string& key) const {
  const auto entry = opened_.metadata().find(key);
  return entry == opened_.metadata().end() ? "" : entry->second;
}

absl::Status TowerSession::Health() const {
  if (!host_->lost()) return absl::OkStatus();
  EndIdleRunners();
  return absl::UnavailableError("the tower is lost: its process was killed, or stopped answering");
}

void TowerSession::EndIdleRunners() const {
  const absl::MutexLock lock(mutex_);
  idle_.clear();
}

TowerSession::Seat::Seat(const TowerSession& session) : session_(session) {
  ++session_.seats_;
  ++all_seats;
}

TowerSession::Seat::~Seat() {
  --session_.seats_;
  --all_seats;
}

bool TowerSession::Crowded(size_t more) const {
  return seats_ + more > kLeastRunners && all_seats + more > most_seats;
}

// After a cutover, the old tower's are of no more use.
bool TowerSession::EndAnotherTowersRunner() const {
  if (all_seats == seats_) return false;
  Sessions& sessions = AllSessions();
  const absl::MutexLock lock(sessions.mutex);
  return std::ranges::any_of(sessions.open, [this](const TowerSession* other) {
    const absl::MutexLock theirs(other->mutex_);
    if (other == this || other->idle_.empty() || other->seats_ <= kLeastRunners) return false;
    other->idle_.pop_back();
    return true;
  });
}

absl::StatusOr<std::unique_ptr<TowerSession::Runner>> TowerSession::TakeRunner(
    bool fresh, bool yields, Pipe::Patience patience) const {
  std::unique_ptr<Runner> runner;
  for (absl::Duration wait, waited; runner == nullptr; waited += wait) {
    if (yields && waited > kLongestYield)
      return absl::ResourceExhaustedError(
          "other requests keep all the tower's processes that there is memory for");
    const auto available = [&]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
      const size_t wanted = yields ? 2 : 1;
      return idle_.size() >= wanted || !Crowded(wanted - idle_.size());
    };
    absl::ReleasableMutexLock lock(mutex_);
    if (wait > absl::ZeroDuration()) mutex_.AwaitWithTimeout(absl::Condition(&available), wait);
    if (!available()) {
      lock.Release();
      wait = EndAnotherTowersRunner() ? absl::ZeroDuration() : kSeatRecheck;
    } else if (!idle_.empty() && (!fresh || Crowded(1))) {
      runner = std::move(idle_.back());
      idle_.pop_back();
      if (!fresh) return runner;
      runner = std::make_unique<Runner>(*this);
    } else {
      runner = std::make_unique<Runner>(*this);
    }
  }
  absl::StatusOr<Pipe> pipe = host_->ForkRunner(patience);
  RETURN_IF_ERROR(Health());
  RETURN_IF_ERROR(pipe.status());
  runner->pipe.emplace(*std::move(pipe));
  return runner;
}

// The runs of one call, on their way to their results.
class TowerSession::Runs {
 public:
  Runs(const TowerSession& session, pb::TowerCall call, double least_seconds)
      : session_(session),
        call_(std::move(call)),
        least_seconds_(least_seconds),
        results_(call_.runs_size()) {
    open_.reserve(results_.size());
    for (const pb::TowerRun& run : call_.runs()) open_.push_back({open_.size(), run.cpu_seconds()});
    call_.mutable_memory()->set_tensors(tensor_bytes);
    call_.mutable_memory()->set_heap(heap_bytes);
    call_.mutable_memory()->set_pool(pool_bytes);
  }

  std::vector<pb::TowerResult> Finish() && {
    const double began = tower_seconds;
    // A runner that left no word may have been killed while it was idle, so a new one gets another try.
    for (int silent = 0; !open_.empty();) {
      silent = Attempt(/*fresh=*/silent > 0) ? 0 : silent + 1;
      if (silent < 2) continue;
      if (open_.size() == 1)
        Fail(0, absl::UnavailableError("the tower's processes are being killed, or cannot be started"));
      // Nothing says which run ends them, if any does.
      while (!open_.empty()) RunAlone(Remove(0));
    }
    for (Removed& run : cut_short_) {
      if (tower_seconds - began + run.first.cpu_seconds <= kSecondChances) {
        RunAlone(std::move(run));
      } else {
        results_[run.first.place] = Failed(
            absl::ResourceExhaustedError("other requests took the time that the tower needs for this one"));
      }
    }
    return std::move(results_);
  }

 private:
  struct Due {
    size_t place;
    double cpu_seconds;
  };
  using Removed = std::pair<Due, pb::TowerRun>;

  // False if the runner ended without a word. Whatever one computed before it died is dropped.
  bool Attempt(bool fresh) {
    auto patience = session_.host_->PatientFor(
        static_cast<int>((session_.published_ ? kLongestSilence : kLongestSilenceOfExport) / Pipe::kTick));
    absl::StatusOr<std::unique_ptr<Runner>> taken = session_.TakeRunner(fresh, call_.rest() > 0, patience);
    if (!taken.ok()) {
      while (!open_.empty()) Fail(0, taken.status());
      return true;
    }
    Runner& runner = **taken;
    pb::TowerReply reply;
    const Instant sent = BootClock::now();
    if (!runner.pipe->Send(call_, patience) || !runner.pipe->Receive(reply, patience))
      return Blame(runner.pipe->last_words(), BootClock::now() - sent);
    const int done = reply.results_size();
    if (done == 0 || done > call_.runs_size()) return false;
    for (size_t i = 0; pb::TowerResult& result : *reply.mutable_results())
      results_[open_[i++].place].Swap(&result);
    tower_seconds += reply.cpu_seconds();
    call_.mutable_runs()->DeleteSubrange(0, done);
    open_.erase(open_.begin(), open_.begin() + done);
    runner.memory.Set(kRunnerBytes + reply.kept_bytes());
    if (const absl::MutexLock lock(session_.mutex_); !reply.ends() && !session_.Crowded(0))
      session_.idle_.push_back(*std::move(taken));
    return true;
  }

  bool Blame(Pipe::LastWords words, std::chrono::duration<double> took) {
    if (words.signal == 0 || words.run >= open_.size()) return false;
    const double given = call_.runs(static_cast<int>(words.run)).cpu_seconds();
    std::string cause = "the tower failed on this request: " + DescribeCrash(words.signal);
    if (words.signal == SIGPROF) {
      cause = absl::StrFormat("the tower was stopped after %.0f ms of CPU on this request", 1e3 * given);
      tower_seconds += given;
      for (pb::TowerRun& run : *call_.mutable_runs())
        run.set_cpu_seconds(std::max(run.cpu_seconds() / 4, least_seconds_));
      if (given < open_[words.run].cpu_seconds) {
        cut_short_.push_back(Remove(words.run));
        return true;
      }
    }
    LOG_EVERY_N_SEC(WARNING, 60) << "a request is refused: " << cause;
    pb::TowerResult& result = results_[open_[words.run].place];
    Fail(words.run, absl::InvalidArgumentError(cause));
    result.set_over_limit(words.signal == SIGPROF);
    result.set_cpu_seconds(std::min(took.count(), given) + kNewRunnerSeconds);
    return true;
  }

  Removed Remove(ptrdiff_t i) {
    const auto run = call_.mutable_runs()->begin() + i;
    Removed removed(open_[i], std::move(*run));
    call_.mutable_runs()->erase(run);
    open_.erase(open_.begin() + i);
    return removed;
  }

  void Fail(ptrdiff_t i, const absl::Status& why) { results_[Remove(i).first.place] = Failed(why); }

  void RunAlone(Removed run) {
    pb::TowerCall call;
    call.set_ports(call_.ports());
    call.set_rest(call_.rest());
    run.second.set_cpu_seconds(run.first.cpu_seconds);
    *call.add_runs() = std::move(run.second);
    results_[run.first.place] = std::move(session_.Run(std::move(call), least_seconds_)[0]);
  }

  const TowerSession& session_;
  pb::TowerCall call_;
  const double least_seconds_;
  std::vector<pb::TowerResult> results_;
  std::vector<Due> open_;  // for each run that is still in the call
  std::vector<Removed> cut_short_;
};

std::vector<pb::TowerResult> TowerSession::Run(pb::TowerCall call, double least_seconds) const {
  return Runs(*this, std::move(call), least_seconds).Finish();
}

}  // namespace genpin
