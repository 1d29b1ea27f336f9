#include "search/plan/lazy_mask.h"

#include <numeric>

namespace genpin {
namespace {

using Step = MaskProgram::Step;
constexpr size_t kAtOnce = LazyMask::kAtOnce;

MaskProgram& Program() {
  thread_local MaskProgram program;
  return program;
}

// A program runs on consecutive tiles. So this copies what the steps read of the scattered ones side by side,
// which also lets all those trips to memory overlap. Returns how many items are left.
size_t RunAt(std::span<const Step> steps, std::span<const uint32_t> tiles, std::span<Bits> hidden) {
  thread_local MaskProgram program;
  thread_local std::vector<Bits> copies;
  Blocks blocks = 0;
  for (const uint32_t tile : tiles) blocks |= BlockOf(tile);
  size_t masks = 0;
  for (const Step& step : steps) {
    if ((step.blocks & blocks) == 0) continue;
    step.ForEachMask([&](const Bits* mask) {
      for (const uint32_t tile : tiles) __builtin_prefetch(mask + tile);
      ++masks;
    });
  }
  copies.resize(std::max(copies.size(), masks * kAtOnce));
  program.Start(0, tiles.size());
  Bits* next = copies.data();
  for (Step step : steps) {
    if (step.kind >= Step::Kind::kFirstBranch) {
      program.Control(step.kind);
      continue;
    }
    if ((step.blocks & blocks) == 0) continue;
    const Bits* const first = next;
    step.ForEachMask([&](const Bits* mask) {
      for (size_t i = 0; i < tiles.size(); ++i) next[i] = mask[tiles[i]];
      next += kAtOnce;
    });
    if (step.items != nullptr) step.items = first;
    step.ranks = next - (step.digits * kAtOnce);
    step.stride = kAtOnce;
    step.blocks = kAllBlocks;
    program.Add(step);
  }
  std::array<uint16_t, kAtOnce> shown{};
  program.Run(0, hidden, {hidden.data(), shown.data(), 1});
  return std::reduce(shown.begin(), shown.end(), size_t{0});
}

}  // namespace

LazyMask::LazyMask(const AttributeIndex& attributes, const Eligibility& eligible) : attributes_(attributes) {
  for (size_t i = 0; i < kProbed; ++i) {
    probed_[i] = ((2 * i) + 1) * attributes.tiles() / (2 * kProbed);
    hidden_[i] = eligible.HiddenIn(probed_[i]);
  }
  Program().Start(0, attributes.tiles());
}

void LazyMask::Add(const Condition& condition) { attributes_.Compile(condition, Program()); }

size_t LazyMask::Run() {
  Program().FindRoughBounds();
  const std::span steps = Program().steps().subspan(std::exchange(steps_run_, Program().steps().size()));
  size_t shown = 0;
  for (size_t i = 0; i < kProbed; i += kAtOnce)
    shown += RunAt(steps, std::span(probed_).subspan(i, kAtOnce), std::span(hidden_).subspan(i, kAtOnce));
  return shown * attributes_.tiles() / kProbed;
}

void LazyMask::Hide(std::span<const uint32_t> tiles, std::span<Bits> hidden) const {
  if (!tiles.empty()) RunAt(Program().steps().first(steps_run_), tiles, hidden);
}

}  // namespace genpin
