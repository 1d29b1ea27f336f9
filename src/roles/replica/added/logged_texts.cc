#include "roles/replica/added/logged_texts.h"

#include <algorithm>

#include "absl/container/flat_hash_set.h"

namespace genpin {
namespace {

constexpr uint64_t kLeastSweptBytes = 1 << 20;

}  // namespace

// With its place in a table that is growing.
uint64_t LoggedTexts::BytesOf(const Kept& kept) {
  return (2 * (sizeof(Value) + sizeof(Kept))) + kept.text.size();
}

void LoggedTexts::Keep(Value value, std::string_view text, Use use) {
  const auto [place, is_new] = all_.try_emplace(value);
  Kept& kept = place->second;
  if (kept.use != Use::kAdded) kept.use = use;
  if (!is_new) return;
  kept.text = text;
  bytes_ += BytesOf(kept);
  if (use == Use::kChanged) new_bytes_ += BytesOf(kept);
}

void LoggedTexts::KeepAdded(std::span<const Value> values, const Texts& texts) {
  for (const Value value : values) {
    const std::optional<std::string_view> text = texts.Find(value);
    if (!text) continue;
    const absl::MutexLock lock(mutex_);
    Keep(value, *text, Use::kAdded);
  }
}

void LoggedTexts::KeepChanged(const Texts& texts) {
  for (size_t i = 0; i < texts.size(); ++i) {
    const absl::MutexLock lock(mutex_);
    Keep(texts.values()[i], texts[i], Use::kChanged);
  }
}

void LoggedTexts::Sweep(absl::FunctionRef<void(Visitor)> visit_all) {
  absl::ReleasableMutexLock looking(mutex_);
  if (new_bytes_ < std::max(kLeastSweptBytes, swept_bytes_)) return;
  looking.Release();
  absl::flat_hash_set<Value> met;
  visit_all([&](Value value) { met.insert(value); });

  const absl::MutexLock lock(mutex_);
  new_bytes_ = swept_bytes_ = 0;
  for (auto& [value, kept] : all_) {
    if (kept.use != Use::kAdded)
      kept.use = met.contains(value)         ? Use::kChanged
                 : kept.use == Use::kChanged ? Use::kInDoubt
                                             : Use::kUnmet;
    if (kept.use <= Use::kChanged) swept_bytes_ += BytesOf(kept);
    if (kept.use == Use::kUnmet) bytes_ -= BytesOf(kept);
  }
  absl::erase_if(all_, [](const auto& one) { return one.second.use == Use::kUnmet; });
}

bool LoggedTexts::CopyTo(TextsBuilder& found, Value value) const {
  const absl::ReaderMutexLock lock(mutex_);
  const auto kept = all_.find(value);
  if (kept != all_.end()) found.Add(value, kept->second.text);
  return kept != all_.end();
}

uint64_t LoggedTexts::bytes() const {
  const absl::ReaderMutexLock lock(mutex_);
  return bytes_;
}

}  // namespace genpin
