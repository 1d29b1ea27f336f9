// One query's hits in fewer bytes: about 14 each for a feed's, in place of 22. Nothing is rounded, and any
// ids, scores and values can be packed. Only their order changes. See journal/packed-hits.md.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "search/codes/messages.h"

namespace genpin {

// Fewer would hardly pay for the form's own header.
inline constexpr size_t kLeastPackedHits = 16;

// Appends `hits`, which are at least that many. `header` says whether they have chances and values.
void PackHits(const HitsHeader& header, std::span<const Hit> hits, std::string& out);

// Whether UnpackHits may be given these bytes. It reads only their beginning.
bool MayUnpack(const HitsHeader& header, std::string_view packed);
// `hits` are as many as the header says, and as Hit() makes them. Damaged bytes give wrong hits, but nothing
// outside them is read.
void UnpackHits(const HitsHeader& header, std::string_view packed, std::span<Hit> hits);

}  // namespace genpin
