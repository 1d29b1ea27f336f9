#include "roles/replica/added/parked_changes.h"

#include <fcntl.h>

#include <cstring>

#include "absl/hash/hash.h"
#include "absl/log/log.h"
#include "base/status.h"

namespace genpin {
namespace {

constexpr size_t kChains = 200'000;
constexpr size_t kBytesAtOnce = 1 << 20;

uint32_t ChainOf(int64_t id) { return absl::HashOf(id) % kChains; }
uint64_t CheckOf(std::string_view record) { return absl::HashOf(record.substr(sizeof(uint64_t))); }

}  // namespace

uint64_t ParkedChanges::bytes() const {
  return unwritten_.size() + (newest_.capacity() * sizeof(decltype(newest_)::value_type));
}

void ParkedChanges::Note(int64_t id, uint32_t attribute, std::span<const Value> values) {
  Place& newest = newest_[ChainOf(id)];
  const Record record{
      .older_offset = newest.offset, .older_bytes = newest.bytes, .attribute = attribute, .id = id};
  const size_t start = unwritten_.size();
  unwritten_.append(reinterpret_cast<const char*>(&record), sizeof record);
  unwritten_.append(reinterpret_cast<const char*>(values.data()), values.size_bytes());
  const uint64_t check = CheckOf(std::string_view(unwritten_).substr(start));
  std::memcpy(&unwritten_[start], &check, sizeof check);
  newest = {written_ + start, static_cast<uint32_t>(unwritten_.size() - start)};
  if (unwritten_.size() < kBytesAtOnce || directory_.empty()) return;
  if (const absl::Status flushed = Flush(); !flushed.ok()) {
    LOG(WARNING) << "the changed attributes of departed items stay in memory: " << flushed.message();
    directory_.clear();
  }
}

absl::Status ParkedChanges::Flush() {
  if (!file_) {
    ASSIGN_OR_RETURN(file_, File::Open(directory_, O_TMPFILE | O_RDWR));
  }
  RETURN_IF_ERROR(file_->Write(written_, unwritten_.data(), unwritten_.size()));
  written_ += unwritten_.size();
  unwritten_.clear();
  return absl::OkStatus();
}

absl::StatusOr<std::string> ParkedChanges::Read(Place place) const {
  if (!file_ || place.offset >= written_) return unwritten_.substr(place.offset - written_, place.bytes);
  std::string bytes(place.bytes, 0);
  RETURN_IF_ERROR(file_->Read(place.offset, bytes.data(), bytes.size()));
  return bytes;
}

absl::StatusOr<ParkedChanges::Values> ParkedChanges::Find(int64_t id) const {
  Values found;
  const auto newest = newest_.find(ChainOf(id));
  for (Place place = newest == newest_.end() ? Place() : newest->second; place.bytes > 0;) {
    ASSIGN_OR_RETURN(const std::string bytes, Read(place));
    Record record;
    std::memcpy(static_cast<void*>(&record), bytes.data(), sizeof record);
    if (record.check != CheckOf(bytes))
      return absl::InternalError(
          "the disk has damaged the changed attributes that it keeps; restart this replica");
    place = {record.older_offset, record.older_bytes};
    if (record.id != id || found.contains(record.attribute)) continue;
    std::vector<Value>& values = found[record.attribute];
    values.resize((bytes.size() - sizeof record) / sizeof(Value));
    bytes.copy(reinterpret_cast<char*>(values.data()), values.size() * sizeof(Value), sizeof record);
  }
  return found;
}

}  // namespace genpin
