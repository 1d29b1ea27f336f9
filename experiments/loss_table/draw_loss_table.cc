// Prints src/search/codes/loss_table_128.h, and a summary of the tables on standard error.
// usage: draw_loss_table DRAWS [FILE [DIM]]
// FILE keeps the draws, so that other chances can be tried without drawing again.
#include <fstream>
#include <iostream>

#include "absl/strings/escaping.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_split.h"
#include "mean_bounds.h"
#include "search/codes/loss_table.h"

namespace genpin {
namespace {

void Summarise(const LossTable& table, size_t dim) {
  const LossTable::ByDepth cheapest = table.CheapestShapes(dim, std::sqrt(1.4 / dim), 6);
  for (int depth = 0; depth < kDepths; depth += 6) {
    absl::FPrintF(stderr, "%.2f: shapes %2d %2d, cut %3d, bars", CosineAtDepth(depth),
                  table.least_shapes[depth], cheapest[depth], table.cuts[depth]);
    for (size_t shape = 0; shape < kShapes.size(); ++shape)
      absl::FPrintF(
          stderr, " %3d",
          table.starts[shape][depth] == 0 ? -1 : kShapes[shape].Highest() - table.starts[shape][depth]);
    for (const int lead : {0, 4, 8, 16})
      absl::FPrintF(stderr, " %.0e", ChanceOf(table.Code(depth, std::max(0, depth - lead))));
    std::cerr << "\n";
  }
}

void Run(uint64_t count, const std::string& path, size_t dim) {
  LossDraws draws{.dim = dim, .draws = count};
  const auto size = static_cast<std::streamsize>(std::span(draws.lost).size_bytes());
  if (!std::ifstream(path, std::ios::binary).read(reinterpret_cast<char*>(draws.lost.data()), size)) {
    draws = LossDraws::Draw(dim, count, dim);
    std::ofstream(path, std::ios::binary).write(reinterpret_cast<const char*>(draws.lost.data()), size);
  }
  const LossTable table = LossTable::From(draws);
  Summarise(table, dim);
  std::cerr << "What static bars would be at a chance of 1e-12, for the last shape and the sieve:\n";
  const auto shortfalls = ShortfallBounds(dim, kShapes.back().look, 1e-12);
  const auto sums = SieveBounds(dim, 1e-12);
  for (int depth = 0; depth < kDepths; depth += 12) {
    absl::FPrintF(stderr, "%.2f: bar %.0f, cut %.0f\n", CosineAtDepth(depth), shortfalls[depth],
                  sums[depth] / CutUnit(CodeAxes(dim)));
  }

  absl::PrintF(
      "// LossTable::From(LossDraws::Draw(128, %d, 128)).Bytes(), in base 64. experiments/loss_table prints "
      "this file.\n"
      "#pragma once\n\n#include <string_view>\n\nnamespace genpin {\n\ninline constexpr std::string_view "
      "kLossTable128 =",
      count);
  for (const std::string_view line : absl::StrSplit(absl::Base64Escape(table.Bytes()), absl::ByLength(100)))
    absl::PrintF("\n    \"%s\"", line);
  absl::PrintF(";\n\n}  // namespace genpin\n");
}

}  // namespace
}  // namespace genpin

int main(int argc, char** argv) {
  genpin::Run(static_cast<uint64_t>(std::stod(argv[1])), argc > 2 ? argv[2] : "",
              argc > 3 ? std::stoi(argv[3]) : 128);
}
