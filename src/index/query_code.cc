#include "index/query_code.h"

#include <algorithm>
#include <numeric>
#include <vector>

#include "index/kernels.h"

namespace genpin {
namespace {

CodeSums Sum(const int8_t* codes, size_t head_width, size_t width) {
  return {std::accumulate(codes, codes + head_width, 0),
          std::accumulate(codes + head_width, codes + width, 0)};
}

}  // namespace

QueryCode::QueryCode(std::span<const float> rotated, size_t head_width)
    : body(QueryBodyBytes(rotated.size(), false), '\0') {
  const size_t width = CodeWidth(rotated.size());
  auto* codes = reinterpret_cast<int8_t*>(body.data());
  header.scale = Quantize(rotated, codes).scale;
  header.sums = Sum(codes, head_width, width);
  header.head_share = Dot(rotated.data(), rotated.data(), std::min(head_width, rotated.size()));

  constexpr int kHalf = kFineSteps / 2;
  const float inverse = 1 / header.scale;
  std::vector<int8_t> fine(width);
  for (size_t i = 0; i < rotated.size(); ++i) {
    const float rest = rotated[i] * inverse - static_cast<float>(codes[i]);
    fine[i] = static_cast<int8_t>(
        std::clamp(static_cast<int>(rest * kFineSteps + kHalf + 0.5F), 0, kFineSteps - 1) - kHalf);
  }
  header.fine_sums = Sum(fine.data(), head_width, width);
  for (size_t i = 0; i < width / 2; ++i) {
    codes[width + i] = static_cast<int8_t>((fine[i] + kHalf) | (fine[width / 2 + i] + kHalf) << 4);
  }
}

}  // namespace genpin
