#include "search/build/lists.h"

#include <algorithm>

#include "absl/functional/function_ref.h"
#include "base/threads.h"
#include "search/build/list_order.h"

namespace genpin {
namespace {

// Gives `body` each part that has any points, their row numbers, and their rows.
void ForEachPart(MatrixView points, std::span<const Part> parts,
                 absl::FunctionRef<void(Part, std::span<const uint32_t>, MatrixView)> body) {
  std::vector<std::vector<uint32_t>> members(parts.empty() ? 0 : std::ranges::max(parts) + 1);
  for (uint32_t row = 0; row < parts.size(); ++row) members[parts[row]].push_back(row);
  for (size_t part = 0; part < members.size(); ++part) {
    if (members[part].size() == parts.size()) {
      body(part, members[part], points);
    } else if (!members[part].empty()) {
      const Matrix own = points(members[part], Eigen::placeholders::all);
      body(part, members[part], ViewOf(Flat(own), own.cols()));
    }
  }
}

}  // namespace

Lists::Lists(MatrixView points, std::span<const Part> parts, std::span<const size_t> counts) {
  std::vector<float> all;
  ForEachPart(points, parts, [&](Part part, std::span<const uint32_t>, MatrixView own) {
    Centroids trained = Centroids::Train(own, counts[part]);
    std::vector<uint32_t> numbers(trained.rows().rows());
    for (const uint32_t list : OrderLists(trained.rows())) {
      numbers[list] = all.size() / points.cols();
      std::ranges::copy(RowOf(trained.rows(), list), std::back_inserter(all));
    }
    parts_.emplace(part, OfPart{std::move(trained), std::move(numbers)});
  });
  centroids_ = ViewOf(all, points.cols());
}

void Lists::Assign(MatrixView points, std::span<const Part> parts, std::span<Nearest> out) const {
  ForEachPart(points, parts, [&](Part part, std::span<const uint32_t> rows, MatrixView own) {
    std::vector<Nearest> nearest(rows.size());
    const auto& [centroids, numbers] = parts_.at(part);
    centroids.Assign(own, nearest);
    for (size_t i = 0; i < rows.size(); ++i)
      out[rows[i]] = {numbers[nearest[i].centroid], nearest[i].distance};
  });
}

std::vector<Nearest> Lists::AssignAll(MatrixView points, std::span<const Part> parts) const {
  constexpr size_t kChunk = 8192;
  std::vector<Nearest> all(parts.size());
  ParallelFor((all.size() + kChunk - 1) / kChunk, [&](size_t chunk) {
    const size_t first = chunk * kChunk;
    const size_t size = std::min(kChunk, all.size() - first);
    Assign(ViewOf(Flat(points).subspan(first * points.cols(), size * points.cols()), points.cols()),
           parts.subspan(first, size), std::span(all).subspan(first, size));
  });
  return all;
}

}  // namespace genpin
