#include "rollout/record/takedowns/takedown_lookahead.h"

#include <algorithm>
#include <utility>

#include "base/status.h"

namespace genpin {
namespace {

// A step of more than this part of its list takes too much memory to be kept beside it.
constexpr size_t kLongestStepShare = 3;

size_t IdsOf(const TakedownStep& step) { return step.changes.added.size() + step.changes.removed.size(); }

}  // namespace

absl::Status TakedownLookahead::ReadNewest(const TakedownLog& log, const Takedowns& applied) {
  const Version start{.key = applied.key(), .list = applied};
  if (const auto at = std::ranges::find(versions_, start.key, &Version::key); at != versions_.end()) {
    *versions_.erase(versions_.begin(), at) = start;
  } else if (applied.version >= versions_.front().key.version) {
    versions_ = {start};
  }
  if (!lost_.empty() && lost_.back().key.version <= applied.version) lost_.clear();

  ASSIGN_OR_RETURN(const uint64_t stored, log.Newest());
  if (stored <= applied.version) {
    newest_ = start.key;
    return absl::OkStatus();
  }
  const TakedownKey last = versions_.back().key;
  const absl::Status status = stored > last.version ? Extend(log, stored, versions_) : log.CheckHolds(last);
  if (status.ok()) newest_ = versions_.back().key;
  if (!absl::IsDataLoss(status) || last == start.key) return status;
  Versions afresh = {start};
  RETURN_IF_ERROR(Extend(log, stored, afresh));
  newest_ = afresh.back().key;
  if (std::ranges::find(versions_, newest_, &Version::key) == versions_.end())
    lost_ = std::exchange(versions_, std::move(afresh));
  return absl::OkStatus();
}

absl::Status TakedownLookahead::Extend(const TakedownLog& log, uint64_t newest, Versions& versions) {
  ASSIGN_OR_RETURN(std::vector<TakedownStep> steps, log.ReadSteps({newest}, versions.back().key));
  std::optional<size_t> last_long;
  for (TakedownStep& read : steps) {
    const auto step = std::make_shared<const TakedownStep>(std::move(read));
    if (IdsOf(*step) > kMostIdsUnapplied) last_long = versions.size();
    versions.push_back({.key = step->key, .step = step});
  }
  if (!last_long) return absl::OkStatus();
  Version& last = versions[*last_long];
  Takedowns list = *FindIn(versions, last.key);
  for (Version& version : versions) {
    if (version.step) version.list.reset();
  }
  if (IdsOf(*last.step) > list.ids->size() / kLongestStepShare) last.step = nullptr;
  last.list = std::move(list);
  return absl::OkStatus();
}

std::optional<Takedowns> TakedownLookahead::Find(const TakedownKey& wanted) const {
  std::optional<Takedowns> list = FindIn(versions_, wanted);
  return list ? list : FindIn(lost_, wanted);
}

std::optional<Takedowns> TakedownLookahead::FindIn(const Versions& versions, const TakedownKey& wanted) {
  const auto last = std::ranges::find(versions, wanted, &Version::key);
  if (last == versions.end()) return std::nullopt;
  std::vector<const TakedownStep*> steps;
  auto at = last;
  for (; !at->list; --at) steps.push_back(at->step.get());
  std::ranges::reverse(steps);
  return at->list->AfterEach(steps);
}

}  // namespace genpin
