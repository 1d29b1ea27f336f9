#include "search/index/index_writer.h"

#include <fcntl.h>

#include <algorithm>
#include <random>
#include <ranges>

#include "absl/strings/str_format.h"
#include "base/json.h"
#include "base/parallel_try.h"
#include "base/sha256.h"
#include "base/status.h"
#include "base/threads.h"
#include "genpin/internal/index.pb.h"
#include "search/index/list_encoder.h"

namespace genpin {
namespace {

template <class T, class Range>
void Extend(std::vector<T>& vector, const Range& more) {
  vector.insert(vector.end(), more.begin(), more.end());
}

class IndexWriter {
 public:
  IndexWriter(const ItemSource& items, const Geometry& geometry, const std::vector<Lists>& dealt,
              Path directory)
      : items_(items),
        geometry_(geometry),
        encoder_(geometry),
        dealt_(dealt),
        directory_(std::move(directory)),
        row_bytes_(items.dim() * sizeof(float)),
        shard_of_(items.ids().size()),
        row_of_(shard_of_.size()),
        rows_in_(dealt.size()),
        centroids_(CodeWidth(items.dim())) {
    for (size_t shard = 0; shard < dealt.size(); ++shard) {
      for (const auto& list : dealt[shard]) {
        for (const uint32_t item : list) shard_of_[item] = shard;
      }
    }
    for (size_t item = 0; item < shard_of_.size(); ++item) row_of_[item] = rows_in_[shard_of_[item]]++;
  }

  // Rows keep their order within a shard, so that each chunk of the input is one write to each file.
  absl::Status WriteRows() {
    for (size_t shard = 0; shard < dealt_.size(); ++shard) {
      pb::FileRef& file = *description_.add_shards();
      file.set_name(absl::StrFormat("shard-%05d.bin", shard));
      ASSIGN_OR_RETURN(SectionWriter writer,
                       SectionWriter::Create(directory_ / file.name(), kShardMagic, items_.dim()));
      rows_offset_ = writer.Reserve(rows_in_[shard] * row_bytes_);
      writers_.push_back(std::move(writer));
    }
    return ForEachChunk(items_, [&](size_t first, Matrix& rows) {
      std::vector<std::vector<uint32_t>> by_shard(dealt_.size());
      for (uint32_t i = 0; i < rows.rows(); ++i) by_shard[shard_of_[first + i]].push_back(i);
      for (size_t shard = 0; shard < by_shard.size(); ++shard) {
        if (by_shard[shard].empty()) continue;
        const Matrix picked = rows(by_shard[shard], Eigen::placeholders::all);
        RETURN_IF_ERROR(
            writers_[shard].file().Write(rows_offset_ + row_of_[first + by_shard[shard][0]] * row_bytes_,
                                         picked.data(), picked.rows() * row_bytes_));
      }
      return absl::OkStatus();
    });
  }

  // Call for each shard in order.
  absl::Status WriteCodes(uint32_t shard) {
    ASSIGN_OR_RETURN(const auto encoded, Encode(shard));
    std::vector<ListHeader> headers;
    std::vector<int8_t> centroids;
    std::vector<BlockHeader> blocks;
    std::vector<uint8_t> heads;
    std::vector<uint8_t> codes;
    std::vector<uint8_t> nibbles;
    std::vector<ItemTag> tags;
    for (const EncodedList& list : encoded) {
      headers.push_back(list.header);
      headers.back().first_block = blocks.size();
      Extend(centroids, list.centroid);
      Extend(heads, list.heads);
      Extend(codes, list.codes);
      Extend(nibbles, list.nibbles);
      for (size_t i = 0; i < list.members.size(); ++i) {
        const uint32_t item = list.members[i];
        tags.push_back({items_.ids()[item], row_of_[item], list.lengths[i]});
        if (i % kBlockSize == 0) blocks.emplace_back(headers.size() - 1, InverseLength(list.lengths[i]));
      }
      tags.resize(blocks.size() * kBlockSize);
      AddRoute(list);
    }
    first_lists_.push_back(traits_.size());
    return writers_[shard].Finish(std::array{shard}, std::array{geometry_.head_width}, headers, centroids,
                                  blocks, heads, codes, nibbles, tags);
  }

  absl::Status WriteRouting() {
    description_.mutable_routing()->set_name("routing.bin");
    ASSIGN_OR_RETURN(SectionWriter writer, SectionWriter::Create(directory_ / description_.routing().name(),
                                                                 kRoutingMagic, items_.dim()));
    const Matrix shapes =
        Eigen::Map<const Matrix>(shapes_.data(), std::ssize(traits_), geometry_.mean.size());
    const Eigen::Index head = std::min<Eigen::Index>(shapes.cols(), geometry_.head_width);
    const Eigen::Index tail = shapes.cols() - head;
    Matrix covariance = Matrix::Zero(shapes.cols(), shapes.cols());
    covariance.topLeftCorner(head, head) = ResidualCovariance(shapes.leftCols(head));
    if (tail > 0) covariance.bottomRightCorner(tail, tail) = ResidualCovariance(shapes.rightCols(tail));
    const size_t places = centroids_.scales().size();
    std::vector<float> traits(kTraits * places);
    for (size_t list = 0; list < traits_.size(); ++list) {
      for (size_t trait = 0; trait < kTraits; ++trait) traits[trait * places + list] = traits_[list][trait];
    }
    writer.Reserve(0);
    return writer.Finish(std::array{geometry_.head_width}, std::span(geometry_.mean.data(), items_.dim()),
                         Flat(geometry_.rotation), Flat(covariance), first_lists_, centroids_.codes(),
                         centroids_.scales(), traits);
  }

  absl::Status Describe(const std::string& training_run) {
    RETURN_IF_ERROR(Seal(*description_.mutable_routing()));
    RETURN_IF_ERROR(ParallelTry(dealt_.size(), [&](size_t shard) {
      return Seal(*description_.mutable_shards(static_cast<int>(shard)));
    }));
    for (int shard = 0; shard < description_.shards_size(); ++shard) {
      description_.add_shard_memory_bytes(description_.shards(shard).bytes() - rows_in_[shard] * row_bytes_);
    }
    description_.set_format(kIndexFormat);
    description_.set_training_run(training_run);
    description_.set_dim(items_.dim());
    description_.set_items(shard_of_.size());
    return WriteFileAtomically(directory_ / "index.json", ToJson(description_));
  }

  std::vector<uint16_t> TakeShards() { return std::move(shard_of_); }

 private:
  // The lists' members are items. Planning takes any run of lists for a sample, so they are shuffled.
  absl::StatusOr<std::vector<EncodedList>> Encode(uint32_t shard) const {
    std::vector<std::vector<EncodedList>> encoded(dealt_[shard].size());
    ASSIGN_OR_RETURN(const Mapping file,
                     MapFile(writers_[shard].file(), rows_offset_ + rows_in_[shard] * row_bytes_));
    const Eigen::Map<const Matrix> all(reinterpret_cast<const float*>(file.get() + rows_offset_),
                                       rows_in_[shard], geometry_.mean.size());
    ParallelFor(encoded.size(), [&](size_t cluster) {
      const std::vector<uint32_t>& items = dealt_[shard][cluster];
      std::vector<uint32_t> rows(items.size());
      std::ranges::transform(items, rows.begin(), [&](uint32_t item) { return row_of_[item]; });
      encoded[cluster] = encoder_.Encode(all(rows, Eigen::placeholders::all));
      for (EncodedList& list : encoded[cluster]) {
        for (uint32_t& member : list.members) member = items[member];
      }
    });
    std::vector<EncodedList> lists;
    std::ranges::move(encoded | std::views::join, std::back_inserter(lists));
    std::ranges::shuffle(lists, std::mt19937(shard));
    return lists;
  }

  void AddRoute(const EncodedList& list) {
    centroids_.Add(list.centroid.data(), list.header.centroid_scale);
    traits_.push_back(list.traits);
    Extend(shapes_, list.shape);
  }

  // A small catalog gives too few samples to fill every direction, so an even part stands in.
  static Matrix ResidualCovariance(const Matrix& shapes) {
    const Matrix sum = Product(shapes.transpose(), shapes);
    const auto samples = static_cast<float>(shapes.rows());
    const auto dim = static_cast<float>(shapes.cols());
    return (sum + sum.trace() / samples * Matrix::Identity(sum.rows(), sum.cols())) / (samples + dim);
  }

  absl::Status Seal(pb::FileRef& reference) const {
    ASSIGN_OR_RETURN(const File file, File::Open(directory_ / reference.name(), O_RDONLY));
    ASSIGN_OR_RETURN(*reference.mutable_sha256(), Sha256OfFile(file.path()));
    ASSIGN_OR_RETURN(const uint64_t bytes, file.Size());
    reference.set_bytes(bytes);
    return file.Sync();
  }

  const ItemSource& items_;
  const Geometry& geometry_;
  const ListEncoder encoder_;
  const std::vector<Lists>& dealt_;
  const Path directory_;
  const size_t row_bytes_;
  std::vector<uint16_t> shard_of_;  // for each item
  std::vector<uint32_t> row_of_;    // for each item, within its shard
  std::vector<uint32_t> rows_in_;   // for each shard
  std::vector<SectionWriter> writers_;
  uint64_t rows_offset_ = 0;
  pb::IndexDescription description_;

  std::vector<uint32_t> first_lists_{0};
  BlockWriter centroids_;
  std::vector<std::array<float, kTraits>> traits_;
  std::vector<float> shapes_;
};

}  // namespace

absl::StatusOr<std::vector<uint16_t>> WriteIndex(const ItemSource& items, const Geometry& geometry,
                                                 const std::vector<Lists>& dealt,
                                                 const std::string& training_run, const Path& directory,
                                                 const Progress& progress) {
  IndexWriter writer(items, geometry, dealt, directory);
  progress("Writing", 0);
  RETURN_IF_ERROR(writer.WriteRows());
  for (uint32_t shard = 0; shard < dealt.size(); ++shard) {
    progress("Writing", 0.3 + 0.5 * shard / static_cast<double>(dealt.size()));
    RETURN_IF_ERROR(writer.WriteCodes(shard));
  }
  RETURN_IF_ERROR(writer.WriteRouting());
  RETURN_IF_ERROR(writer.Describe(training_run));
  progress("Writing", 1);
  return writer.TakeShards();
}

}  // namespace genpin
