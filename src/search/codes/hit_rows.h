// The vectors of a query's hits, as they travel in SectionId::kHitRows: for each an id, a float32 step, and
// its values as int16 multiples of that.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

namespace genpin {

constexpr size_t HitRowBytes(size_t dim) { return sizeof(int64_t) + sizeof(float) + (dim * sizeof(int16_t)); }

void AppendHitRow(int64_t id, std::span<const float> row, std::string& bytes);

// Fills `rows` [ids, dim] from some entries of that section. False if they lack one of the distinct `ids`.
bool ReadHitRows(std::span<const std::string_view> entries, std::span<const int64_t> ids,
                 std::span<float> rows);

}  // namespace genpin
