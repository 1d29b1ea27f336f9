#include "rollout/items/write_schema.h"

#include <algorithm>
#include <optional>
#include <tuple>
#include <utility>

#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "base/status.h"
#include "search/filter/spelling.h"
#include "search/filter/unreadable.h"

namespace genpin {
namespace {

bool HasSpelling(const Schema& schema, std::string_view name) {
  const auto plain = [](const pb::Attribute& attribute) { return PlainName(attribute.name()); };
  return std::ranges::count(schema, PlainName(name), plain) > 0;
}

// That column of `given`, with the type of `attribute`.
Column As(const Attributes& given, std::string_view column, const pb::Attribute& attribute, size_t items) {
  Schema schema;
  (*schema.Add() = attribute).set_name(column);
  return given.Under(schema, items).columns[0];
}

std::optional<size_t> FirstUnreadable(const Column& column) {
  for (size_t item = 0; item < column.size(); ++item) {
    if (IsUnreadable(column[item])) return item;
  }
  return std::nullopt;
}

bool Equal(const Column& one, const Column& other) {
  for (size_t item = 0; item < one.size(); ++item) {
    if (!std::ranges::equal(one[item], other[item])) return false;
  }
  return true;
}

}  // namespace

WriteSchema::WriteSchema(const std::vector<KeptGeneration>& kept, std::string_view training_run)
    : run_(training_run) {
  for (const KeptGeneration& generation : kept) {
    kept_.push_back(&generation);
  }
  std::ranges::stable_sort(kept_, std::greater(), [&](const KeptGeneration* one) {
    return std::tuple(!one->lost, Decides(*one), Reaches(*one));
  });
}

bool WriteSchema::Reaches(const KeptGeneration& generation) const {
  return run_.empty() || generation.index.training_run() == run_;
}

bool WriteSchema::Decides(const KeptGeneration& generation) const {
  return Reaches(generation) && generation.role == KeptGeneration::Role::kServing;
}

std::vector<Schema> WriteSchema::Readings() const {
  std::vector<Schema> readings;
  for (const KeptGeneration* first : kept_) {
    if (!readings.empty() && !Decides(*first)) break;
    Schema reading = first->index.attributes();
    for (const KeptGeneration* other : kept_) {
      if (!Reaches(*other)) break;
      const Schema before = reading;
      for (const pb::Attribute& attribute : other->index.attributes()) {
        if (!HasSpelling(before, attribute.name())) *reading.Add() = attribute;
      }
    }
    const auto is_same = [&](const Schema& one) { return std::ranges::is_permutation(one, reading, Alike); };
    if (std::ranges::none_of(readings, is_same)) readings.push_back(std::move(reading));
  }
  if (readings.empty()) readings.emplace_back();
  return readings;
}

absl::StatusOr<Attributes> WriteSchema::Read(
    absl::FunctionRef<absl::StatusOr<Attributes>(const Schema&)> read) const {
  std::vector<Attributes> readings;
  absl::Status refusal;
  for (const Schema& types : Readings()) {
    absl::StatusOr<Attributes> reading = read(types);
    if (!absl::IsInvalidArgument(reading.status())) RETURN_IF_ERROR(reading.status());
    refusal.Update(reading.status());
    if (!reading.ok()) continue;
    readings.push_back(*std::move(reading));
    if (!std::ranges::equal(readings.front().columns, readings.back().columns, {}, &Column::size,
                            &Column::size))
      return absl::AbortedError("the attributes changed while they were read");
  }
  if (readings.empty()) return refusal;
  Attributes agreed;
  for (int number = 0; number < readings.front().schema.size(); ++number) {
    const size_t items = readings.front().columns[number].size();
    const auto chosen = std::ranges::find_if(readings, [&](const Attributes& one) {
      return std::ranges::all_of(readings, [&](const Attributes& other) {
        return Equal(As(one, one.schema[number].name(), other.schema[number], items), other.columns[number]);
      });
    });
    if (chosen == readings.end()) {
      const auto type = [&](std::string* out, const Attributes& one) {
        *out += TypeName(one.schema[number]);
      };
      return absl::InvalidArgumentError(
          absl::StrFormat("the serving models have \"%s\" as %s, and no one value suits them all; publish "
                          "them with one type, "
                          "or give the column its type in Parquet",
                          readings.front().schema[number].name(), absl::StrJoin(readings, " and as ", type)));
    }
    *agreed.schema.Add() = chosen->schema[number];
    agreed.columns.push_back(chosen->columns[number]);
  }
  return agreed;
}

bool WriteSchema::AreSynonyms(std::string_view one, std::string_view other) const {
  return std::ranges::all_of(kept_, [&](const KeptGeneration* generation) {
    const Schema& schema = generation->index.attributes();
    return !Reaches(*generation) || KnownAttribute(schema, one) == KnownAttribute(schema, other);
  });
}

absl::Status WriteSchema::CheckKnown(std::string_view name) const {
  const auto has = [&](const KeptGeneration* one) {
    return KnownAttribute(one->index.attributes(), name) != nullptr;
  };
  if (std::ranges::any_of(kept_, has)) return absl::OkStatus();
  const Schema known = Readings().front();
  const auto named = [](std::string* out, const pb::Attribute& attribute) { *out += attribute.name(); };
  return absl::InvalidArgumentError(absl::StrFormat(
      "no generation has the attribute \"%s\"; %s", name,
      known.empty() ? "give `index build` --attributes" : "they have " + absl::StrJoin(known, ", ", named)));
}

absl::Status WriteSchema::CheckServedAs(const pb::Attribute& column) const {
  for (const Schema& types : Readings()) {
    const pb::Attribute* const own = KnownAttribute(types, column.name());
    if (own == nullptr || own->type() == column.type()) continue;
    return absl::InvalidArgumentError(
        absl::StrFormat("the attribute \"%s\" is %s, and %s; give it the attribute's type from its source on",
                        own->name(), TypeName(*own),
                        column.type() == pb::Attribute::FLOAT ? "a float may have lost digits"
                                                              : "an integer is 2^63 or more"));
  }
  return absl::OkStatus();
}

absl::Status WriteSchema::CheckIsNoList(std::string_view name) const {
  for (const Schema& types : Readings()) {
    if (const pb::Attribute* const own = KnownAttribute(types, name); own == nullptr || !own->list())
      continue;
    return absl::InvalidArgumentError(absl::StrFormat(
        "the attribute \"%s\" is a list, and a value is the text of one; parse that first", name));
  }
  return absl::OkStatus();
}

absl::Status WriteSchema::CheckValues(const Attributes& given, const pb::Attribute& column,
                                      std::span<const int64_t> ids,
                                      std::vector<std::string>& warnings) const {
  std::string refusal;
  bool is_served = false;
  bool is_held = false;
  for (const KeptGeneration* generation : kept_) {
    const pb::Attribute* const own = KnownAttribute(generation->index.attributes(), column.name());
    if (own == nullptr && Decides(*generation) &&
        HasSpelling(generation->index.attributes(), column.name())) {
      return absl::InvalidArgumentError(
          absl::StrFormat("\"%s\" could be several attributes of generation %d; spell it as one of them",
                          column.name(), generation->id));
    }
    if (own == nullptr) continue;
    is_served |= Decides(*generation);
    const std::optional<size_t> lost = FirstUnreadable(As(given, column.name(), *own, ids.size()));
    if (!lost) {
      is_held |= Decides(*generation) || !is_served;
      continue;
    }
    if (!Reaches(*generation)) continue;
    const std::string words =
        absl::StrFormat("the attribute \"%s\" is %s in generation %d, which cannot hold the value of item %d",
                        own->name(), TypeName(*own), generation->id, ids[*lost]);
    if (refusal.empty()) refusal = words;
    warnings.push_back(words + ", so requests that use it there do not get that item");
  }
  if (!is_held && !refusal.empty()) return absl::InvalidArgumentError(refusal);
  if (!is_served && run_.empty())
    warnings.push_back(absl::StrFormat("no serving generation has the attribute \"%s\"", column.name()));
  return absl::OkStatus();
}

bool WriteSchema::Misleads(std::string_view spelling, std::string_view name) const {
  return std::ranges::any_of(kept_, [&](const KeptGeneration* one) {
    const Schema& schema = one->index.attributes();
    return Decides(*one) && FindAttribute(schema, spelling) &&
           KnownAttribute(schema, spelling) != KnownAttribute(schema, name);
  });
}

std::set<std::string> WriteSchema::Rivals(std::string_view name) const {
  std::set<std::string> rivals;
  const std::string plain = PlainName(name);
  for (const KeptGeneration* generation : kept_) {
    if (!Decides(*generation)) continue;
    for (const pb::Attribute& other : generation->index.attributes()) {
      if (PlainName(other.name()) == plain && Misleads(other.name(), name)) rivals.insert(other.name());
    }
  }
  return rivals;
}

const KeptGeneration* WriteSchema::WithBoth(std::string_view one, std::string_view other) const {
  const auto found = std::ranges::find_if(kept_, [&](const KeptGeneration* generation) {
    const Schema& schema = generation->index.attributes();
    return one != other && Reaches(*generation) && FindAttribute(schema, one) && FindAttribute(schema, other);
  });
  return found == kept_.end() ? nullptr : *found;
}

absl::StatusOr<Attributes> WriteSchema::Resolve(const Attributes& given, std::span<const int64_t> ids,
                                                std::vector<std::string>& warnings) const {
  RETURN_IF_ERROR(CheckSchema(given.schema));
  for (const pb::Attribute& column : given.schema) RETURN_IF_ERROR(CheckValues(given, column, ids, warnings));
  Attributes resolved;
  const auto write = [&](int number, std::string_view spelling) {
    if (FindAttribute(resolved.schema, spelling)) return;
    if (Misleads(spelling, given.schema[number].name()) || resolved.columns.size() == kMostAttributes) {
      warnings.push_back(
          absl::StrFormat("generations that spell the attribute \"%s\" do not get these values", spelling));
      return;
    }
    pb::Attribute& written = *resolved.schema.Add() = given.schema[number];
    for (const std::string& rival : Rivals(written.name())) written.add_not_for(rival);
    // Those that have only this spelling then take the given column.
    if (const KeptGeneration* const both = WithBoth(written.name(), spelling)) {
      written.add_not_for(spelling);
      warnings.push_back(
          absl::StrFormat("generation %d has both \"%s\" and \"%s\", and gets these values only in the first",
                          both->id, written.name(), spelling));
    }
    written.set_name(spelling);
    resolved.columns.push_back(given.columns[number]);
  };
  // First, so that no column's other spelling takes the name of one that was given.
  for (int number = 0; number < given.schema.size(); ++number) write(number, given.schema[number].name());
  for (const KeptGeneration* generation : kept_) {
    Schema named;
    for (int number = 0; Reaches(*generation) && number < given.schema.size(); ++number) {
      const pb::Attribute* const own =
          KnownAttribute(generation->index.attributes(), given.schema[number].name());
      if (own != nullptr) write(number, (*named.Add() = *own).name());
    }
    if (!Decides(*generation)) continue;
    if (generation->lost && !given.schema.empty()) return LostManifest(*generation);
    RETURN_IF_ERROR(CheckSchema(named));
    for (const pb::Attribute& column : given.schema) {
      const pb::Attribute* const own = KnownAttribute(generation->index.attributes(), column.name());
      if (own == nullptr || FindAttribute(resolved.schema, own->name())) continue;
      const std::string remedy =
          Misleads(own->name(), column.name())
              ? absl::StrFormat(
                    ", since another serving model has that and \"%s\" as two attributes; publish "
                    "the models with the same names",
                    column.name())
              : "; give the values under that name";
      return absl::InvalidArgumentError(
          absl::StrFormat("generation %d would not get \"%s\"%s", generation->id, own->name(), remedy));
    }
  }
  return resolved;
}

}  // namespace genpin
