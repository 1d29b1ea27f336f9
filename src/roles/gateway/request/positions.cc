#include "roles/gateway/request/positions.h"

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "io/sections/position.h"

namespace genpin {
namespace {

constexpr std::chrono::milliseconds kLife{10};

}  // namespace

uint64_t PositionOf(const RoundResult& result) {
  uint64_t position = result.answers.empty() ? 0 : UINT64_MAX;
  for (const RoundResult::Answered& answer : result.answers)
    position = std::min(position, PositionIn(answer.sections, SectionId::kPosition));
  return position;
}

absl::Status BehindAttributes(uint64_t position) {
  return absl::UnavailableError(
      absl::StrCat("a shard has no copy that has read the change of attributes at position ", position,
                   " of the item log"));
}

void SeenPosition::Note(uint64_t position, Instant now) {
  if (position == this->position() && now < old_from_.load(std::memory_order_relaxed)) return;
  position_.store(position, std::memory_order_relaxed);
  old_from_.store(now + kLife, std::memory_order_relaxed);
}

bool SeenPosition::WorthAsking(uint64_t wanted, Instant now) {
  if (wanted <= position()) return true;
  Instant old_from = old_from_.load(std::memory_order_relaxed);
  return now >= old_from && old_from_.compare_exchange_strong(old_from, now + kLife);
}

}  // namespace genpin
