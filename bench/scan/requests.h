#pragma once

#include <memory>
#include <string>
#include <vector>

#include "search/plan/search_batch.h"

namespace genpin {

template <class T>
std::vector<T> ReadArray(const Path& path) {
  const std::string file = ReadFile(path).value();
  std::vector<T> values(file.size() / sizeof(T));
  std::string_view bytes = file;
  Consume(bytes, values.data(), values.size());
  return values;
}

// The queries of a directory that catalogs.py has filled. If it has a requests.jsonl, they take their
// filters, caps and Bloom filters from its lines.
class Requests {
 public:
  Requests(const Path& directory, const pb::IndexDescription& index, uint32_t count);

  // The file repeats.
  std::vector<Query> Take(size_t count);

 private:
  const std::vector<float> vectors_;
  const std::vector<int64_t> exclusions_;
  std::vector<std::shared_ptr<const void>> selections_;
  std::vector<Query> queries_;
  size_t taken_ = 0;
};

}  // namespace genpin
