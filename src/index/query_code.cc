#include "index/query_code.h"

#include <algorithm>

#include "index/messages.h"

namespace genpin {

QueryCode::QueryCode(std::span<const float> rotated) : body(QueryBodyBytes(rotated.size(), false), '\0') {
  const size_t width = CodeWidth(rotated.size());
  auto* codes = reinterpret_cast<int8_t*>(body.data());
  const CodeRow coarse = Quantize(rotated, codes);
  sum = coarse.sum;
  scale = coarse.scale;
  const float inverse = 1 / scale;
  const auto fine = [&](size_t i) {
    const float rest = i < rotated.size() ? rotated[i] * inverse - static_cast<float>(codes[i]) : 0;
    return std::clamp(static_cast<int>((rest + 0.5F) * kFineSteps + 0.5F), 0, kFineSteps - 1);
  };
  for (size_t i = 0; i < width / 2; ++i)
    body[width + i] = static_cast<char>(fine(i) | fine(width / 2 + i) << 4);
}

}  // namespace genpin
