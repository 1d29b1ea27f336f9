#include "search/index/query_code.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "search/index/kernels.h"

namespace genpin {

QueryCode::QueryCode(std::span<const float> rotated, size_t head_width, char* body) : body(body) {
  auto* codes = reinterpret_cast<int8_t*>(body);
  const FineRow row = QuantizeFinely(rotated, MaxMagnitude(rotated) / kMaxCode, codes,
                                     reinterpret_cast<uint8_t*>(codes) + CodeWidth(rotated.size()));
  header.scale = row.coarse.scale;
  header.fine_sum = row.fine_sum;
  header.head_sum = std::accumulate(codes, codes + head_width, 0);
  header.tail_sum = row.coarse.sum - header.head_sum;
  const auto tail = rotated.subspan(std::min(head_width, rotated.size()));
  header.tail_length = std::sqrt(Dot(tail.data(), tail.data(), tail.size()));
}

}  // namespace genpin
