#include "roles/replica/circular_scan.h"

#include <algorithm>
#include <utility>

namespace genpin {
namespace {

// Reading a slice costs about as much as scanning it for so many queries, and no lighter load saves that.
constexpr size_t kReadingInQueries = 32;

}  // namespace

Duration CircularScan::Slice::DueToLoad(Duration time) const {
  return time * queries / (queries + kReadingInQueries);
}

void CircularScan::Join(QueuedScan scan) {
  Member& member = members_.emplace_back(Member{.scan = std::move(scan)});
  std::vector<QueuedScan::Target>& targets = member.scan.targets;
  std::ranges::sort(targets, {}, &QueuedScan::Target::shard);
  for (const QueuedScan::Target& target : targets)
    member.slices_to_take += (target.shard->data().runs() + slice_runs_ - 1) / slice_runs_;

  // It goes on from its last slice that the cursor has passed, or else from its very last.
  const auto ahead = std::ranges::upper_bound(targets, cursor_.shard, {},
                                              [](const auto& target) { return target.shard.get(); });
  member.target = (ahead == targets.begin() ? targets.end() : ahead) - targets.begin() - 1;
  const ServedShard* const shard = targets[member.target].shard.get();
  member.next = {shard, shard == cursor_.shard ? cursor_.run : shard->data().runs()};
  MoveOn(member);
  Await(member.next);
}

void CircularScan::MoveOn(Member& member) const {
  member.next.run += slice_runs_;
  while (member.next.run >= member.next.shard->data().runs()) {
    member.target = (member.target + 1) % member.scan.targets.size();
    member.next = {member.scan.targets[member.target].shard.get(), 0};
  }
}

void CircularScan::Await(Place place) {
  const auto distance = [this](Place to) { return std::pair(to <= cursor_, to); };
  if (next_.shard == nullptr || distance(place) < distance(next_)) next_ = place;
}

void CircularScan::Take(Slice& slice) {
  slice.place = cursor_ = std::exchange(next_, {});
  slice.runs = std::min(slice_runs_, cursor_.shard->data().runs() - cursor_.run);
  slice.readers.clear();
  slice.queries = 0;
  ++slices_under_way_;
  for (auto member = members_.begin(); member != members_.end(); ++member) {
    if (member->slices_to_take > 0 && member->next == cursor_) {
      QueuedScan& scan = member->scan;
      slice.readers.push_back({member, scan.job.get(), scan.targets[member->target].eligible.get()});
      slice.queries += scan.job->size();
      ++member->slices_under_way;
      --member->slices_to_take;
      MoveOn(*member);
    }
    if (member->slices_to_take > 0) Await(member->next);
  }
}

void CircularScan::Finish(const Slice& slice, Instant began, Instant now, Members& ended) {
  --slices_under_way_;
  for (const Slice::Reader& reader : slice.readers) {
    QueuedScan& scan = reader.member->scan;
    scan.cpu += (now - began) * scan.job->size() / std::max<size_t>(1, slice.queries);
    if (--reader.member->slices_under_way > 0 || reader.member->slices_to_take > 0) continue;
    const Duration beyond_usual = std::max(Duration(), now - scan.arrived - kUsualPass);
    scan.queued = slice.DueToLoad(beyond_usual);
    ended.splice(ended.end(), members_, reader.member);
  }
}

void CircularScan::Expire(Instant now, Members& ended) {
  next_ = {};
  for (auto later = members_.begin(); later != members_.end();) {
    const auto member = later++;
    if (member->slices_to_take == 0) continue;
    if (now < member->scan.expires) {
      Await(member->next);
      continue;
    }
    member->scan.dropped = true;
    member->slices_to_take = 0;
    if (member->slices_under_way == 0) ended.splice(ended.end(), members_, member);
  }
}

}  // namespace genpin
