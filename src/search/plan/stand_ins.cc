#include "search/plan/stand_ins.h"

#include <algorithm>

namespace genpin {
namespace {

// An old count is too low, which only lowers a threshold.
constexpr Duration kCountLife = std::chrono::seconds(2);
constexpr Duration kUntilAskingAgain = std::chrono::milliseconds(100);
constexpr size_t kPicks = 32'768;
// Added items get stand-ins once they are this share of the others that pass.
constexpr double kLeastShare = 0.2;

TopCounts CountsOf(const Sample& sample) {
  std::vector<TopCounts::Entry> entries;
  TopCounts::Pick(
      sample.attributes().attributes(), kPicks, [&](size_t item) { return sample.weight(item); }, entries);
  return TopCounts(std::move(entries));
}

double InRange(const TopCounts& counts, const Condition& condition) {
  const double above =
      condition.max == INT64_MAX ? 0 : counts.AtLeast(condition.attribute, condition.max + 1);
  return std::max(0., counts.AtLeast(condition.attribute, condition.min) - above);
}

}  // namespace

UploadStandIns::UploadStandIns(const Sample& sample) : own_(CountsOf(sample)) {}

bool UploadStandIns::ClaimAsking(Instant now) {
  Instant due = next_asking_.load(std::memory_order_relaxed);
  return now >= due && next_asking_.compare_exchange_strong(due, now + kUntilAskingAgain);
}

// Added items are spread evenly over the shards.
void UploadStandIns::NoteAdded(std::span<const std::string_view> counts, uint32_t shards, Instant now) {
  std::vector<TopCounts::Entry> entries;
  size_t replies = 0;
  for (const std::string_view bytes : counts) replies += TopCounts::Parse(bytes, entries) ? 1 : 0;
  if (replies == 0) return;
  for (TopCounts::Entry& entry : entries)
    entry.items *= static_cast<float>(shards) / static_cast<float>(replies);
  auto added = entries.empty() ? nullptr : std::make_shared<const TopCounts>(std::move(entries));
  next_asking_ = now + kCountLife;
  const absl::MutexLock lock(mutex_);
  added_.swap(added);
}

// Only one condition is widened, or else the same added items would count twice.
std::optional<Filter> UploadStandIns::For(const Filter& filter) const {
  const absl::ReaderMutexLock lock(mutex_);
  if (added_ == nullptr) return std::nullopt;
  std::optional<size_t> widened;
  Value lower_min = 0;
  double highest_share = kLeastShare;
  for (size_t i = 0; i < filter.size(); ++i) {
    const Condition& condition = filter[i];
    if (condition.min == INT64_MIN || !condition.any_of.empty()) continue;
    const double added = InRange(*added_, condition);
    const double share = added / std::max(1., InRange(own_, condition));
    if (share < highest_share) continue;
    const std::optional<Value> min =
        own_.ReachedBy(condition.attribute, own_.AtLeast(condition.attribute, condition.min) + added);
    if (!min || *min >= condition.min) continue;
    widened = i;
    lower_min = *min;
    highest_share = share;
  }
  if (!widened) return std::nullopt;
  Filter wider = filter;
  wider[*widened].min = lower_min;
  return wider;
}

}  // namespace genpin
