#include "rollout/record/model_name.h"

#include <algorithm>

#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_replace.h"

namespace genpin {

absl::StatusOr<ModelName> ModelName::Parse(std::string_view name) {
  ModelName model;
  if (name.empty() || name == kDefault) return model;
  const auto is_allowed = [](char one) {
    return absl::ascii_islower(one) || absl::ascii_isdigit(one) || one == '-' || one == '_';
  };
  if (name.size() > kLongest || !absl::ascii_islower(name.front()) ||
      !std::ranges::all_of(name, is_allowed)) {
    return absl::InvalidArgumentError(absl::StrCat(
        "a model's name has up to ", kLongest, " small letters, digits, - and _, and begins with a letter"));
  }
  std::ranges::copy(name, model.stored_.begin());
  return model;
}

std::string NamingModel(std::string_view message, const ModelName& model) {
  std::string text(message);
  if (model.is_default() || absl::StrContains(text, " --model ")) return text;
  for (const char* command : {"publish", "rollback", "promote", "accept", "abort", "status", "keep"}) {
    const std::string advice = absl::StrCat("`genpin ", command);
    absl::StrReplaceAll({{advice, absl::StrCat(advice, " --model ", model.text())}}, &text);
  }
  return text;
}

}  // namespace genpin
