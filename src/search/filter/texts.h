// The strings that Values stand for. A search never needs them, but a response may show them. See
// journal/returned-attributes.md.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/container/flat_hash_map.h"

namespace genpin {

// Immutable, and a copy shares the memory. It is one array of words, in memory, in files and in frames: the
// number of texts, their Values ascending, where each text ends, and their bytes.
class Texts {
 public:
  // What each takes beside its bytes.
  static constexpr size_t kBytesOfEach = 2 * sizeof(int64_t);

  Texts() = default;
  // Copies them. Null if they are malformed.
  static std::optional<Texts> Of(std::span<const int64_t> words);
  // Empty if there are no texts.
  std::span<const int64_t> words() const { return words_ == nullptr ? std::span<const int64_t>() : *words_; }

  size_t size() const { return words_ == nullptr ? 0 : words_->front(); }
  std::span<const int64_t> values() const { return words().subspan(size() > 0 ? 1 : 0, size()); }
  // Of values()[i].
  std::string_view operator[](size_t i) const;
  std::optional<std::string_view> Find(int64_t value) const;
  // What it takes for those of `some` that it has, with kBytesOfEach.
  size_t BytesOf(std::span<const int64_t> some) const;
  // Those of `wanted` that it has. They may repeat.
  Texts Only(std::vector<int64_t> wanted) const;

 private:
  friend class TextsBuilder;
  struct Entry {
    int64_t value;
    std::string_view text;
  };

  // They ascend.
  explicit Texts(std::span<const Entry> entries);
  std::span<const int64_t> ends() const { return words().subspan(1 + size(), size()); }

  std::shared_ptr<const std::vector<int64_t>> words_;
};

class TextsBuilder {
 public:
  bool Has(int64_t value) const { return places_.contains(value); }
  // `value` is the StringValue of `text`. Adding one again changes nothing.
  void Add(int64_t value, std::string_view text);
  void Add(const Texts& texts);
  size_t bytes() const { return bytes_.size() + (places_.size() * Texts::kBytesOfEach); }

  Texts Build() const;

 private:
  struct Place {
    size_t first;
    size_t size;
  };

  absl::flat_hash_map<int64_t, Place> places_;
  std::string bytes_;
};

}  // namespace genpin
