#include "search/plan/sample_filtering.h"

#include <algorithm>
#include <numeric>

namespace genpin {
namespace {

MaskProgram& Program() {
  thread_local MaskProgram program;
  return program;
}

}  // namespace

SampleFiltering::SampleFiltering(const Sample& sample, const Eligibility& eligible, const Filter& filter)
    : attributes_(sample.attributes()),
      hidden_(eligible.hidden().begin(), eligible.hidden().end()),
      shown_(hidden_.size(), kTileItems) {
  // A block is run as a whole, so one possible tile settles it.
  for (size_t tile = 0; tile < hidden_.size(); tile += MaskProgram::kTogether) {
    for (const size_t next = attributes_.NextPossible(filter, tile, hidden_.size()); tile < next; ++tile) {
      hidden_[tile].words.fill(UINT64_MAX);
      shown_[tile] = 0;
    }
  }
  Program().Start(0, hidden_.size());
}

void SampleFiltering::Add(const Condition& condition) { attributes_.Compile(condition, Program()); }

size_t SampleFiltering::Run() {
  constexpr size_t kTogether = MaskProgram::kTogether;
  Program().FindRoughBounds();
  for (size_t tile = 0; tile < hidden_.size();) {
    if (shown_[tile] == 0) {
      ++tile;
      continue;
    }
    const size_t tiles = std::min(kTogether, hidden_.size() - tile);
    Program().Run(tile, std::span(hidden_).subspan(tile, tiles), {&hidden_[tile], &shown_[tile], 1});
    tile += tiles;
  }
  Program().Start(0, hidden_.size());
  return std::reduce(shown_.begin(), shown_.end(), size_t{0});
}

}  // namespace genpin
