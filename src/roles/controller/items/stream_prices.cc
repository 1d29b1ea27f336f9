#include "roles/controller/items/stream_prices.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "absl/numeric/int128.h"
#include "base/mix.h"
#include "base/status.h"
#include "rollout/items/batch_columns.h"
#include "search/filter/spelling.h"
#include "search/fresh/prices.h"

namespace genpin {
namespace {

constexpr size_t kMostSampled = 50'000;

}  // namespace

absl::Status StreamPrices::Read(const ItemLog& log, const pb::ItemStream& stream, uint64_t after,
                                uint64_t& budget) {
  if (after < after_) *this = {};
  if (std::exchange(after_, after) < after)
    absl::erase_if(sample_, [&](const auto& one) { return one.second.position <= after; });
  ASSIGN_OR_RETURN(const std::vector<SegmentName> chain, log.ListSegments(stream, std::max(after, through_)));
  unread_.clear();
  for (const SegmentName& name : chain) {
    // The last few are found without a listing, and so have no sizes.
    if (budget == 0 && name.bytes > 0 && read_bytes_ > 0) {
      unread_.push_back(name);
      continue;
    }
    const uint64_t before = read_bytes_;
    RETURN_IF_ERROR(log.ReadSegments(stream, {&name, 1},
                                     [&](const pb::ItemSegment& segment) { return Note(stream, segment); }));
    budget -= std::min(budget, read_bytes_ - before);
    if (unread_.empty()) through_ = name.position;
  }
  return absl::OkStatus();
}

absl::Status StreamPrices::Note(const pb::ItemStream& stream, const pb::ItemSegment& segment) {
  for (const pb::ItemBatch& batch : segment.batches()) {
    const uint64_t position = PositionOf(segment, batch);
    if (position <= after_ || batch.ids().empty()) continue;
    read_bytes_ += batch.ByteSizeLong();
    ASSIGN_OR_RETURN(const Attributes given, ColumnsOf(batch));
    if (!stream.training_run().empty()) {
      const uint32_t each = AddedBytes(stream.dim(), batch.ids_size(), given) / batch.ids_size();
      for (const int64_t id : batch.ids()) Note(id, {position, each});
      continue;
    }
    for (size_t number = 0; const pb::Attribute& attribute : given.schema) {
      const Column& column = given.columns[number++];
      const uint32_t known = FindAttribute(attributes_, attribute.name()).value_or(attributes_.size());
      if (std::cmp_equal(known, attributes_.size())) *attributes_.Add() = attribute;
      const uint64_t texts = batch.columns(static_cast<int>(number) - 1).texts().empty()
                                 ? 0
                                 : given.texts.words().size_bytes() / batch.ids_size();
      for (size_t row = 0; const int64_t id : batch.ids())
        Note(id, {position, static_cast<uint32_t>(ChangedBytes(column[row++].size()) + texts), known});
    }
  }
  return absl::OkStatus();
}

bool StreamPrices::IsSampled(uint64_t key, const Write& write) const { return key % step_ < write.price; }

void StreamPrices::Note(int64_t id, const Write& write) {
  read_price_ += write.price;
  const uint64_t key = Mix(Mix(id) + write.attribute);
  sample_.erase(key);
  if (IsSampled(key, write)) sample_.emplace(key, write);
  while (sample_.size() > kMostSampled) {
    step_ *= 2;
    absl::erase_if(sample_, [&](const auto& one) { return !IsSampled(one.first, one.second); });
  }
}

uint64_t StreamPrices::After(uint64_t position, const Schema& schema) const {
  std::vector<bool> applies;
  for (const pb::Attribute& attribute : attributes_)
    applies.push_back(KnownAttribute(schema, attribute.name()) != nullptr);
  uint64_t price = 0;
  for (const Write& write : std::views::values(sample_)) {
    if (write.position > position && (write.attribute == kAddition || applies[write.attribute]))
      price += std::max<uint64_t>(write.price, step_);
  }
  for (const SegmentName& name : unread_) {
    if (name.position > position)
      price += static_cast<uint64_t>(absl::uint128(name.bytes) * read_price_ / read_bytes_);
  }
  return price;
}

}  // namespace genpin
