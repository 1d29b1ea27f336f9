#include "roles/gateway/api/outbox.h"

#include "absl/log/check.h"
#include "io/grpc/protocol.h"

namespace genpin {
namespace {

// A client can start on one message while the next is on its way.
constexpr size_t kMessageBytes = 256 << 10;
// Well under the 4 MiB that a gRPC client accepts by default.
constexpr size_t kMaxParcelBytes = size_t{1} << 20;

}  // namespace

std::vector<Parcel> Pack(const v1::ResponseBatch& outcomes, Instant write_by, net::Account& account,
                         PortMetrics metrics) {
  std::vector<Parcel> parcels;
  const auto pack = [&](const v1::ResponseBatch& batch) {
    Parcel& parcel = parcels.emplace_back(batch.SerializeAsString(), write_by, Unsent(batch, metrics));
    parcel.charge = net::Charge(account, sizeof parcel + parcel.bytes.capacity());
  };
  if (outcomes.ByteSizeLong() <= kMaxParcelBytes) {
    pack(outcomes);
    return parcels;
  }
  v1::ResponseBatch single;
  const auto pack_single = [&] {
    pack(single);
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

void AppendJoined(std::vector<Parcel> parcels, std::string& out) {
  size_t bytes = 0;
  for (Parcel& parcel : parcels) {
    if (BootClock::now() > parcel.write_by) {
      v1::ResponseBatch late;
      CHECK(late.ParseFromString(parcel.bytes));
      Withhold(late, TooLateToSend());
      parcel.answers.Refused(absl::StatusCode::kDeadlineExceeded);
      parcel.bytes = late.SerializeAsString();
    }
    parcel.answers.Sent();
    bytes += parcel.bytes.size();
  }
  rpc::AppendPrefix(bytes, out);
  out.reserve(out.size() + bytes);
  for (const Parcel& parcel : parcels) out += parcel.bytes;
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
