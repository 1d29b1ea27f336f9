#include "rollout/items/cluster_schema.h"

#include <algorithm>
#include <functional>
#include <set>

#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "base/shell.h"
#include "base/status.h"
#include "search/filter/declaration.h"
#include "search/filter/spelling.h"

namespace genpin {
namespace {

bool Has(const auto& names, std::string_view name) { return std::ranges::count(names, name) > 0; }

void AddNotFor(pb::Attribute& attribute, const auto& names) {
  for (const std::string& name : names) {
    if (name != attribute.name() && !Has(attribute.not_for(), name)) attribute.add_not_for(name);
  }
}

// Without an index's counts.
pb::Attribute Bare(pb::Attribute attribute) {
  attribute.clear_items();
  attribute.clear_values();
  attribute.clear_distinct();
  attribute.clear_text_bytes();
  return attribute;
}

void AddMarks(const pb::Attribute& from, pb::Attribute& to) {
  to.set_time(to.time() || from.time());
  to.set_text(to.text() || from.text());
}

auto FindAlike(auto& forms, const pb::Attribute& attribute) {
  return std::ranges::find_if(forms, std::bind_front(Alike, attribute));
}

bool IsEmpty(const pb::SchemaEntry& entry) { return !entry.has_declared() && entry.found().empty(); }

// Releases before 0.8 stored a time as any float. Such an entry has the float declared and the time found,
// until an operator says which it is, or an export that it is a time.
bool MayBeTime(const pb::SchemaEntry& entry) {
  return entry.found_size() == 1 && entry.found(0).time() && Alike(entry.found(0), entry.declared());
}

std::set<std::string> OtherSpellings(const pb::SchemaEntry& entry, std::string_view name) {
  std::set<std::string> names;
  for (const pb::Attribute& form : entry.found()) {
    if (form.name() != name) names.insert(form.name());
  }
  return names;
}

// The spellings that a generation has had beside this one, as other attributes.
std::set<std::string> TwinsOf(const pb::SchemaEntry& entry, std::string_view name) {
  std::set<std::string> twins;
  for (const pb::Attribute& form : entry.found()) {
    if (form.name() == name) twins.insert(form.not_for().begin(), form.not_for().end());
    if (Has(form.not_for(), name)) twins.insert(form.name());
  }
  return twins;
}

absl::Status Misfit(const pb::Attribute& given, const pb::Attribute& declared) {
  const bool respelt = given.name() != declared.name();
  return absl::FailedPreconditionError(absl::StrFormat(
      "the export has \"%s\" as %s, but the cluster has %s as %s, and an attribute keeps its name and type. "
      "Give "
      "`index build` --schema %s, or if this is %s, give the column a name that differs in more than case "
      "and "
      "separators",
      given.name(), TypeName(given), respelt ? absl::StrCat("\"", declared.name(), "\"") : "it",
      TypeName(declared), ShellWord(DeclarationOf(declared)),
      respelt ? "another attribute" : "to be its type from now on"));
}

}  // namespace

std::string DescribeDoubt(const pb::SchemaEntry& entry) {
  const pb::Attribute& first = entry.found(0);
  std::string command = "genpin schema declare " + ShellWord(DeclarationOf(first));
  bool any_same = false;
  for (const std::string& name : OtherSpellings(entry, first.name())) {
    const bool may_be_same = TwinsOf(entry, name).empty();
    any_same |= may_be_same;
    absl::StrAppend(&command, may_be_same ? " --same " : " --separate ", ShellWord(name));
  }
  const auto declared = [](std::string* out, const pb::Attribute& form) { *out += DeclarationOf(form); };
  return absl::StrFormat(
      "the attribute \"%s\" is in doubt, since earlier releases left it as %s. Choose its name and type, as "
      "with "
      "`%s`%s",
      first.name(), absl::StrJoin(entry.found(), " and as ", declared), command,
      any_same ? ", or with --separate for a spelling that was another attribute" : "");
}

const pb::SchemaEntry* ClusterSchema::Find(std::string_view name) const {
  const std::string plain = PlainName(name);
  for (const pb::SchemaEntry& entry : stored_.entries()) {
    if (IsEmpty(entry)) continue;
    if (PlainName((entry.has_declared() ? entry.declared() : entry.found(0)).name()) == plain) return &entry;
  }
  return nullptr;
}

pb::SchemaEntry& ClusterSchema::EntryFor(std::string_view name) {
  const pb::SchemaEntry* const found = Find(name);
  for (pb::SchemaEntry& entry : *stored_.mutable_entries()) {
    if (&entry == found) return entry;
  }
  return *stored_.add_entries();
}

Schema ClusterSchema::Known(const Schema& preferred) const {
  Schema known;
  for (const pb::SchemaEntry& entry : stored_.entries()) {
    if (entry.has_declared()) *known.Add() = MayBeTime(entry) ? entry.found(0) : entry.declared();
    for (const pb::Attribute& form : entry.found()) {
      if (entry.has_declared() && !Has(entry.declared().not_for(), form.name())) continue;
      const std::optional<uint32_t> earlier = FindAttribute(known, form.name());
      if (earlier && FindAlike(preferred, form) == preferred.end()) continue;
      pb::Attribute& one = (earlier ? known[static_cast<int>(*earlier)] : *known.Add()) = form;
      one.set_time(one.type() == pb::Attribute::FLOAT);
      AddNotFor(one, TwinsOf(entry, form.name()));
      if (!entry.has_declared()) continue;
      AddNotFor(one, OtherSpellings(entry, form.name()));
      AddNotFor(one, std::array{entry.declared().name()});
    }
  }
  return known;
}

void ClusterSchema::Doubt(const pb::Attribute& found) {
  pb::SchemaEntry& entry = EntryFor(found.name());
  Schema& forms = *entry.mutable_found();
  if (const auto known = FindAlike(forms, found); known != forms.end()) {
    if (!entry.has_declared()) AddNotFor(*known, found.not_for());
    return;
  }
  if (entry.has_declared()) {
    if (Alike(entry.declared(), found)) return;
    if (MayBeTime(entry)) forms.Clear();
    if (FindAlike(forms, entry.declared()) == forms.end()) *forms.Add() = entry.declared();
    entry.clear_declared();
  }
  *forms.Add() = Bare(found);
}

void ClusterSchema::Adopt(const Schema& served) {
  for (pb::Attribute attribute : served) {
    for (const pb::Attribute& other : served) {
      if (PlainName(other.name()) == PlainName(attribute.name()))
        AddNotFor(attribute, std::array{other.name()});
    }
    pb::SchemaEntry& entry = EntryFor(attribute.name());
    if (IsEmpty(entry)) {
      *entry.mutable_declared() = Bare(attribute);
      if (attribute.type() == pb::Attribute::FLOAT && !attribute.time())
        (*entry.add_found() = entry.declared()).set_time(true);
    }
    Doubt(attribute);
    if (entry.found().empty()) entry.clear_unused();
  }
}

void ClusterSchema::Adopt(const std::vector<KeptGeneration>& kept) {
  // What serves comes first among the forms, and so is what the operator is offered.
  for (const KeptGeneration::Role role :
       {KeptGeneration::Role::kServing, KeptGeneration::Role::kRollbackTarget}) {
    for (const KeptGeneration& generation : kept) {
      if (generation.role == role) Adopt(generation.index.attributes());
    }
  }
}

absl::Status ClusterSchema::DeclareExport(Schema& attributes) {
  if (const absl::Status distinct = CheckDeclarable(attributes); !distinct.ok())
    return absl::FailedPreconditionError(absl::StrCat("in the export, ", distinct.message()));
  for (pb::Attribute& attribute : attributes) {
    attribute.clear_not_for();
    pb::SchemaEntry& entry = EntryFor(attribute.name());
    if (!entry.has_declared()) {
      if (!std::ranges::all_of(entry.found(), std::bind_front(Alike, attribute)))
        return absl::FailedPreconditionError(DescribeDoubt(entry));
      *entry.mutable_declared() = Bare(attribute);
    }
    if (!Alike(entry.declared(), attribute)) return Misfit(attribute, entry.declared());
    AddMarks(attribute, *entry.mutable_declared());
    if (attribute.time() && MayBeTime(entry)) entry.clear_found();
    entry.clear_unused();
    *attribute.mutable_not_for() = entry.declared().not_for();
  }
  return absl::OkStatus();
}

absl::Status ClusterSchema::DeclareWritten(const Schema& columns) {
  for (const pb::Attribute& column : columns) {
    pb::SchemaEntry& entry = EntryFor(column.name());
    if (IsEmpty(entry)) *entry.mutable_declared() = Bare(column);
    if (entry.has_declared() && Alike(entry.declared(), column)) {
      // Only --schema gives `text`. Any timestamp gives `time`, and must not make other jobs' CSV ambiguous.
      if (column.text()) entry.mutable_declared()->set_text(true);
    } else if (FindAlike(entry.found(), column) == entry.found().end()) {
      return absl::AbortedError(absl::StrFormat(
          "the attribute \"%s\" has been declared otherwise meanwhile, and nothing was written; try again",
          column.name()));
    }
    entry.clear_unused();
  }
  return absl::OkStatus();
}

absl::Status ClusterSchema::Settle(const Settlement& settlement) {
  pb::Attribute attribute = settlement.attribute;
  pb::SchemaEntry& entry = EntryFor(attribute.name());
  const std::set<std::string> others = OtherSpellings(entry, attribute.name());
  const std::set separate(settlement.separate.begin(), settlement.separate.end());
  AddNotFor(attribute, separate);
  std::multiset listed(settlement.same.begin(), settlement.same.end());
  listed.insert(separate.begin(), separate.end());
  if (entry.has_declared()) {
    pb::Attribute& declared = *entry.mutable_declared();
    if (!entry.unused() && Alike(declared, attribute) &&
        (listed.empty() || std::ranges::is_permutation(declared.not_for(), attribute.not_for()))) {
      AddMarks(attribute, declared);
      if (MayBeTime(entry)) entry.clear_found();
      return absl::OkStatus();
    }
    if (!entry.unused()) {
      return absl::FailedPreconditionError(absl::StrFormat(
          "%s is in use, and so is fixed; for another type or meaning, take a name that differs in more than "
          "case and separators",
          DeclarationOf(declared)));
    }
  }
  if (!std::ranges::equal(listed, others)) {
    return absl::InvalidArgumentError(
        others.empty()
            ? absl::StrFormat("\"%s\" has no other spelling, so give neither --same nor --separate",
                              attribute.name())
            : absl::StrFormat("list each other spelling of \"%s\" once, with --same or --separate: %s",
                              attribute.name(), absl::StrJoin(others, ", ")));
  }
  for (const std::string& name : settlement.same) {
    if (TwinsOf(entry, name).empty()) continue;
    return absl::InvalidArgumentError(absl::StrFormat(
        "a generation has had \"%s\" and an alike name as two attributes, so it can only be --separate",
        name));
  }
  *entry.mutable_declared() = std::move(attribute);
  entry.set_unused(true);
  return absl::OkStatus();
}

}  // namespace genpin
