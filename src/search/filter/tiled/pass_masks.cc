#include "search/filter/tiled/pass_masks.h"

#include "search/filter/tiled/mask_kernels.h"

namespace genpin {

void PassMasks::Start(size_t first_tile, size_t tiles, size_t queries) {
  first_tile_ = first_tile;
  tiles_ = tiles;
  any_filtered_ = false;
  hidden_.resize(queries);
  shown_.resize(queries);
  all_shown_.resize(tiles, kTileItems);
  if (own_.size() < queries) own_.resize(queries);
}

void PassMasks::Set(size_t query, const Eligibility& base, const Filter& filter,
                    const AttributeIndex& index) {
  const std::span of_base = base.hidden().subspan(first_tile_, tiles_);
  hidden_[query] = of_base.data();
  shown_[query] = all_shown_.data();
  if (filter.empty()) return;
  any_filtered_ = true;
  Own& own = own_[query];
  own.hidden.assign(of_base.begin(), of_base.end());
  for (const Condition& condition : filter) index.Hide(condition, first_tile_, own.hidden);
  own.shown.resize(tiles_);
  CountShown(own.hidden, own.shown.data());
  hidden_[query] = own.hidden.data();
  shown_[query] = own.shown.data();
}

}  // namespace genpin
