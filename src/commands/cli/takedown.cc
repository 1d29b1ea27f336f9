#include <unistd.h>

#include <algorithm>
#include <iostream>

#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "absl/strings/str_split.h"
#include "absl/time/clock.h"
#include "base/shell.h"
#include "commands/cli/catalog_lookup.h"
#include "commands/cli/last_words.h"
#include "commands/cli/operate.h"
#include "commands/input/id_list.h"
#include "commands/input/text_file.h"
#include "rollout/items/item_log.h"
#include "rollout/record/record.h"

namespace genpin {
namespace {

constexpr size_t kMostShown = 5;

constexpr std::string_view kColumnFlag = "--id-column";
constexpr std::string_view kNotesFlag = "--ignore-notes";

struct Arguments {
  std::vector<std::string> ids;
  Path file;
  IdListForm form;
};

// This process's own command, with the flags of another form.
std::string CommandWith(const IdListForm& form) {
  const std::string line = ReadFile("/proc/self/cmdline").value_or("");
  const std::vector<std::string> given = absl::StrSplit(line.substr(0, line.size() - 1), '\0');
  const auto last_flag = std::ranges::find(given, "--");
  std::vector<std::string> words;
  for (auto word = given.begin(); word < last_flag; ++word) {
    if (*word == kColumnFlag) {
      ++word;
    } else if (!word->starts_with(kColumnFlag) && *word != kNotesFlag) {
      words.push_back(*word);
    }
  }
  if (!form.column.empty()) words.push_back(absl::StrCat(kColumnFlag, "=", form.column));
  if (form.ignore_notes) words.emplace_back(kNotesFlag);
  words.insert(words.end(), last_flag, given.end());
  return absl::StrJoin(words, " ",
                       [](std::string* out, const std::string& word) { *out += ShellWord(word); });
}

// Whoever reads a refusal is in a hurry, so it ends with each command that would take the list.
absl::StatusOr<IdList> ReadIdList(const Path& file, const IdListForm& form) {
  ASSIGN_OR_RETURN(const std::string text, ReadText(file));
  absl::StatusOr<IdList> list = ParseIdList(text, form);
  if (list.ok()) return list;
  std::string message = absl::StrCat(NameOfText(file), " ", list.status().message());
  for (const IdListForm& other : FormsThatRead(text, form)) {
    std::vector<std::string> terms;
    if (other.column != form.column)
      terms.push_back(
          absl::StrFormat("column \"%s\" has the ids of items, and of nothing else", other.column));
    if (other.ignore_notes != form.ignore_notes)
      terms.emplace_back("no title and no cell of several lines names an item");
    absl::StrAppendFormat(&message, "\nIf %s, %s:\n  %s", absl::StrJoin(terms, ", and "),
                          file == kStandardInput ? "send the same list to" : "run", CommandWith(other));
  }
  return absl::InvalidArgumentError(message);
}

// Distinct. Also says what it read.
absl::StatusOr<std::vector<int64_t>> IdsOf(Arguments arguments) {
  if (arguments.file.empty() && (std::erase(arguments.ids, kStandardInput) > 0 ||
                                 (arguments.ids.empty() && isatty(STDIN_FILENO) == 0))) {
    arguments.file = kStandardInput;
  }
  IdList list;
  if (!arguments.file.empty()) {
    ASSIGN_OR_RETURN(list, ReadIdList(arguments.file, arguments.form));
  }
  for (const std::string& text : arguments.ids) {
    ASSIGN_OR_RETURN(const std::vector<int64_t> ids, ParseIdArgument(text));
    list.ids.insert(list.ids.end(), ids.begin(), ids.end());
  }
  if (list.ids.empty()) {
    if (!arguments.file.empty() && arguments.file != kStandardInput)
      return absl::InvalidArgumentError(absl::StrCat(NameOfText(arguments.file), " has no item ids"));
    return absl::InvalidArgumentError("give item ids as arguments, in a --file or on standard input");
  }
  const size_t read = list.ids.size();
  std::ranges::sort(list.ids);
  list.ids.erase(std::ranges::unique(list.ids).begin(), list.ids.end());
  std::cerr << "Read " << read << (read == 1 ? " id" : " ids");
  if (!list.column.empty()) std::cerr << " from column " << list.column;
  if (list.ids.size() < read) std::cerr << ", " << list.ids.size() << " of them distinct";
  if (list.title_lines > 0)
    std::cerr << ", below a title of " << list.title_lines << (list.title_lines == 1 ? " line" : " lines");
  std::cerr << ".\n";
  return std::move(list.ids);
}

absl::Status Await(Operator& cluster,
                   absl::FunctionRef<absl::StatusOr<TakedownOutcome>(const WaitCallback&)> change) {
  std::string shown;
  const WaitCallback show = [&](const std::string& cause) {
    if (!cause.empty() && std::exchange(shown, cause) != cause) std::cerr << "Waiting for " << cause << ".\n";
  };
  SetLastWords("",
               "\nStopped. If the change was queued, it still takes effect: see `genpin takedown list`. To "
               "undo it, run the opposite command.\n");
  const absl::StatusOr<TakedownOutcome> outcome = change(show);
  RETURN_IF_ERROR(outcome.status());
  SetLastWords("", "\nStopped. The change stands, but some gateway may not have it yet.\n");
  for (const std::string& gateway : outcome->behind)
    std::cerr << "This gateway will refuse requests until it can read the change: " << gateway << ".\n";
  // No acknowledgement comes sooner, and a stream of commands that all poll would keep etcd busy.
  if (const absl::StatusOr<pb::ClusterConfig> config = cluster.catalog().ReadConfig(); config.ok())
    RealEnvironment().Sleep(AcknowledgementWait(*config));
  RETURN_IF_ERROR(cluster.AwaitTakedowns(*outcome, [&](const pb::ClusterStatus& status) {
    // What a staged generation waits for does not hold up a takedown.
    const bool of_rollout = status.staged().has_number_value() && !status.controller().empty();
    if (!of_rollout) show(status.waiting_for());
    return absl::OkStatus();
  }));
  std::cerr << "Takedown list " << outcome->version << " is in force on every gateway.\n";
  return absl::OkStatus();
}

// Ids that a spreadsheet has rounded, or that are of another kind, look like any others until they are looked
// up.
absl::Status SayHowManyAreServed(Operator& cluster, const std::vector<int64_t>& ids) {
  ASSIGN_OR_RETURN(const pb::Record record, cluster.ReadRecord());
  const uint64_t serving = record.floor().id();
  if (serving == 0) {
    std::cerr << "No generation is serving, so the catalog has none of them yet.\n";
    return absl::OkStatus();
  }
  ASSIGN_OR_RETURN(const std::vector<int64_t> missing, MissingFromIndex(cluster.catalog(), serving, ids));
  std::cerr << "The catalog of generation " << serving << " has " << ids.size() - missing.size() << " of the "
            << ids.size() << ".";
  if (!missing.empty()) {
    std::cerr << " It lacks "
              << absl::StrJoin(std::span(missing).first(std::min(missing.size(), kMostShown)), ", ")
              << (missing.size() > kMostShown ? " and more" : "")
              << ", which will be kept out of later generations too.";
    if (ItemLog(cluster.catalog()).ReadHead(cluster.etcd()).value_or(pb::ItemLogHead()).position() > 0)
      std::cerr << " Items that were added since it was built are not counted, and are taken down as well.";
  }
  std::cerr << '\n';
  return absl::OkStatus();
}

// The count comes last, so that it can neither delay nor fail a takedown.
absl::Status Add(Operator& cluster, const std::vector<int64_t>& ids) {
  RETURN_IF_ERROR(Await(
      cluster, [&](const WaitCallback& show) { return cluster.ChangeTakedowns({.added = ids}, show); }));
  if (const absl::Status said = SayHowManyAreServed(cluster, ids); !said.ok()) {
    std::cerr << "Cannot tell how many of them the catalog has: " << said.message() << ".\n";
  }
  return absl::OkStatus();
}

absl::Status Remove(Operator& cluster, const std::vector<int64_t>& ids) {
  return Await(cluster,
               [&](const WaitCallback& show) { return cluster.ChangeTakedowns({.removed = ids}, show); });
}

absl::Status Replace(Operator& cluster, const std::vector<int64_t>& ids) {
  RETURN_IF_ERROR(
      Await(cluster, [&](const WaitCallback& show) { return cluster.ReplaceTakedowns(ids, show); }));
  const TakedownLease lease{cluster.ReadRecord().value_or(pb::Record()).takedown_terms().lease_until()};
  if (!lease.CheckHolds().ok()) {
    std::cerr << "Its lease has ended, or was lost with the list. Gateways refuse requests until the next "
                 "`genpin takedown lease`.\n";
  } else if (lease.until != 0) {
    std::cerr << "It keeps its lease, and is good " << lease.Text() << ".\n";
  }
  return absl::OkStatus();
}

void AddChange(CLI::App& command, absl::Status (*change)(Operator&, const std::vector<int64_t>&)) {
  const auto arguments = std::make_shared<Arguments>();
  command.add_option("ids", arguments->ids, "Item ids");
  command.add_option("--file", arguments->file, "Item ids, one a line or in CSV; - is standard input");
  command.add_option(std::string(kColumnFlag), arguments->form.column,
                     "The header of the ids' column, if it is not item_id");
  // This spares editing a list that has a title or notes. It is off because an id in one of those would be
  // skipped, and stay up. Turn it on once you have read the line that was refused. See
  // journal/declared-inputs.md.
  command.add_flag(std::string(kNotesFlag), arguments->form.ignore_notes,
                   "Skip a title, and cells of several lines, even if they have numbers or links");
  OnCluster(command, [=](Operator& cluster) -> absl::Status {
    const absl::StatusOr<std::vector<int64_t>> ids = IdsOf(*arguments);
    RETURN_IF_ERROR(Annotate(ids.status(), change == Remove
                                               ? "nothing was changed"
                                               : "NO ITEM WAS TAKEN DOWN, and nothing was changed"));
    return change(cluster, *ids);
  });
}

absl::Status List(Operator& cluster, bool newest_whole) {
  ASSIGN_OR_RETURN(const std::vector<std::string> pending, cluster.ListPendingTakedowns());
  ASSIGN_OR_RETURN(const std::vector<int64_t> ids, cluster.ListTakedowns(newest_whole));
  if (!ids.empty()) std::cout << absl::StrJoin(ids, "\n") + "\n";
  for (const std::string& change : pending)
    std::cerr << "Pending, and not in this list yet: " << change << ".\n";
  return absl::OkStatus();
}

// A lease keeps a region that was away from serving what was taken down meanwhile. A cluster has none at
// first, since it stops if nobody renews it. Give one to each of several regions. See journal/two-regions.md.
void DefineLease(CLI::App& command) {
  const auto lease = std::make_shared<TakedownLease>();
  CLI::Option* until =
      command.add_option("--until", lease->until, "The Unix time from which gateways refuse requests");
  const CLI::Option* off = command.add_flag("--off", "Serve with no lease, as at first")->excludes(until);
  OnCluster(command, [=](Operator& cluster) -> absl::Status {
    if (until->empty() && off->empty()) return absl::InvalidArgumentError("give --until or --off");
    if (off->empty()) RETURN_IF_ERROR(Annotate(lease->CheckPlausible(absl::Now()), "--until"));
    RETURN_IF_ERROR(
        Await(cluster, [&](const WaitCallback& show) { return cluster.LeaseTakedowns(*lease, show); }));
    std::cerr << "It is good " << lease->Text() << ".\n";
    return absl::OkStatus();
  });
}

const Command kTakedown(40, [](CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("takedown", "Keep items out of every answer")->require_subcommand(1);
  AddChange(*command.add_subcommand("add", "Take items down, and wait until no gateway can serve them"), Add);
  AddChange(*command.add_subcommand("remove", "Allow items again"), Remove);
  AddChange(*command.add_subcommand("replace", "Make these items the whole list, and allow all others"),
            Replace);
  DefineLease(*command.add_subcommand("lease", "Say how long this region may serve on the list that it has"));
  CLI::App& list = *command.add_subcommand("list", "Print the items that are taken down");
  const CLI::Option* whole = list.add_flag(
      "--newest-whole", "If the store lacks part of the list in force, print the last one that it has whole");
  OnCluster(list, [whole](Operator& cluster) { return List(cluster, !whole->empty()); });
});

}  // namespace
}  // namespace genpin
