#include <memory>

#include "absl/strings/str_join.h"
#include "commands/cli/operate.h"
#include "commands/cli/progress_bar.h"

namespace genpin {
namespace {

struct Arguments {
  std::vector<std::string> names;
  bool undo = false;
  bool no_wait = false;
};

absl::Status Drain(Operator& cluster, const Arguments& arguments) {
  if (arguments.undo) return cluster.Undrain(arguments.names);
  RETURN_IF_ERROR(cluster.Drain(arguments.names));
  if (arguments.no_wait) return absl::OkStatus();
  ProgressBar bar;
  size_t most = 1;
  RETURN_IF_ERROR(cluster.AwaitDrained(arguments.names, [&](size_t copies, std::string_view obstacle) {
    most = std::max(most, copies);
    bar.Show("Draining", 1 - (static_cast<double>(copies) / static_cast<double>(most)),
             absl::StrCat(copies, " copies to hand over", obstacle.empty() ? "" : "; ", obstacle));
  }));
  bar.Print(absl::StrCat(absl::StrJoin(arguments.names, ", "), " can be stopped now."));
  return absl::OkStatus();
}

const Command kDrain(42, [](CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("drain", "Move replicas' shards to the others, so that they can go");
  const auto arguments = std::make_shared<Arguments>();
  command.add_option("names", arguments->names, "Replicas, or machines by their --host")->required();
  command.add_flag("--undo", arguments->undo, "Let them hold shards again");
  command.add_flag("--no-wait", arguments->no_wait, "Return without waiting for the shards to move");
  OnRun(command, [arguments, target = AddOperatorFlags(command)] {
    return MoveShards(target, [&](Operator& cluster) { return Drain(cluster, *arguments); });
  });
});

}  // namespace
}  // namespace genpin
