#include <iostream>

#include "commands/cli/operate.h"
#include "commands/items/declare_attribute.h"
#include "search/filter/declaration.h"

namespace genpin {
namespace {

absl::Status Show(Operator& cluster) {
  ASSIGN_OR_RETURN(const ClusterSchema schema, ReadWholeSchema(cluster));
  for (const pb::SchemaEntry& entry : schema.stored().entries()) {
    if (entry.has_declared()) {
      std::cout << DeclarationOf(entry.declared()) << '\n';
    } else {
      std::cerr << "Warning: " << DescribeDoubt(entry) << ".\n";
    }
  }
  return absl::OkStatus();
}

void DefineDeclare(CLI::App& declare) {
  struct Arguments {
    std::string declaration;
    Settlement settlement;
    bool allow_unreadable = false;
  };
  const auto arguments = std::make_shared<Arguments>();
  declare
      .add_option(
          "attribute", arguments->declaration,
          "NAME=TYPE, with string, text, int64, float or time, or strings, texts or int64s for a list")
      ->required();
  CLI::App& doubt =
      *declare.add_option_group("Doubts", "For a name that an earlier release has left in doubt");
  doubt
      .add_option("--same", arguments->settlement.same, "Another spelling, whose values are this attribute's")
      ->allow_extra_args(false);
  doubt
      .add_option("--separate", arguments->settlement.separate,
                  "Another spelling, which was another attribute")
      ->allow_extra_args(false);
  // This settles a type that some logged values do not fit. It is off because their items then fail every
  // filter and cap on the attribute. Turn it on if you will set those values again. See
  // journal/one-schema.md.
  doubt.add_flag("--allow-unreadable", arguments->allow_unreadable,
                 "Go on even if the type cannot hold some values in the item log");
  OnCluster(declare, [arguments](Operator& cluster) -> absl::Status {
    ASSIGN_OR_RETURN(const Schema parsed, ParseDeclarations({&arguments->declaration, 1}));
    arguments->settlement.attribute = parsed[0];
    ASSIGN_OR_RETURN(const std::vector<std::string> notes,
                     DeclareAttribute(cluster, arguments->settlement, arguments->allow_unreadable));
    for (const std::string& note : notes) std::cerr << note << '\n';
    return absl::OkStatus();
  });
}

const Command kSchema(39, [](CLI::App& app) {
  CLI::App& schema = *app.add_subcommand("schema", "Show and declare the attributes' names and types")
                          ->require_subcommand(1);
  OnCluster(*schema.add_subcommand("show", "Print each attribute as NAME=TYPE"), Show);
  DefineDeclare(
      *schema.add_subcommand("declare", "Give an attribute its name and type, before an export has it"));
});

}  // namespace
}  // namespace genpin
