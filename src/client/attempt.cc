#include "client/attempt.h"

#include <array>

#include "genpin/v1/candidates.pb.h"
#include "google/protobuf/io/coded_stream.h"

namespace genpin {
namespace {

using google::protobuf::io::CodedOutputStream;

// Protobuf's keys, which hold a field's number and its wire type. These take one byte each.
constexpr char kTagKey = v1::CandidatesRequest::kTagFieldNumber << 3;
constexpr char kTimeoutKey = v1::CandidatesRequest::kTimeoutMsFieldNumber << 3;
constexpr char kRequestsKey = (v1::RequestBatch::kRequestsFieldNumber << 3) | 2;

void AppendField(char key, uint64_t value, std::string& out) {
  std::array<uint8_t, 10> varint{};
  const uint8_t* end = CodedOutputStream::WriteVarint64ToArray(value, varint.data());
  out += key;
  out.append(reinterpret_cast<const char*>(varint.data()), end - varint.data());
}

}  // namespace

// Of a field that is given twice, the last value counts.
void Attempt::AppendRequest(std::string& out) const {
  out += *request;
  AppendField(kTagKey, tag, out);
  AppendField(kTimeoutKey, timeout_ms, out);
}

void Attempt::AppendToBatch(std::string& out) const {
  AppendField(kRequestsKey, RequestBytes(), out);
  AppendRequest(out);
}

size_t Attempt::RequestBytes() const {
  return request->size() + 2 + CodedOutputStream::VarintSize64(tag) +
         CodedOutputStream::VarintSize32(timeout_ms);
}

}  // namespace genpin
