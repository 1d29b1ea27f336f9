#include "frontend/outbox.h"

#include "absl/log/check.h"
#include "frontend/outcomes.h"
#include "grpc/slice.h"

namespace genpin {
namespace {

// Well under the 4 MiB that a gRPC client accepts by default.
constexpr size_t kMessageBytes = size_t{1} << 20;

// `bytes` is the result of the batch's last ByteSizeLong, which also cached its parts' sizes.
grpc::Slice Serialise(const v1::ResponseBatch& batch, size_t bytes) {
  grpc_slice slice = grpc_slice_malloc(bytes);
  batch.SerializeWithCachedSizesToArray(GRPC_SLICE_START_PTR(slice));
  return {slice, grpc::Slice::STEAL_REF};
}

}  // namespace

std::vector<Parcel> Pack(const v1::ResponseBatch& outcomes, Instant write_by) {
  const size_t bytes = outcomes.ByteSizeLong();
  if (bytes <= kMessageBytes) return {{Serialise(outcomes, bytes), write_by}};

  std::vector<Parcel> parcels;
  v1::ResponseBatch single;
  const auto pack_single = [&] {
    parcels.push_back({Serialise(single, single.ByteSizeLong()), write_by});
    single.Clear();
  };
  for (const v1::CandidatesResponse& response : outcomes.responses()) {
    *single.add_responses() = response;
    pack_single();
  }
  for (const v1::Refusal& refusal : outcomes.refusals()) {
    *single.add_refusals() = refusal;
    pack_single();
  }
  return parcels;
}

grpc::ByteBuffer Join(std::vector<Parcel> parcels) {
  std::vector<grpc::Slice> slices;
  slices.reserve(parcels.size());
  // Refusing takes time, in which a parcel that was checked before could become late.
  for (bool refused = true; std::exchange(refused, false);) {
    const Instant now = BootClock::now();
    for (Parcel& parcel : parcels) {
      if (now <= parcel.write_by) continue;
      v1::ResponseBatch late;
      CHECK(late.ParseFromArray(parcel.bytes.begin(), static_cast<int>(parcel.bytes.size())));
      RefuseIfLate(late, parcel.write_by);
      parcel = {Serialise(late, late.ByteSizeLong()), Instant::max()};
      refused = true;
    }
  }
  for (Parcel& parcel : parcels) slices.push_back(std::move(parcel.bytes));
  return {slices.data(), slices.size()};
}

void Outbox::Push(Parcel parcel) {
  bytes_ += parcel.bytes.size();
  parcels_.push_back(std::move(parcel));
}

std::vector<Parcel> Outbox::TakeMessage() {
  std::vector<Parcel> message;
  size_t taken = 0;
  while (!parcels_.empty() && (message.empty() || taken + parcels_.front().bytes.size() <= kMessageBytes)) {
    taken += parcels_.front().bytes.size();
    message.push_back(std::move(parcels_.front()));
    parcels_.pop_front();
  }
  bytes_ -= taken;
  return message;
}

}  // namespace genpin
