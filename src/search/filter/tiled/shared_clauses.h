// A program's steps fall into clauses, each of which hides items by itself. Users share languages, ratings
// and rough bounds, and the vectors of one request share everything. So a pass works each distinct clause out
// once for a block, and a query's mask is only the union of a few of those.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "search/filter/tiled/mask_fetcher.h"
#include "search/filter/tiled/mask_program.h"

namespace genpin {

// One thread's working memory. All programs have the same first tile, from which tiles count here.
class SharedClauses {
 public:
  void Clear();
  // For a program that is wanted in those blocks. Appends its clauses' numbers, and points into `steps`.
  void Add(std::span<const MaskProgram::Step> steps, Blocks blocks, std::vector<uint32_t>& numbers);
  // After the last Add.
  void Close();

  // For the block that starts at `tile`.
  void Make(size_t tile);
  // Writes a program's masks in that block, where it is wanted. They last until the next call.
  void Get(std::span<const uint32_t> numbers, const Bits** masks);

  // Says which block is next. Call FetchSome for each tile until then.
  void Foresee(size_t tile) { fetcher_.Begin(tile); }
  void FetchSome() { fetcher_.FetchSome(); }

 private:
  using Steps = std::span<const MaskProgram::Step>;
  struct Clause {
    Steps steps;
    Blocks blocks;
    uint32_t uses;
  };
  // A filter's further steps make one clause, which bounds the memory.
  static constexpr size_t kMostOfAProgram = 12;
  static constexpr int kSlotBits = 10;

  uint32_t NumberOf(Steps steps);

  std::vector<Clause> clauses_;
  // By hash, the latest such clause plus 1. A collision only repeats some work.
  std::array<uint16_t, 1 << kSlotBits> slots_{};
  MaskFetcher fetcher_;
  // Numbers of the clauses that are a mask as they stand, of the others that have several uses, and of those
  // of them that the block needs.
  std::vector<uint32_t> masks_;
  std::vector<uint32_t> shared_;
  std::vector<uint32_t> wanted_;
  size_t tile_ = 0;
  // By clause. One that has a single use is null, and is worked out only then, in the nearest cache.
  std::vector<const Bits*> hidden_;
  std::vector<MaskBlock> made_;
  std::array<MaskBlock, kMostOfAProgram> own_;
};

}  // namespace genpin
