#include "search/filter/tiled/shared_clauses.h"

#include <algorithm>
#include <bit>

#include "search/codes/messages.h"

namespace genpin {
namespace {

using Step = MaskProgram::Step;

// How many steps the first clause has.
size_t ClauseSize(std::span<const Step> steps) {
  size_t size = 0;
  for (int depth = 0; const Step& step : steps) {
    ++size;
    depth +=
        (step.kind == Step::Kind::kFirstBranch ? 1 : 0) - (step.kind == Step::Kind::kEndBranches ? 1 : 0);
    if (depth == 0 && step.kind != Step::Kind::kList) break;
  }
  return size;
}

// Its items are then all that it hides.
bool IsOneMask(std::span<const Step> steps) {
  return steps.size() == 1 && steps[0].kind == Step::Kind::kHide;
}

}  // namespace

void SharedClauses::Clear() {
  clauses_.clear();
  slots_.fill(0);
}

uint32_t SharedClauses::NumberOf(Steps steps) {
  uint64_t hash = 0;
  for (const Step& step : steps) {
    hash += std::bit_cast<uintptr_t>(step.items) + std::bit_cast<uintptr_t>(step.ranks) + step.first +
            (uint64_t{step.end} << 20U);
    hash *= 0x9e37'79b9'7f4a'7c15;
  }
  uint16_t& slot = slots_[hash >> (64 - kSlotBits)];
  if (slot == 0 || !std::ranges::equal(clauses_[slot - 1].steps, steps)) {
    clauses_.emplace_back(steps, 0);
    slot = clauses_.size();
  }
  return slot - 1;
}

void SharedClauses::Add(Steps steps, Blocks blocks, std::vector<uint32_t>& numbers) {
  static_assert(kMostOfAProgram * kMostQueries < UINT16_MAX);
  for (size_t count = 1; !steps.empty(); ++count) {
    const size_t size = count < kMostOfAProgram ? ClauseSize(steps) : steps.size();
    clauses_[numbers.emplace_back(NumberOf(steps.first(size)))].blocks |= blocks;
    steps = steps.subspan(size);
  }
}

void SharedClauses::Close() {
  fetcher_.Clear();
  for (const auto [steps, blocks] : clauses_) fetcher_.Add(steps, blocks);
  wanted_.resize(clauses_.size());
  hidden_.resize(clauses_.size());
}

void SharedClauses::Make(size_t tile) {
  static constexpr MaskBlock kNone{};
  fetcher_.Finish(tile);
  const Blocks block = BlockOf(tile);
  size_t count = 0;
  for (uint32_t number = 0; const auto [steps, blocks] : clauses_) {
    const bool is_one_mask = IsOneMask(steps);
    hidden_[number] = is_one_mask && (steps[0].blocks & block) != 0 ? steps[0].items + tile : kNone.data();
    wanted_[count] = number++;
    count += !is_one_mask && (blocks & block) != 0 ? 1 : 0;
  }
  made_.resize(std::max(made_.size(), count));
  for (MaskBlock* next = made_.data(); const uint32_t number : std::span(wanted_).first(count)) {
    HideBy(clauses_[number].steps, tile, *next);
    hidden_[number] = next++->data();
  }
}

}  // namespace genpin
