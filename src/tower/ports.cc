#include "tower/ports.h"

#include <re2/re2.h>

#include <array>

#include "absl/strings/match.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_replace.h"
#include "base/status.h"
#include "tower/complaints.h"
#include "tower/element_types.h"

namespace genpin {
namespace {

using pb::TowerPorts;

bool HasRank(const Port& port, size_t rank) { return port.shape.empty() || port.shape.size() == rank; }
bool IsWide(const Port& port) { return HasRank(port, 2) && (port.shape.empty() || port.shape[1] != 1); }
bool IsIndex(const Port& port) {
  return port.type == ONNX_TENSOR_ELEMENT_DATA_TYPE_INT64 || port.type == ONNX_TENSOR_ELEMENT_DATA_TYPE_INT32;
}
bool Says(std::string_view name, std::string_view word) { return absl::StrContainsIgnoreCase(name, word); }
// Any other input may be a feature that the sample lacks.
bool LooksLikeMask(std::string_view name, const Port& port) {
  const bool boolean = port.type == ONNX_TENSOR_ELEMENT_DATA_TYPE_BOOL;
  return IsWide(port) && (Says(name, "mask") || (boolean && (Says(name, "valid") || Says(name, "pad"))));
}
bool LooksLikeLength(std::string_view name, const Port& /*port*/) {
  static const LazyRE2 kUsual = {
      "(?i)((.*_)?(seq|sequence|hist|history|input|src|valid|ids|x)_?)?len(gth)?s?"};
  return RE2::FullMatch(name, *kUsual);
}
bool FitsMask(const Port& port) { return IsNumeric(port.type) && HasRank(port, 2); }

struct Role {
  const char* key;  // the field of TowerPorts and the metadata's key; with hyphens, the flag
  const char* standard_name;
  bool required;
  const char* form;
  bool (*fits)(const Port&);
  bool (*likely)(std::string_view name, const Port&);  // of a port that fits

  const google::protobuf::FieldDescriptor* field() const {
    return TowerPorts::descriptor()->FindFieldByName(key);
  }
  std::string Get(const TowerPorts& ports) const {
    return TowerPorts::GetReflection()->GetString(ports, field());
  }
  void Set(TowerPorts& ports, const std::string& name) const {
    TowerPorts::GetReflection()->SetString(&ports, field(), name);
  }
  bool is_output() const { return field()->number() == TowerPorts::kOutputFieldNumber; }
  std::string words() const { return absl::StrReplaceAll(key, {{"_", " "}}); }
  std::string flag() const { return "--" + absl::StrReplaceAll(key, {{"_", "-"}}); }
};

constexpr std::array kRoles = {
    Role{"ids_input", "item_ids", true, "int64, int32 or decimal strings [batch, history]",
         [](const Port& port) {
           return (IsIndex(port) || port.type == ONNX_TENSOR_ELEMENT_DATA_TYPE_STRING) && HasRank(port, 2);
         },
         [](std::string_view name, const Port& port) {
           return IsIndex(port) && IsWide(port) && !LooksLikeMask(name, port);
         }},
    Role{"weights_input", "weights", false, "floats [batch, history]",
         [](const Port& port) { return IsFloat(port.type) && HasRank(port, 2); },
         [](std::string_view name, const Port& port) { return IsWide(port) && !LooksLikeMask(name, port); }},
    Role{"mask_input", "", false, "booleans or numbers [batch, history]", FitsMask,
         [](std::string_view name, const Port& port) {
           return LooksLikeMask(name, port) && !Says(name, "pad");
         }},
    Role{"padding_mask_input", "", false, "booleans or numbers [batch, history]", FitsMask,
         [](std::string_view name, const Port& port) {
           return LooksLikeMask(name, port) && Says(name, "pad");
         }},
    Role{"length_input", "", false, "int64 or int32 [batch] or [batch, 1]",
         [](const Port& port) { return IsIndex(port) && port.shape.size() <= 2 && !IsWide(port); },
         LooksLikeLength},
    Role{"output", "user_vector", true, "floats [batch, dim] or [batch, vectors, dim]",
         [](const Port& port) { return IsFloat(port.type) && (HasRank(port, 2) || HasRank(port, 3)); },
         [](std::string_view, const Port&) { return true; }},
};

std::string Names(const PortsByName& ports) {
  return absl::StrJoin(ports, ", ", [](std::string* out, const auto& entry) { out->append(entry.first); });
}

class Finder {
 public:
  Finder(const TowerSession& session, TowerPorts stated, const std::set<std::string>& features)
      : session_(session), ports_(std::move(stated)), features_(features) {}

  absl::StatusOr<TowerPorts> Find() && {
    ReadMetadata();
    for (const Role& role : kRoles) {
      if (role.Get(ports_).empty()) Guess(role);
      if (!role.Get(ports_).empty()) Check(role);
    }
    RETURN_IF_ERROR(complaints_.status());
    return std::move(ports_);
  }

 private:
  const PortsByName& PortsFor(const Role& role) const {
    return role.is_output() ? session_.outputs() : session_.inputs();
  }

  int InputRoles(const std::string& name) const {
    return std::ranges::count_if(
        kRoles, [&](const Role& role) { return !role.is_output() && role.Get(ports_) == name; });
  }

  void ReadMetadata() {
    const TowerPorts flags = ports_;
    for (const Role& role : kRoles) {
      const std::string name = session_.Metadata(role.key);
      if (role.Get(flags).empty() && (role.is_output() || InputRoles(name) == 0)) role.Set(ports_, name);
    }
    const std::string side = session_.Metadata("padding");
    if (side == "left" || side == "right") {
      if (flags.padding() == TowerPorts::UNSTATED)
        ports_.set_padding(side == "left" ? TowerPorts::LEFT : TowerPorts::RIGHT);
    } else if (!side.empty()) {
      complaints_.Add("its metadata padding is \"%s\"; make it left or right", side);
    }
    const std::string id = session_.Metadata("padding_id");
    if (id.empty() || flags.has_padding_id()) return;
    int64_t number = 0;
    if (!absl::SimpleAtoi(id, &number))
      complaints_.Add("its metadata padding_id is \"%s\"; make it an integer", id);
    ports_.set_padding_id(number);
  }

  // Whether the port could run along the history.
  bool AlongHistory(const Port& port) const {
    const auto ids = session_.inputs().find(ports_.ids_input());
    if (ids == session_.inputs().end() || ids->second.shape.size() != 2 || !IsWide(port) ||
        port.shape.empty())
      return true;
    return port.shape[1] == ids->second.shape[1];
  }

  void Guess(const Role& role) {
    PortsByName choices;
    for (const auto& [name, port] : PortsFor(role)) {
      if (!role.is_output() && InputRoles(name) > 0) continue;
      if (port.has_default && std::ranges::count(port.shape, -1) == 0) continue;  // it may be a weight
      if (!role.required && features_.contains(name)) continue;
      if (name == role.standard_name && port.type != ONNX_TENSOR_ELEMENT_DATA_TYPE_BOOL)
        return role.Set(ports_, name);
      const bool free = role.is_output() || (!features_.contains(name) && AlongHistory(port));
      if (free && role.fits(port) && role.likely(name, port)) choices[name] = port;
    }
    if (choices.size() == 1) return role.Set(ports_, choices.begin()->first);
    if (!choices.empty()) {
      complaints_.Add("its %s could be any of: %s; name it with %s%s", role.words(), Names(choices),
                      role.flag(),
                      role.is_output() ? "" : ", and give the others as features in the histories");
    } else if (role.required) {
      complaints_.Add("it has no %s among: %s; export it with one named %s, %s, or name one with %s",
                      role.words(), Names(PortsFor(role)), role.standard_name, role.form, role.flag());
    }
  }

  void Check(const Role& role) {
    const std::string name = role.Get(ports_);
    const auto port = PortsFor(role).find(name);
    if (port == PortsFor(role).end()) {
      complaints_.Add("it has no %s named %s, only: %s; give one of those to %s", role.words(), name,
                      Names(PortsFor(role)), role.flag());
    } else if (!role.fits(port->second)) {
      complaints_.Add("its %s %s has the wrong type or rank; export it as %s", role.words(), name, role.form);
    } else if (!role.is_output() && InputRoles(name) > 1) {
      complaints_.Add("its input %s is named for two purposes; give it one", name);
    }
  }

  const TowerSession& session_;
  TowerPorts ports_;
  const std::set<std::string>& features_;
  Complaints complaints_;
};

}  // namespace

TowerPorts StandardPorts() {
  TowerPorts ports;
  for (const Role& role : kRoles) role.Set(ports, role.standard_name);
  return ports;
}

absl::StatusOr<TowerPorts> FindPorts(const TowerSession& session, TowerPorts stated,
                                     const std::set<std::string>& features) {
  return Finder(session, std::move(stated), features).Find();
}

std::string DescribePorts(const TowerPorts& ports) {
  std::string text;
  for (const Role& role : kRoles) {
    if (!role.Get(ports).empty()) absl::StrAppendFormat(&text, "%s \"%s\", ", role.words(), role.Get(ports));
  }
  for (const std::string& name : ports.view_features())
    absl::StrAppendFormat(&text, "\"%s\" for each view, ", name);
  return absl::StrFormat("%spadded on the %s with id %d", text,
                         ports.padding() == TowerPorts::LEFT ? "left" : "right", ports.padding_id());
}

}  // namespace genpin
