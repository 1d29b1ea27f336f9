// A xor table (Graf and Lemire, 2020): an id's hash names a block and three of its cells, and those are set
// so that their xor is the low byte of the id's shard. The section has a Header, the Blocks, and their cells.
#include "search/format/shard_guide.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstring>
#include <numeric>
#include <ranges>

#include "base/raw_bytes.h"
#include "base/threads.h"
#include "search/format/homes.h"

namespace genpin {
namespace {

struct Header {
  uint64_t salt;
  uint64_t blocks;
};

using Block = ShardGuide::Block;

// So that a block is made within a core's cache.
constexpr size_t kIdsInBlock = 16'384;
// With so many cells, nine seeds in ten work.
constexpr double kCellsForAnId = 1.23;
constexpr size_t kSpareCells = 33;
constexpr uint32_t kMostSeeds = 64;

uint64_t HashOf(int64_t id, uint64_t salt) { return Mix(id ^ salt); }

size_t Below(uint64_t count, uint64_t hash) { return absl::Uint128High64(absl::uint128(hash) * count); }

// One in each third.
std::array<size_t, 3> CellsOf(uint64_t hash, const Block& block) {
  const uint64_t own = Mix(hash + block.seed);
  return {Below(block.third, own), block.third + Below(block.third, std::rotl(own, 21)),
          (size_t{2} * block.third) + Below(block.third, std::rotl(own, 42))};
}

// A cell that only one id has can be set for that id whatever its other two are. So such ids are taken away
// one by one, and their cells set in the reverse order. False if some are left.
bool SetCells(std::span<const uint64_t> hashes, std::span<const uint8_t> bytes, const Block& block,
              std::span<char> cells) {
  struct Users {
    uint32_t count;
    uint32_t mixed;  // the xor of their numbers
  };
  std::vector<Users> users(cells.size());
  for (uint32_t i = 0; i < hashes.size(); ++i) {
    for (const size_t cell : CellsOf(hashes[i], block))
      users[cell] = {users[cell].count + 1, users[cell].mixed ^ i};
  }
  std::vector<size_t> unseen(cells.size());
  std::iota(unseen.begin(), unseen.end(), 0);
  std::vector<std::pair<uint32_t, size_t>> taken;
  while (!unseen.empty()) {
    const size_t own = unseen.back();
    unseen.pop_back();
    if (users[own].count != 1) continue;
    const uint32_t i = taken.emplace_back(users[own].mixed, own).first;
    for (const size_t cell : CellsOf(hashes[i], block)) {
      users[cell] = {users[cell].count - 1, users[cell].mixed ^ i};
      if (users[cell].count == 1) unseen.push_back(cell);
    }
  }
  if (taken.size() < hashes.size()) return false;
  for (const auto& [i, own] : std::views::reverse(taken)) {
    const auto [a, b, c] = CellsOf(hashes[i], block);
    cells[own] = static_cast<char>(bytes[i] ^ cells[a] ^ cells[b] ^ cells[c]);
  }
  return true;
}

}  // namespace

std::string ShardGuideSection(std::span<const int64_t> ids, std::span<const uint16_t> shards, uint64_t salt) {
  const Header header{salt, 1 + (ids.size() / kIdsInBlock)};
  std::vector<std::vector<uint32_t>> members(header.blocks);
  for (std::vector<uint32_t>& own : members) own.reserve(ids.size() / header.blocks * 21 / 20);
  for (uint32_t item = 0; const int64_t id : ids)
    members[Below(header.blocks, HashOf(id, salt))].push_back(item++);

  std::vector<Block> blocks;
  uint64_t cells = 0;
  for (const std::vector<uint32_t>& own : members) {
    const auto third =
        static_cast<uint32_t>(((kCellsForAnId * static_cast<double>(own.size())) + kSpareCells) / 3);
    blocks.push_back({cells, third, 0});
    cells += uint64_t{3} * third;
  }
  const size_t cells_at = sizeof header + std::span(blocks).size_bytes();
  std::string section(cells_at + cells, 0);
  std::atomic<bool> failed = false;
  ParallelFor(blocks.size(), [&](size_t number) {
    std::vector<uint64_t> hashes;
    std::vector<uint8_t> bytes;
    for (const uint32_t item : members[number]) {
      hashes.push_back(HashOf(ids[item], salt));
      bytes.push_back(static_cast<uint8_t>(shards[item]));
    }
    Block& block = blocks[number];
    const std::span own = std::span(section).subspan(cells_at + block.first_cell, size_t{3} * block.third);
    while (!failed && !SetCells(hashes, bytes, block, own)) {
      if (++block.seed == kMostSeeds) failed = true;
    }
  });
  if (failed) return "";
  std::memcpy(section.data(), &header, sizeof header);
  std::memcpy(section.data() + sizeof header, blocks.data(), std::span(blocks).size_bytes());
  return section;
}

std::optional<ShardGuide> ShardGuide::Of(std::span<const char> section) {
  ShardGuide guide;
  if (section.empty()) return guide;
  std::string_view rest(section.data(), section.size());
  Header header{};
  if (!Consume(rest, &header) || header.blocks == 0 || header.blocks > rest.size() / sizeof(Block))
    return std::nullopt;
  guide.salt_ = header.salt;
  guide.blocks_.resize(header.blocks);
  Consume(rest, guide.blocks_.data(), header.blocks);
  guide.cells_ = rest;
  for (const Block& block : guide.blocks_) {
    if (block.third == 0 || block.first_cell > guide.cells_.size() ||
        block.third > (guide.cells_.size() - block.first_cell) / 3)
      return std::nullopt;
  }
  return guide;
}

uint8_t ShardGuide::LowByteOfShard(int64_t id) const {
  const uint64_t hash = HashOf(id, salt_);
  const Block& block = blocks_[Below(blocks_.size(), hash)];
  const char* const cells = &cells_[block.first_cell];
  const auto [a, b, c] = CellsOf(hash, block);
  return static_cast<uint8_t>(cells[a] ^ cells[b] ^ cells[c]);
}

std::vector<uint32_t> ShardGuide::ShardsWithout(std::span<const int64_t> ids, uint32_t shards) const {
  if (blocks_.empty()) return {};
  std::vector<bool> may_hold(shards);
  for (const int64_t id : ids) {
    may_hold[HomeShard(id, shards)] = true;
    for (uint32_t shard = LowByteOfShard(id); shard < shards; shard += UINT8_MAX + 1) may_hold[shard] = true;
  }
  std::vector<uint32_t> others;
  for (uint32_t shard = 0; shard < shards; ++shard) {
    if (!may_hold[shard]) others.push_back(shard);
  }
  return others;
}

}  // namespace genpin
