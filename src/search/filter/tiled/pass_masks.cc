#include "search/filter/tiled/pass_masks.h"

#include <algorithm>

namespace genpin {

void PassMasks::Start(const Eligibility& every_item, const AttributeIndex& index, size_t first_tile,
                      size_t tiles) {
  every_item_ = &every_item;
  index_ = &index;
  first_tile_ = first_tile;
  tiles_ = tiles;
  size_ = filtered_ = 0;
  differ_ = false;
  made_.fill(-static_cast<ptrdiff_t>(kTogether));
}

void PassMasks::Add(const Eligibility* base, const Filter& filter, FoundLists* found) {
  // With fewer, keeping what was found takes as long as it saves.
  constexpr size_t kLeastPasses = 3;
  if (size_ == queries_.size()) queries_.emplace_back();
  Query& own = queries_[size_++];
  own = {.base = base == nullptr ? every_item_ : base, .filter = filter.empty() ? nullptr : &filter};
  differ_ |= own.filter != nullptr || own.base != queries_[0].base;
  if (found == nullptr || found->most_bytes() == 0 || index_->tiles() < kLeastPasses * tiles_) return;
  index_->LookUp(filter, *found);
  own.found = found;
}

// It comes after all calls of Add, so threads that begin on a shard together have shared its look-ups out.
void PassMasks::Compile() {
  for (const Query& own : std::span(queries_).first(size_)) {
    if (own.filter == nullptr) continue;
    if (filtered_ == programs_.size()) programs_.emplace_back();
    MaskProgram& program = programs_[filtered_++];
    program.Start(first_tile_, tiles_, own.found);
    index_->CompileRoughly(*own.filter, program);
    program.Shrink();
  }
  MaskProgram::FindBounds(std::span(programs_).first(filtered_));
}

void PassMasks::Make(size_t tile) {
  constexpr size_t kSpare = 128;
  constexpr size_t kMostTurns = 8;  // since not every query takes the same steps
  stride_ = size_ | 1U;             // or a query's masks would share a set of the cache
  hidden_.resize(std::max(hidden_.size(), 2 * kTogether * stride_));
  shown_.resize(hidden_.size() + kSpare);
  if (made_[newer_] < 0) Compile();
  newer_ = 1 - newer_;
  made_[newer_] = static_cast<ptrdiff_t>(tile);
  const size_t row = RowOf(tile);
  const size_t tiles = std::min(kTogether, first_tile_ + tiles_ - tile);
  MaskProgram::Turn turn{0, static_cast<uint32_t>(std::min<size_t>(filtered_, kMostTurns))};
  for (size_t query = 0, program = 0; query < size_; ++query) {
    const Query& own = queries_[query];
    const std::span base = own.base->hidden().subspan(tile, tiles);
    if (own.filter != nullptr) {
      programs_[program++].Run(tile, base, {&hidden_[row + query], &shown_[row + query], stride_}, turn);
      turn.own = turn.own + 1 == turn.of ? 0 : turn.own + 1;
      continue;
    }
    for (size_t i = 0; i < tiles; ++i) {
      hidden_[row + (i * stride_) + query] = base[i];
      shown_[row + (i * stride_) + query] = kTileItems;
    }
  }
}

}  // namespace genpin
