#include "commands/load/reservoir.h"

#include <algorithm>
#include <vector>

#include "base/json.h"
#include "base/status.h"
#include "base/threads.h"

namespace genpin {
namespace {

std::string OutcomeJson(const absl::StatusOr<v1::CandidatesResponse>& outcome) {
  if (outcome.ok()) return absl::StrCat(R"("response":)", ToJson(*outcome));
  v1::Refusal refusal;
  refusal.set_code(outcome.status().raw_code());
  refusal.set_message(outcome.status().message());
  return absl::StrCat(R"("refusal":)", ToJson(refusal));
}

std::string Line(const Reservoir::Entry& entry) {
  return absl::StrCat(R"({"sent_ns":)", entry.event.sent_ns, R"(,"received_ns":)", entry.event.received_ns,
                      R"(,"request":)", ToJson(entry.request), ",", OutcomeJson(entry.outcome), "}\n");
}

}  // namespace

void Reservoir::Add(double ticket, Entry entry) {
  const absl::MutexLock lock(mutex_);
  entries_.emplace(ticket, std::move(entry));
  if (entries_.size() <= size_) return;
  cutoff_ = entries_.extract(std::prev(entries_.end())).key();
}

absl::Status Reservoir::Write(const File& file) const {
  const absl::MutexLock lock(mutex_);
  std::vector<const Entry*> ordered;
  ordered.reserve(entries_.size());
  for (const auto& [ticket, entry] : entries_) ordered.push_back(&entry);
  std::ranges::sort(ordered, {}, [](const Entry* entry) { return entry->event.sent_ns; });

  constexpr size_t kBlock = 4096;
  uint64_t offset = 0;
  for (size_t first = 0; first < ordered.size(); first += kBlock) {
    std::vector<std::string> lines(std::min(kBlock, ordered.size() - first));
    ParallelFor(lines.size(), [&](size_t i) { lines[i] = Line(*ordered[first + i]); });
    for (const std::string& line : lines) {
      RETURN_IF_ERROR(file.Write(offset, line.data(), line.size()));
      offset += line.size();
    }
  }
  return absl::OkStatus();
}

}  // namespace genpin
