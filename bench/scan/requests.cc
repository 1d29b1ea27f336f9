#include "requests.h"

#include <fstream>

#include "absl/log/check.h"
#include "base/json.h"
#if __has_include("search/filter/from_request.h")
#include "search/filter/from_request.h"
#endif

namespace genpin {

Requests::Requests(const Path& directory, const pb::IndexDescription& index, uint32_t count)
    : vectors_(ReadArray<float>(directory / "requests.f32")),
      exclusions_(ReadArray<int64_t>(directory / "exclusions.i64")) {
  std::span<const int64_t> rest = exclusions_;
  const MatrixView vectors = ViewOf(vectors_, index.dim());
  for (Eigen::Index i = 0; i < vectors.rows(); ++i) {
    queries_.push_back({RowOf(vectors, i), count, rest.subspan(1, rest[0])});
    rest = rest.subspan(1 + rest[0]);
  }
#if __has_include("search/filter/from_request.h")
  std::ifstream lines(directory / "requests.jsonl");
  std::string line;
  for (size_t i = 0; i < queries_.size() && std::getline(lines, line); ++i) {
    const auto own = std::make_shared<std::pair<v1::CandidatesRequest, Selection>>();
    QCHECK_OK(FromJson(line, own->first));
    own->second = SelectionOf(own->first, index.attributes()).value();
    queries_[i].selection = &own->second;
    selections_.push_back(own);
  }
#endif
}

std::vector<Query> Requests::Take(size_t count) {
  std::vector<Query> queries(count);
  for (Query& query : queries) query = queries_[taken_++ % queries_.size()];
  return queries;
}

}  // namespace genpin
