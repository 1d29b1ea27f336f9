#include "roles/replica/scanner.h"

#include <algorithm>
#include <latch>
#include <utility>

#include "base/status.h"
#include "base/threads.h"

namespace genpin {
namespace {

// Splitting makes each scan shallower, and so dearer. It pays only where one core could not keep up.
constexpr double kSliceSeconds = 0.003;

}  // namespace

absl::StatusOr<std::unique_ptr<Resident>> ReplicaGeneration::Load(const LocalGeneration& files) {
  auto loaded = std::make_unique<ReplicaGeneration>();
  ASSIGN_OR_RETURN(loaded->data, Shard::Open(files.manifest.index(), files.manifest.calibration().settings(),
                                             files.shard, files.shard_file));
  return loaded;
}

FrameScanner::Result FrameScanner::Scan(const Shard& shard, std::span<const Frame* const> requests) {
  std::vector<std::string_view> sections;
  double bytes = 1;
  for (const Frame* request : requests) {
    sections.insert(sections.end(), request->sections.begin(), request->sections.end());
    bytes += request->header.body_bytes;
  }
  const auto answers = std::make_shared<std::vector<std::string>>(sections.size());

  std::vector<Slice> slices(SliceCount(bytes, sections.size()));
  for (size_t i = 0; i < slices.size(); ++i) {
    const size_t first = sections.size() * i / slices.size();
    const size_t count = sections.size() * (i + 1) / slices.size() - first;
    slices[i] = {std::span(sections).subspan(first, count), std::span(*answers).subspan(first, count)};
  }
  const Instant began = BootClock::now();
  Run(shard, slices);
  const std::chrono::duration<double> took = BootClock::now() - began + Duration(1);

  Result result;
  double cpu_seconds = 0;
  for (const Slice& slice : slices) {
    cpu_seconds += slice.cpu_seconds;
    result.stats += slice.stats;
    result.queries += slice.queries;
  }
  seconds_per_byte_ += (cpu_seconds / bytes - seconds_per_byte_) / 4;
  cores_gained_ += (cpu_seconds / took.count() - cores_gained_) / 4;

  const auto time_us = static_cast<uint32_t>(1e6 * cpu_seconds / static_cast<double>(slices.size()));
  auto next = answers->cbegin();
  for (const Frame* request : requests) {
    const auto first = std::exchange(next, next + std::ssize(request->sections));
    const auto cpu_us = static_cast<uint32_t>(1e6 * cpu_seconds * request->header.body_bytes / bytes);
    result.replies.push_back(
        {.header = {.time_us = time_us, .cpu_us = cpu_us}, .sections = {first, next}, .storage = answers});
  }
  return result;
}

size_t FrameScanner::SliceCount(double bytes, size_t sections) {
  const auto wanted = static_cast<size_t>(bytes * seconds_per_byte_ / kSliceSeconds);
  // On a busy machine more threads gain no more cores, so the count grows only while it pays.
  const auto useful = static_cast<size_t>(2.25 * cores_gained_);
  return 1 + helpers_.GrowTo(std::max<size_t>(1, std::min({wanted, useful, cores_, sections})) - 1);
}

void FrameScanner::Run(const Shard& shard, std::span<Slice> slices) {
  std::latch done(std::ssize(slices));
  auto scan = [&](Slice& slice) {
    const double began = ThreadCpuSeconds();
    thread_local Scanner scanner;
    std::vector<std::unique_ptr<ScanJob>> jobs;
    std::vector<ScanJob*> well_formed;
    for (const std::string_view request : slice.requests) {
      if (!jobs.emplace_back(ScanJob::Parse(request, shard.dim()))) continue;
      well_formed.push_back(jobs.back().get());
      slice.queries += jobs.back()->size();
    }
    slice.stats = scanner.Scan(shard, 0, shard.runs(), well_formed);
    for (size_t i = 0; i < jobs.size(); ++i) slice.replies[i] = jobs[i] ? jobs[i]->Reply() : "";
    slice.cpu_seconds = ThreadCpuSeconds() - began;
    done.count_down();
  };
  for (Slice& slice : slices.subspan(1)) helpers_.Post([&] { scan(slice); });
  scan(slices.front());
  done.wait();
}

}  // namespace genpin
