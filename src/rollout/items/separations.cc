#include "rollout/items/separations.h"

#include <algorithm>
#include <map>
#include <set>
#include <string>

#include "search/filter/spelling.h"

namespace genpin {
namespace {

// Each spelling of a settled name, with those that are other attributes.
std::map<std::string, std::set<std::string>> OthersBySpelling(const pb::SchemaEntry& entry) {
  std::map<std::string, std::set<std::string>> others = {{entry.declared().name(), {}}};
  for (const pb::Attribute& form : entry.found()) others[form.name()];
  if (!entry.has_declared() || others.size() == 1) return {};
  for (const std::string& separate : entry.declared().not_for()) {
    for (auto& [name, its] : others) {
      if (name == separate) continue;
      its.insert(separate);
      others[separate].insert(name);
    }
  }
  return others;
}

}  // namespace

bool NoteSeparations(const ClusterSchema& schema, pb::ItemLogEntry& entry) {
  Schema& noted = *entry.mutable_separations();
  bool changed = false;
  for (const pb::SchemaEntry& one : schema.stored().entries()) {
    for (const auto& [name, others] : OthersBySpelling(one)) {
      const std::optional<uint32_t> number = FindAttribute(noted, name);
      if (!number && others.empty()) continue;
      pb::Attribute& spelling = number ? noted[static_cast<int>(*number)] : *noted.Add();
      changed |= !std::ranges::equal(spelling.not_for(), others);
      spelling.set_name(name);
      spelling.mutable_not_for()->Assign(others.begin(), others.end());
    }
  }
  return changed;
}

Schema Separated(Schema attributes, const pb::ItemLogEntry& entry) {
  for (const pb::Attribute& spelling : entry.separations()) {
    const std::optional<uint32_t> number = FindAttribute(attributes, spelling.name());
    if (!number) continue;
    pb::Attribute& own = attributes[static_cast<int>(*number)];
    for (const std::string& other : spelling.not_for()) {
      if (KnownAttribute(attributes, other) == &own && std::ranges::count(own.not_for(), other) == 0)
        own.add_not_for(other);
    }
  }
  return attributes;
}

bool TakesTheSame(const pb::Attribute& one, const pb::Attribute& other) {
  return std::ranges::is_permutation(one.not_for(), other.not_for());
}

}  // namespace genpin
