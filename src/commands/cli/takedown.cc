#include <iostream>

#include "absl/strings/ascii.h"
#include "absl/strings/escaping.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "absl/strings/strip.h"
#include "base/file.h"
#include "commands/cli/operate.h"

namespace genpin {
namespace {

constexpr size_t kMostQuoted = 60;

struct Arguments {
  std::vector<std::string> ids;
  Path file;
};

// An unsigned id of 2^63 or more is the negative id with the same bits, as in `index build`.
absl::StatusOr<int64_t> ParseId(std::string_view text) {
  if (int64_t id = 0; absl::SimpleAtoi(text, &id)) return id;
  if (uint64_t id = 0; absl::SimpleAtoi(text, &id)) return static_cast<int64_t>(id);
  return absl::InvalidArgumentError(absl::StrCat("\"", absl::CHexEscape(text.substr(0, kMostQuoted)),
                                                 "\" is not an item id; nothing was changed"));
}

// One id a line and nothing else: "1,234,567", or an id beside a count, would take down other items.
absl::StatusOr<std::vector<int64_t>> ReadIds(const Path& file) {
  ASSIGN_OR_RETURN(const std::string text, ReadFile(file));
  std::vector<int64_t> ids;
  size_t number = 0;
  for (std::string_view line : absl::StrSplit(text, '\n')) {
    ++number;
    line = absl::StripAsciiWhitespace(absl::StripPrefix(line, "\xEF\xBB\xBF"));
    if (line.empty()) continue;
    const absl::StatusOr<int64_t> id = ParseId(line);
    if (!id.ok()) {
      return absl::InvalidArgumentError(
          absl::StrCat(file.string(), " line ", number, ": ", id.status().message(),
                       ". Write UTF-8 text with one whole number on each line, and no header or separators"));
    }
    ids.push_back(*id);
  }
  return ids;
}

absl::StatusOr<std::vector<int64_t>> IdsOf(const Arguments& arguments) {
  std::vector<int64_t> ids;
  if (!arguments.file.empty()) {
    ASSIGN_OR_RETURN(ids, ReadIds(arguments.file));
  }
  for (const std::string& id : arguments.ids) {
    ASSIGN_OR_RETURN(ids.emplace_back(), ParseId(id));
  }
  if (ids.empty()) return absl::InvalidArgumentError("give item ids, or a --file that holds some");
  return ids;
}

absl::Status Change(Operator& cluster, const std::vector<int64_t>& add, const std::vector<int64_t>& remove) {
  ASSIGN_OR_RETURN(const uint64_t version, cluster.ChangeTakedowns(add, remove));
  std::string shown;
  RETURN_IF_ERROR(cluster.AwaitTakedowns(version, [&](const pb::ClusterStatus& status) {
    if (status.waiting_for().empty() || status.waiting_for() == shown) return absl::OkStatus();
    shown = status.waiting_for();
    std::cerr << "Waiting for " << shown << ".\n";
    return absl::OkStatus();
  }));
  std::cerr << "Takedown list " << version << " is in force on every gateway.\n";
  return absl::OkStatus();
}

void AddChange(CLI::App& command, bool adds) {
  const auto arguments = std::make_shared<Arguments>();
  command.add_option("ids", arguments->ids, "Item ids")->delimiter(',');
  command.add_option("--file", arguments->file, "A file of item ids, one a line")->check(CLI::ExistingFile);
  OnCluster(command, [=](Operator& cluster) -> absl::Status {
    ASSIGN_OR_RETURN(const std::vector<int64_t> ids, IdsOf(*arguments));
    return adds ? Change(cluster, ids, {}) : Change(cluster, {}, ids);
  });
}

absl::Status List(Operator& cluster) {
  ASSIGN_OR_RETURN(const std::vector<int64_t> ids, cluster.ListTakedowns());
  for (const int64_t id : ids) std::cout << id << '\n';
  return absl::OkStatus();
}

const Command kTakedown(40, [](CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("takedown", "Keep items out of every answer")->require_subcommand(1);
  AddChange(*command.add_subcommand("add", "Take items down, and wait until no gateway can serve them"),
            true);
  AddChange(*command.add_subcommand("remove", "Allow items again"), false);
  OnCluster(*command.add_subcommand("list", "Print the items that are taken down"), List);
});

}  // namespace
}  // namespace genpin
