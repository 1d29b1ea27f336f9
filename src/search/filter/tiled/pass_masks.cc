#include "search/filter/tiled/pass_masks.h"

#include <algorithm>

namespace genpin {

const Bits PassMasks::kAllHidden = [] {
  Bits all;
  all.words.fill(UINT64_MAX);
  return all;
}();

void PassMasks::Start(const Eligibility& every_item, const AttributeIndex& index, size_t first_tile,
                      size_t tiles) {
  every_item_ = &every_item;
  index_ = &index;
  first_tile_ = first_tile;
  tiles_ = tiles;
  size_ = 0;
  differ_ = compiled_ = false;
  made_.fill(-static_cast<ptrdiff_t>(kBlockTiles));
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
  constexpr size_t kSpare = 128;
  compiled_ = true;
  stride_ = size_ | 1U;  // or a query's masks would share a set of the cache
  hidden_.resize(std::max(hidden_.size(), 2 * kBlockTiles * stride_));
  shown_.resize(hidden_.size() + kSpare);
  visitors_.resize(size_);
  const std::span queries = std::span(queries_).first(size_);
  programs_.resize(std::max(programs_.size(), size_));
  size_t used = 0;
  wanted_ = 0;
  for (Query& own : queries) {
    if (own.filter != nullptr) {
      MaskProgram& program = programs_[used];
      program.Start(first_tile_, tiles_, own.found);
      own.possible = index_->CompileRoughly(*own.filter, program);
      if (own.possible == 0) continue;
      program.Shrink();
      ++used;
    }
    wanted_ |= own.possible;
  }
  MaskProgram::FindBounds(std::span(programs_).first(used));
  clauses_.Clear();
  numbers_.clear();
  for (const MaskProgram* program = programs_.data(); Query& own : queries) {
    if (own.filter == nullptr || own.possible == 0) continue;
    own.first = numbers_.size();
    clauses_.Add(program++->steps(), own.possible, numbers_);
    own.end = numbers_.size();
  }
  clauses_.Close();
  joined_.resize(numbers_.size() + 1);
}

size_t PassMasks::NextWanted(size_t tile) {
  if (!differ_) return tile;
  if (!compiled_) Compile();
  size_t own = tile - first_tile_;
  while (own < tiles_ && (wanted_ & BlockOf(own)) == 0) own += kBlockTiles - (own % kBlockTiles);
  return first_tile_ + std::min(own, tiles_);
}

void PassMasks::Make(size_t tile) {
  if (!compiled_) Compile();
  const size_t own_tile = (tile - first_tile_) / kBlockTiles * kBlockTiles;
  tile = first_tile_ + own_tile;
  clauses_.Make(own_tile);
  newer_ = 1 - newer_;
  made_[newer_] = static_cast<ptrdiff_t>(tile);
  const size_t row = RowOf(tile);
  const size_t tiles = std::min(kBlockTiles, tiles_ - own_tile);
  std::fill_n(&shown_[row], tiles * stride_, 0);
  size_t count = 0;
  for (size_t query = 0; query < size_; ++query) {
    visitors_[count] = query;
    count += (queries_[query].possible & BlockOf(own_tile)) != 0 ? 1 : 0;
  }
  for (const uint32_t query : std::span(visitors_).first(count)) {
    const Query& own = queries_[query];
    const std::span base = own.base->hidden().subspan(tile, tiles);
    if (own.filter != nullptr) {
      const size_t joined = 1 + own.end - own.first;
      joined_[0] = WholeBlock(base, spare_);
      clauses_.Get(std::span(numbers_).subspan(own.first, joined - 1), joined_.data() + 1);
      JoinMasks(std::span(joined_).first(joined), tiles,
                {&hidden_[row + query], &shown_[row + query], stride_});
      continue;
    }
    for (size_t i = 0; i < tiles; ++i) {
      hidden_[row + (i * stride_) + query] = base[i];
      shown_[row + (i * stride_) + query] = kTileItems;
    }
  }
  if (const size_t next = NextWanted(tile + tiles) - first_tile_; next < tiles_) clauses_.Foresee(next);
}

}  // namespace genpin
