#include "roles/gateway/scatter/division.h"

#include <utility>

namespace genpin {
namespace {

// The reader, and the place within its stretch.
std::pair<size_t, double> Locate(std::span<const Reader> readers, double place, bool only_fit) {
  double total = 0;
  for (const Reader& reader : readers) total += reader.fit || !only_fit ? reader.cores : 0;
  std::pair<size_t, double> found;
  double left = place * total;
  for (size_t i = 0; i < readers.size() && left >= 0; ++i) {
    if (only_fit && !readers[i].fit) continue;
    found = {i, left / readers[i].cores};
    left -= readers[i].cores;
  }
  return found;
}

}  // namespace

size_t ReaderAt(std::span<const Reader> readers, double place) {
  const auto [usual, within] = Locate(readers, place, /*only_fit=*/false);
  return readers[usual].fit ? usual : Locate(readers, within, /*only_fit=*/true).first;
}

}  // namespace genpin
