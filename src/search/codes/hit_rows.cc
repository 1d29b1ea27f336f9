#include "search/codes/hit_rows.h"

#include <Eigen/Core>
#include <limits>

#include "absl/container/flat_hash_map.h"
#include "base/raw_bytes.h"

namespace genpin {
namespace {

using Steps = Eigen::Array<int16_t, Eigen::Dynamic, 1>;

}  // namespace

void AppendHitRow(int64_t id, std::span<const float> row, std::string& bytes) {
  const Eigen::Map<const Eigen::ArrayXf> values(row.data(), std::ssize(row));
  const float step = std::max(values.abs().maxCoeff() / INT16_MAX, std::numeric_limits<float>::min());
  thread_local Steps steps;
  steps = (values * (1 / step)).cast<int16_t>();
  Append(bytes, &id);
  Append(bytes, &step);
  Append(bytes, steps.data(), row.size());
}

bool ReadHitRows(std::span<const std::string_view> entries, std::span<const int64_t> ids,
                 std::span<float> rows) {
  if (ids.empty()) return true;
  const size_t dim = rows.size() / ids.size();
  absl::flat_hash_map<int64_t, float*> wanted(ids.size());
  for (size_t i = 0; i < ids.size(); ++i) wanted[ids[i]] = &rows[i * dim];
  Steps steps(dim);
  for (std::string_view entry : entries) {
    for (; entry.size() >= HitRowBytes(dim); entry.remove_prefix(HitRowBytes(dim))) {
      std::string_view bytes = entry;
      int64_t id = 0;
      float step = 0;
      Consume(bytes, &id);
      const auto place = wanted.extract(id);
      if (place.empty()) continue;
      Consume(bytes, &step);
      Consume(bytes, steps.data(), dim);
      Eigen::Map<Eigen::ArrayXf>(place.mapped(), steps.size()) = steps.cast<float>() * step;
    }
  }
  return wanted.empty();
}

}  // namespace genpin
