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
    clauses_.emplace_back(steps, 0, 0);
    slot = clauses_.size();
  }
  return slot - 1;
}

void SharedClauses::Add(Steps steps, Blocks blocks, std::vector<uint32_t>& numbers) {
  static_assert(kMostOfAProgram * kMostQueries < UINT16_MAX);
  for (size_t count = 1; !steps.empty(); ++count) {
    const size_t size = count < kMostOfAProgram ? ClauseSize(steps) : steps.size();
    const uint32_t number = numbers.emplace_back(NumberOf(steps.first(size)));
    clauses_[number].blocks |= blocks;
    ++clauses_[number].uses;
    steps = steps.subspan(size);
  }
}

void SharedClauses::Close() {
  fetcher_.Clear();
  masks_.clear();
  shared_.clear();
  for (uint32_t number = 0; const auto& [steps, blocks, uses] : clauses_) {
    fetcher_.Add(steps, blocks);
    if (IsOneMask(steps)) {
      masks_.push_back(number);
    } else if (uses > 1) {
      shared_.push_back(number);
    }
    ++number;
  }
  wanted_.resize(shared_.size());
  hidden_.assign(clauses_.size(), nullptr);
}

void SharedClauses::Make(size_t tile) {
  static constexpr MaskBlock kNone{};
  fetcher_.Finish(tile);
  const Blocks block = BlockOf(tile);
  tile_ = tile;
  for (const uint32_t number : masks_) {
    const Step& step = clauses_[number].steps[0];
    hidden_[number] = (step.blocks & block) != 0 ? step.items + tile : kNone.data();
  }
  size_t count = 0;
  for (const uint32_t number : shared_) {
    wanted_[count] = number;
    count += (clauses_[number].blocks & block) != 0 ? 1 : 0;
  }
  made_.resize(std::max(made_.size(), count));
  for (MaskBlock* next = made_.data(); const uint32_t number : std::span(wanted_).first(count)) {
    HideBy(clauses_[number].steps, tile, *next);
    hidden_[number] = next++->data();
  }
}

void SharedClauses::Get(std::span<const uint32_t> numbers, const Bits** masks) {
  for (MaskBlock* next = own_.data(); const uint32_t number : numbers) {
    if (hidden_[number] == nullptr) HideBy(clauses_[number].steps, tile_, *next);
    *masks++ = hidden_[number] == nullptr ? next++->data() : hidden_[number];
  }
}

}  // namespace genpin
