#include <iostream>
#include <set>

#include "absl/strings/numbers.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_split.h"
#include "absl/strings/strip.h"
#include "absl/time/clock.h"
#include "base/file.h"
#include "base/json.h"
#include "commands/cli/operate.h"
#include "roles/controller/cutover/attribute_hold.h"
#include "roles/controller/cutover/known_gateways.h"
#include "roles/controller/cutover/shared_nodes.h"
#include "rollout/record/fleet/traffic.h"
#include "rollout/record/lineup.h"
#include "rollout/record/route_versions.h"
#include "rollout/record/status/status_view.h"

namespace genpin {
namespace {

absl::Status List(Operator& cluster) {
  ASSIGN_OR_RETURN(const pb::Record record, cluster.ReadRecord());
  ASSIGN_OR_RETURN(const pb::ClusterStatus status, cluster.ReadStatus());
  std::cout << ModelsText(status);
  for (const pb::Route& route : record.lineup().routes()) {
    if (IsDealtPlainly(route)) continue;
    std::cerr << "The keys of the route " << route.name() << " (digest " << KeysDigest(route)
              << ") depend on its earlier shares. To give another region the same, use `genpin route export` "
                 "and `genpin route import`.\n";
  }
  return absl::OkStatus();
}

using Change = std::function<absl::Status(pb::Lineup&, std::string_view name)>;
using Check = std::function<absl::Status(Operator&, std::string_view name)>;

// `before` and `after` are null for a model, and for a route that is made or deleted.
void SayWhatChanged(const pb::Route* before, const pb::Route* after) {
  if (before == nullptr || after == nullptr) return;
  const bool same = KeysDigest(*before) == KeysDigest(*after);
  std::cerr << absl::StrFormat("The route %s is at version %d%s.\n", after->name(), after->version(),
                               same ? ", and no key has moved" : "");
  if (after->last_change() != 0)
    std::cerr << "It has had each --change up to " << after->last_change() << ".\n";
  if (!MovesFewestKeys(*before, *after))
    std::cerr << "Some arms have both lost and gained users, to have those of that version.\n";
}

void DefineChange(CLI::App& command, const Change& change, const Check& check = nullptr) {
  const auto name = std::make_shared<std::string>();
  command.add_option("name", *name, "Small letters, digits, - and _")->required();
  OnCluster(command, [name, change, check](Operator& cluster) -> absl::Status {
    if (check) RETURN_IF_ERROR(check(cluster, *name));
    pb::Lineup before;
    pb::Lineup after;
    RETURN_IF_ERROR(cluster.ChangeLineup([&](pb::Lineup& lineup) {
      before = lineup;
      const absl::Status status = change(lineup, *name);
      after = lineup;
      return status;
    }));
    SayWhatChanged(FindRoute(before, *name), FindRoute(after, *name));
    List(cluster).IgnoreError();  // The change has succeeded, whatever becomes of this.
    return absl::OkStatus();
  });
}

// With the versions, unless the store has lost the newest lineup.
absl::StatusOr<pb::Lineup> ReadLineup(Operator& cluster) {
  RETURN_IF_ERROR(cluster.ReadConfig().status());
  ASSIGN_OR_RETURN(const pb::Record record, cluster.ReadRecord());
  ASSIGN_OR_RETURN(const pb::Lineup stored, cluster.catalog().ReadLineup());
  return stored.version() < record.lineup().version() ? record.lineup() : stored;
}

absl::Status CheckGrowingArmsServe(const ClusterState& state, const pb::Route& route) {
  const pb::Route* const before = FindRoute(state.record->lineup(), route.name());
  const std::vector<ModelName> recorded = state.Models();
  for (const auto& [arm, places] : PlacesOf(route)) {
    if (places <= (before == nullptr ? 0 : PlacesOf(*before)[arm])) continue;
    const auto model = std::ranges::find(recorded, arm, &ModelName::text);
    if (model != recorded.end() && state.Of(*model).record->floor().id() != 0) continue;
    return absl::FailedPreconditionError(absl::StrCat(
        "the model ", arm, " serves nothing yet, so its keys would be refused; publish to it first"));
  }
  return absl::OkStatus();
}

// Each model that loses keys, with each that gets some of them. A new route's keys may come from any of its
// arms.
std::set<std::pair<std::string, std::string>> MovesOf(const pb::Route* before, const pb::Route& route) {
  std::set<std::pair<std::string, std::string>> moves;
  if (before != nullptr) {
    moves.emplace(before->largest(), route.largest());  // the requests without a key
    for (uint32_t place = 0; place < kRoutePlaces; ++place)
      moves.emplace(ModelAt(*before, place), ModelAt(route, place));
  } else {
    for (const auto shares = PlacesOf(route); const auto& from : shares) {
      for (const auto& to : shares) moves.emplace(from.first, to.first);
    }
  }
  std::erase_if(moves, [](const auto& move) { return move.first == move.second; });
  return moves;
}

absl::Status CheckMovedKeysCanFilter(const StoreLayout& catalog, const ClusterState& state,
                                     const pb::Route& route) {
  const auto moves = MovesOf(FindRoute(state.record->lineup(), route.name()), route);
  std::map<ModelName, Profile> arms;
  for (const ModelName& model : state.Models()) {
    const pb::GenerationRef& floor = state.Of(model).record->floor();
    const auto involves = [&](const auto& move) {
      return move.first == model.text() || move.second == model.text();
    };
    if (std::ranges::none_of(moves, involves) || floor.id() == 0) continue;
    const absl::StatusOr<pb::Manifest> manifest = catalog.ReadManifest(floor.manifest());
    if (IsLost(manifest.status())) continue;  // Nothing must keep keys on a damaged arm.
    RETURN_IF_ERROR(manifest.status());
    arms[model] = ProfileOf(*manifest);
  }
  for (const auto& [from, serving] : arms) {
    for (const auto& [to, next] : arms) {
      if (!moves.contains({std::string(from.text()), std::string(to.text())})) continue;
      const std::string why = FiltersWouldDiffer({serving, next}, state.For(from).nodes,
                                                 AttributesInUse(state.known_gateways, from));
      if (why.empty()) continue;
      return absl::FailedPreconditionError(absl::StrCat("keys would move from the model ", from.text(),
                                                        " to ", to.text(), ", which ", why,
                                                        "; publish to it again, or pass --accept-filters"));
    }
  }
  return absl::OkStatus();
}

struct Accepted {
  bool cost = false;
  bool filters = false;
};

absl::Status CheckRoute(Operator& cluster, std::string_view name, const Change& change, Accepted accepted) {
  ASSIGN_OR_RETURN(const ClusterState state, cluster.ReadAllModels());
  RETURN_IF_ERROR(state.record.status());
  ASSIGN_OR_RETURN(pb::Lineup next, ReadLineup(cluster));
  RETURN_IF_ERROR(change(next, name));
  const pb::Route& route = *FindRoute(next, name);
  RETURN_IF_ERROR(CheckGrowingArmsServe(state, route));
  if (!accepted.filters) RETURN_IF_ERROR(CheckMovedKeysCanFilter(cluster.catalog(), state, route));
  if (accepted.cost) return absl::OkStatus();
  const pb::Traffic peak = std::ranges::max(
      {PeakOf(state.peaks, absl::Now()), TrafficOf(Gateways(GroupsOf(state.nodes, state.record->config())))},
      {}, &pb::Traffic::requests_per_second);
  const std::string why = ModelCosts(cluster.catalog()).RouteDoesNotFit(state, route, peak);
  if (why.empty()) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrCat("for the keys that it moves, this change ", why,
                                                    "; add cores, move fewer keys, or pass --accept-cost"));
}

void DefineRouteChange(CLI::App& command, const Change& change) {
  const auto accepted = std::make_shared<Accepted>();
  // This lets keys move to a dearer model. It is off because the nodes may then be overloaded at the peak.
  // Turn it on once the cluster is sized for the new shares. See journal/bugs/B1581.
  command.add_flag("--accept-cost", accepted->cost,
                   "Go on even if the nodes may not carry the peak with these shares");
  // This lets arms differ in their attributes. It is off because the moved keys' requests would be refused,
  // or go unfiltered. Turn it on if callers filter by arm. See journal/bugs/B1821.
  command.add_flag("--accept-filters", accepted->filters,
                   "Go on even if keys move to a model that lacks a required filter, or an attribute in use");
  DefineChange(command, change, [change, accepted](Operator& cluster, std::string_view name) {
    return CheckRoute(cluster, name, change, *accepted);
  });
}

void DefineReading(CLI::App& command, void (*print)(const pb::Route&)) {
  const auto name = std::make_shared<std::string>();
  command.add_option("name", *name, "The route")->required();
  OnCluster(command, [name, print](Operator& cluster) -> absl::Status {
    ASSIGN_OR_RETURN(const pb::Lineup lineup, ReadLineup(cluster));
    ASSIGN_OR_RETURN(const pb::Route route, GetRoute(lineup, *name));
    print(route);
    return absl::OkStatus();
  });
}

void PrintVersions(const pb::Route& route) {
  const auto print = [&](const pb::Route& version) {
    std::cout << absl::StrFormat("%-7d  %s ", version.version(), KeysDigest(version));
    for (const auto& [model, places] : PlacesOf(version))
      std::cout << ' ' << model << '=' << 100.0 * places / kRoutePlaces;
    std::cout << (version.version() == route.version() ? "  (in force)\n" : "\n");
  };
  std::cout << "VERSION  KEYS          SHARES\n";
  if (FindVersion(route, route.version()) == nullptr) print(route);
  std::ranges::for_each(route.versions(), print);
  if (route.last_change() != 0) std::cout << "The last --change was " << route.last_change() << ".\n";
}

void Export(const pb::Route& route) {
  pb::Lineup copy;
  *copy.add_routes() = route;
  std::cout << ToJson(copy);
}

absl::Status Import(std::string_view text, pb::Lineup& lineup, std::string_view name) {
  pb::Lineup copy;
  if (!FromJson(text, copy).ok() || copy.routes().empty() || !IsWhole(copy.routes(0)))
    return absl::InvalidArgumentError("the file holds no whole route; make it with `genpin route export`");
  return CopyRoute(lineup, name, copy.routes(0));
}

std::shared_ptr<uint64_t> AddChangeNumber(CLI::App& command) {
  const auto number = std::make_shared<uint64_t>();
  command
      .add_option("--change", *number,
                  "Your own count of this route's changes, so that each is made once, and in order")
      ->check(CLI::PositiveNumber);
  return number;
}

absl::StatusOr<std::vector<RouteArm>> ParseArms(const std::vector<std::string>& words) {
  std::vector<RouteArm> arms;
  for (const std::string& word : words) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(word, absl::MaxSplits('=', 1));
    if (!absl::SimpleAtod(absl::StripSuffix(parts.second, "%"), &arms.emplace_back(parts.first).percent))
      return absl::InvalidArgumentError(
          absl::StrCat("\"", word, "\" is not MODEL=PERCENT, as default=95 is"));
  }
  return arms;
}

const Command kModel(35, [](CLI::App& app) {
  CLI::App& model =
      *app.add_subcommand("model", "Serve further models on the same nodes")->require_subcommand(1);
  DefineChange(*model.add_subcommand("create", "Add a model, to which `publish --model` then publishes"),
               AddModel);
  DefineChange(*model.add_subcommand("delete", "Stop serving a model, and delete its generations"),
               DeleteModel);
  OnCluster(*model.add_subcommand("list", "Print the models and the routes"), List);
});

const Command kRoute(36, [](CLI::App& app) {
  CLI::App& route = *app.add_subcommand("route", "Divide routing keys among models")->require_subcommand(1);
  CLI::App& set = *route.add_subcommand("set", "Create a route, or change its shares");
  const auto words = std::make_shared<std::vector<std::string>>();
  DefineRouteChange(
      set, [words, number = AddChangeNumber(set)](pb::Lineup& lineup, std::string_view name) -> absl::Status {
        ASSIGN_OR_RETURN(const std::vector<RouteArm> arms, ParseArms(*words));
        return SetRoute(lineup, name, arms, *number);
      });
  set.add_option("arms", *words, "Shares that add up to 100, as default=95 exp=5")->required();

  DefineReading(*route.add_subcommand("history", "Print a route's versions, for `route revert`"),
                PrintVersions);

  CLI::App& revert =
      *route.add_subcommand("revert", "Give every key the arm that it had in an earlier version");
  const auto version = std::make_shared<uint32_t>();
  revert.add_option("--to", *version, "The version, as `route history` lists it")->required();
  DefineRouteChange(revert,
                    [version, number = AddChangeNumber(revert)](pb::Lineup& lineup, std::string_view name) {
                      return RevertRoute(lineup, name, *version, *number);
                    });

  DefineReading(*route.add_subcommand("export", "Print which keys each arm has, for `route import`"), Export);

  CLI::App& copying =
      *route.add_subcommand("import", "Give every key the arm that it has in another cluster");
  const auto file = std::make_shared<std::string>();
  // It may be a pipe, so it is read once.
  const auto text = std::make_shared<std::string>();
  DefineRouteChange(copying, [file, text](pb::Lineup& lineup, std::string_view name) -> absl::Status {
    if (text->empty()) {
      ASSIGN_OR_RETURN(*text, ReadFile(*file));
    }
    return Import(*text, lineup, name);
  });
  copying.add_option("file", *file, "What `route export` printed")->required();

  DefineChange(*route.add_subcommand("delete", "Delete a route; requests that name it are then refused"),
               DeleteRoute);
});

}  // namespace
}  // namespace genpin
