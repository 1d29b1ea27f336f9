#include "dealing/mapped_index.h"

#include <fcntl.h>
#include <immintrin.h>
#include <sys/mman.h>

#include <cstring>

#include "absl/log/check.h"
#include "index/local_index.h"

namespace genpin {
namespace {

constexpr size_t kArenaBytes = size_t{1} << 30;

Mapping Reserve(size_t bytes) {
  void* start =
      mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  PCHECK(start != MAP_FAILED);
  return {static_cast<std::byte*>(start), Unmap{bytes}};
}

template <class... T>
void BindSections(const std::byte* file, std::span<const T>&... spans) {
  const auto* extent = reinterpret_cast<const SectionHeader*>(file)->sections.data();
  ((spans = {reinterpret_cast<const T*>(file + extent->offset), extent->bytes / sizeof(T)}, ++extent), ...);
}

// Where the first four of a vector's codes lie in a run of blocks.
size_t InBlocks(size_t place, size_t width) {
  return place / kBlockSize * kBlockSize * width + place % kBlockSize * 4;
}

}  // namespace

Arena::Arena() : memory_(Reserve(kArenaBytes)) { madvise(memory_.get(), kArenaBytes, MADV_HUGEPAGE); }

std::byte* Arena::TakeBytes(size_t bytes) {
  std::byte* start = memory_.get() + used_;
  used_ += (bytes + 63) / 64 * 64;
  CHECK_LE(used_, kArenaBytes);
  return start;
}

void Arena::Evict() const {
  for (size_t at = 0; at < used_; at += 64) _mm_clflushopt(memory_.get() + at);
  _mm_mfence();
}

MappedIndex::MappedIndex(const Path& directory) {
  const pb::IndexDescription description = ReadIndexDescription(directory).value();
  table_ =
      std::make_shared<RoutingTable>(RoutingTable::Open(directory / description.routing().name()).value());
  items_ = description.items();
  const size_t row_bytes = table_->dim * sizeof(float);
  for (const auto& file : description.shards())
    stride_ = std::max(stride_, (file.bytes() / row_bytes | 4095) + 1);
  range_ = Reserve(table_->shards() * stride_ * row_bytes);
  for (const auto& reference : description.shards()) {
    const File file = File::Open(directory / reference.name(), O_RDONLY).value();
    std::byte* start = range_.get() + files_.size() * stride_ * row_bytes;
    // Populated, since a replica that has served for a while takes no page faults.
    PCHECK(mmap(start, reference.bytes(), PROT_READ, MAP_SHARED | MAP_FIXED | MAP_POPULATE, file.descriptor(),
                0) == start);
    ShardFile& shard = files_.emplace_back();
    BindSections(start, shard.rows, shard.number, shard.head_width, shard.lists, shard.heads, shard.codes,
                 shard.nibbles, shard.tags);
    shard_of_.insert(shard_of_.end(), shard.lists.size(), files_.size() - 1);
  }
}

std::vector<Piece> MappedIndex::AsBuilt(size_t shard) const {
  std::vector<Piece> pieces;
  for (uint32_t list = table_->first_lists[shard]; list < table_->first_lists[shard + 1]; ++list) {
    pieces.push_back({list});
  }
  return pieces;
}

std::span<const ItemTag> MappedIndex::Tags(uint32_t list) const {
  const ShardFile& file = files_[shard_of_[list]];
  const ListHeader& header = file.lists[list - table_->first_lists[shard_of_[list]]];
  return file.tags.subspan(header.first_block * kBlockSize, header.size);
}

std::vector<float> MappedIndex::Centroid(uint32_t list) const {
  const uint8_t* codes = &table_->codes[InBlocks(list, CodeWidth(table_->dim))];
  std::vector<float> centroid(table_->dim);
  for (size_t i = 0; i < centroid.size(); ++i) {
    const int code = codes[i / 4 * 64 + i % 4] - kCodeBias;
    centroid[i] = table_->scales[list] * static_cast<float>(code);
  }
  return centroid;
}

ShardFile MappedIndex::Assemble(std::span<const Piece> pieces, Arena& arena) const {
  const auto lists = arena.Take<ListHeader>(pieces.size());
  size_t places = 0;
  for (size_t i = 0; i < pieces.size(); ++i) {
    const auto [list, first, step] = pieces[i];
    lists[i] = files_[shard_of_[list]].lists[list - table_->first_lists[shard_of_[list]]];
    lists[i].first_block = places / kBlockSize;
    lists[i].size = (lists[i].size + step - 1 - first) / step;
    places += BlocksFor(lists[i].size) * kBlockSize;
  }
  const size_t head = table_->head_width[0];
  const size_t width = CodeWidth(table_->dim);
  const auto heads = arena.Take<uint8_t>(places * head);
  const auto codes = arena.Take<uint8_t>(places * width);
  const auto nibbles = arena.Take<uint8_t>(places * width / 2);
  const auto tags = arena.Take<ItemTag>(places);
  std::ranges::fill(heads, kCodeBias);
  std::ranges::fill(codes, kCodeBias);
  std::ranges::fill(tags, ItemTag{});
  for (uint32_t i = 0; i < pieces.size(); ++i) {
    const size_t shard = shard_of_[pieces[i].list];
    const ShardFile& file = files_[shard];
    size_t from = Tags(pieces[i].list).data() - file.tags.data() + pieces[i].first;
    const size_t first = lists[i].first_block * kBlockSize;
    for (size_t to = first; to < first + lists[i].size; ++to, from += pieces[i].step) {
      for (size_t at = 0; at < head * kBlockSize; at += 64) {
        std::memcpy(&heads[InBlocks(to, head) + at], &file.heads[InBlocks(from, head) + at], 4);
      }
      std::memcpy(&codes[to * width], &file.codes[from * width], width);
      std::memcpy(&nibbles[to * width / 2], &file.nibbles[from * width / 2], width / 2);
      tags[to] = {file.tags[from].id, static_cast<uint32_t>(shard * stride_ + file.tags[from].row), i};
    }
  }
  return {.dim = table_->dim,
          .rows = {files_.front().rows.data(), std::to_address(files_.back().rows.end())},
          .head_width = table_->head_width,
          .lists = lists,
          .heads = heads,
          .codes = codes,
          .nibbles = nibbles,
          .tags = tags};
}

}  // namespace genpin
