#include "roles/replica/value_look_ups.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "io/frames/frame.h"
#include "roles/replica/added/added_shards.h"
#include "search/filter/unreadable.h"
#include "search/lookup/item_values.h"

namespace genpin {
namespace {

bool FindText(Value value, std::span<const QueuedScan::Target> targets, TextsBuilder& found) {
  for (const QueuedScan::Target& target : targets) {
    if (const std::optional<std::string_view> text = target.shard->data().attributes().texts().Find(value)) {
      found.Add(value, *text);
      return true;
    }
  }
  return std::ranges::any_of(targets, [&](const QueuedScan::Target& target) {
    return target.shard->added != nullptr && target.shard->added->texts().CopyTo(found, value);
  });
}

// Each step is taken for all items, so that its trips to memory overlap.
class ValueFinder {
 public:
  explicit ValueFinder(std::span<const QueuedScan::Target> targets) : targets_(targets) {
    for (const QueuedScan::Target& target : targets)
      current_.push_back(target.shard->data().attributes().Current());
  }

  bool Knows(uint64_t attributes) const {
    return std::cmp_less_equal(std::bit_width(attributes), schema().size());
  }

  FoundValues Find(const ValuesWanted& wanted) {
    Locate(wanted.ids);
    std::vector<uint32_t> numbers;
    for (uint64_t rest = wanted.attributes; rest != 0; rest &= rest - 1)
      numbers.push_back(std::countr_zero(rest));
    for (const uint32_t number : numbers) Fetch(number);
    FoundValues found;
    std::vector<Value> strings = wanted.texts;
    for (const auto& [attributes, item] : places_) {
      for (const uint32_t number : numbers) {
        const std::span own =
            attributes == nullptr ? std::span<const Value>() : attributes->columns[number][item];
        const std::span shown = own.first(IsUnreadable(own) ? 0 : own.size());
        found.counts.push_back(attributes == nullptr ? FoundValues::kNotHere : shown.size());
        found.values.insert(found.values.end(), shown.begin(), shown.end());
        if (schema()[static_cast<int>(number)].type() == pb::Attribute::STRING)
          strings.insert(strings.end(), shown.begin(), shown.end());
      }
      // A string takes at least two bytes of a response.
      if (2 * found.values.size() > kMostValueBytes) return {.too_large = true};
    }
    TextsBuilder texts;
    for (const Value value : strings) {
      if (!texts.Has(value) && FindText(value, targets_, texts) && texts.bytes() > kMostValueBytes)
        return {.too_large = true};
    }
    found.texts = texts.Build();
    return found;
  }

 private:
  struct Place {
    const Attributes* attributes = nullptr;  // null if no target has the item
    uint32_t item = 0;
  };

  const Schema& schema() const { return current_.front()->attributes().schema; }

  void Locate(std::span<const int64_t> ids) {
    places_.assign(ids.size(), {});
    for (size_t target = 0; target < targets_.size(); ++target) {
      const IdPlaces& own = targets_[target].shard->places();
      for (size_t i = 0; i < ids.size(); ++i) {
        if (places_[i].attributes == nullptr) own.Prefetch(ids[i]);
      }
      for (size_t i = 0; i < ids.size(); ++i) {
        if (places_[i].attributes != nullptr) continue;
        if (const std::optional<uint32_t> item = own.Find(ids[i]))
          places_[i] = {&current_[target]->attributes(), *item};
      }
    }
  }

  void Fetch(uint32_t attribute) const {
    for (const auto& [attributes, item] : places_) {
      if (attributes != nullptr) __builtin_prefetch(attributes->columns[attribute].AddressOf(item));
    }
    for (const auto& [attributes, item] : places_) {
      if (attributes != nullptr) __builtin_prefetch(attributes->columns[attribute][item].data());
    }
  }

  std::span<const QueuedScan::Target> targets_;
  std::vector<std::shared_ptr<const AttributeIndex>> current_;  // by target
  std::vector<Place> places_;
};

}  // namespace

void AddFoundValues(const Sections& request, std::span<const QueuedScan::Target> targets,
                    SectionsBuilder& reply) {
  size_t room = kMaxBodyBytes / 2;
  const bool needed = request.Find(SectionId::kValuesWanted).has_value();
  for (auto [query, asked] : request.Entries(needed ? SectionId::kValuesWanted : SectionId::kValuesIfKnown)) {
    ValueFinder finder(targets);
    std::string bytes;
    while (!asked.empty() && bytes.size() < room) {
      const std::optional<ValuesWanted> wanted = ValuesWanted::Consume(asked);
      if (!wanted || !finder.Knows(wanted->attributes)) break;
      finder.Find(*wanted).AppendTo(bytes);
    }
    room -= std::min(room, bytes.size());
    reply.AddEntry(SectionId::kValues, {query, bytes});
  }
}

}  // namespace genpin
