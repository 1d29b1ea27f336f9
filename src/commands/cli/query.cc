#include <format>
#include <iostream>

#include "absl/strings/escaping.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "absl/strings/str_replace.h"
#include "absl/strings/str_split.h"
#include "base/file.h"
#include "base/json.h"
#include "base/status.h"
#include "client/client.h"
#include "commands/cli/command.h"
#include "commands/cli/options.h"
#include "io/json/read.h"

namespace genpin {
namespace {

constexpr std::string_view kFeaturesExample = R"({"hour": {"floats": [20.5]}})";
constexpr std::string_view kFilterExample =
    R"([{"attribute": "regions", "any_of": ["DE"]}, {"attribute": "creator", "any_of_ints": [7]}])";
constexpr std::string_view kSourcesExample = R"([{"count": 150}, {"count": 50, "like_item_ids": [12, 34]}])";
constexpr std::string_view kBoostsExample = R"([{"weight": 0.1, "attribute": "quality"}])";
constexpr std::string_view kVectorsExample = R"([{"training_run": "run-7", "values": [0.1, 0.7]}])";

struct QueryFlags {
  Flags<ClientTarget> target;
  std::string history;
  std::vector<float> weights;
  std::string like;
  std::string exclude;
  std::string features;
  std::optional<std::string> filter;
  std::optional<std::string> cap;
  Path exclude_bloom;
  std::optional<std::string> query_vectors;
  std::optional<std::string> sources;
  std::optional<std::string> boosts;
  std::vector<std::string> return_attributes;
  uint32_t min_per_vector = 0;
  uint32_t count = 0;
  uint64_t generation = 0;
  uint64_t min_generation = 0;
  uint64_t min_position = 0;
  std::string routing_key;
  std::string routing_id;
  std::string model;
  bool require_complete = false;
  bool return_item_vectors = false;
  bool return_timing = false;
  bool json = false;
};

// CLI11 would read 010 as octal, 1e17 through a double, and an empty list as one zero.
absl::Status ParseIds(std::string_view flag, std::string_view list,
                      google::protobuf::RepeatedField<int64_t>& ids) {
  for (const std::string_view text : absl::StrSplit(list, ',', absl::SkipWhitespace())) {
    if (!absl::SimpleAtoi(text, ids.Add())) {
      return absl::InvalidArgumentError(absl::StrFormat("%s: \"%s\" is not a signed 64-bit id", flag, text));
    }
  }
  return absl::OkStatus();
}

// From the flag that has the field's name.
absl::Status AddJson(std::string_view field, std::string_view value, std::string_view example,
                     v1::CandidatesRequest& request) {
  v1::CandidatesRequest part;
  const std::string json = absl::StrFormat(R"({"%s":%s})", field, value);
  RETURN_IF_ERROR(Annotate(
      ReadJson(json, UnknownFields::kRefuse, part),
      absl::StrCat("--", absl::StrReplaceAll(field, {{"_", "-"}}), " takes JSON such as ", example)));
  request.MergeFrom(part);
  return absl::OkStatus();
}

absl::Status ParseCap(std::string_view text, v1::Cap& cap) {
  const size_t sign = text.rfind('=');
  uint32_t most = 0;
  if (sign == std::string_view::npos || !absl::SimpleAtoi(text.substr(sign + 1), &most))
    return absl::InvalidArgumentError("--cap takes an attribute and a number, as creator=3");
  cap.set_attribute(text.substr(0, sign));
  cap.set_most(most);
  return absl::OkStatus();
}

absl::StatusOr<v1::CandidatesRequest> RequestOf(const QueryFlags& flags) {
  v1::CandidatesRequest request;
  if (!flags.features.empty())
    RETURN_IF_ERROR(AddJson("features", flags.features, kFeaturesExample, request));
  if (flags.filter) RETURN_IF_ERROR(AddJson("filter", *flags.filter, kFilterExample, request));
  if (flags.query_vectors)
    RETURN_IF_ERROR(AddJson("query_vectors", *flags.query_vectors, kVectorsExample, request));
  if (flags.sources) RETURN_IF_ERROR(AddJson("sources", *flags.sources, kSourcesExample, request));
  if (flags.boosts) RETURN_IF_ERROR(AddJson("boosts", *flags.boosts, kBoostsExample, request));
  if (flags.cap) RETURN_IF_ERROR(ParseCap(*flags.cap, *request.mutable_cap()));
  if (!flags.exclude_bloom.empty()) {
    ASSIGN_OR_RETURN(*request.mutable_exclude_bloom(), ReadFile(flags.exclude_bloom));
  }
  RETURN_IF_ERROR(ParseIds("--history", flags.history, *request.mutable_item_ids()));
  RETURN_IF_ERROR(ParseIds("--like", flags.like, *request.mutable_like_item_ids()));
  RETURN_IF_ERROR(ParseIds("--exclude", flags.exclude, *request.mutable_exclude_item_ids()));
  request.mutable_weights()->Assign(flags.weights.begin(), flags.weights.end());
  request.mutable_return_attributes()->Assign(flags.return_attributes.begin(), flags.return_attributes.end());
  request.set_count(flags.count);
  request.set_min_per_vector(flags.min_per_vector);
  request.set_generation(flags.generation);
  request.set_min_generation(flags.min_generation);
  request.set_min_position(flags.min_position);
  request.set_model(flags.model);
  request.set_routing_key(flags.routing_key);
  request.set_routing_id(flags.routing_id);
  request.set_require_complete(flags.require_complete);
  request.set_return_item_vectors(flags.return_item_vectors);
  request.set_return_timing(flags.return_timing);
  return request;
}

// As JSON would have it, or a dash for none.
std::string CellOf(const v1::CandidatesResponse::AttributeValue& value) {
  std::vector<std::string> members;
  for (const std::string& text : value.strings())
    members.push_back(absl::StrCat("\"", absl::Utf8SafeCEscape(text), "\""));
  for (const int64_t number : value.ints()) members.push_back(absl::StrCat(number));
  for (const double number : value.floats()) members.push_back(std::format("{}", number));
  if (value.list()) return absl::StrCat("[", absl::StrJoin(members, ","), "]");
  return members.empty() ? "-" : members.front();
}

void PrintTable(const v1::CandidatesResponse& response) {
  std::cout << "generation " << response.generation();
  if (response.position() > 0) std::cout << ", position " << response.position();
  if (response.partial())
    std::cout << ", partial: missing shards " << absl::StrJoin(response.missing_shards(), ", ");
  const bool several = !response.vector_index().empty();
  std::cout << absl::StrFormat("\n%4s  %20s  %s%sscore\n", "rank", "item",
                               response.source_index().empty() ? "" : "source  ", several ? "vector  " : "");
  for (int rank = 0; rank < std::min(response.item_ids_size(), response.scores_size()); ++rank) {
    std::cout << absl::StrFormat("%4d  %20d  ", rank + 1, response.item_ids(rank));
    if (rank < response.source_index_size())
      std::cout << absl::StrFormat("%6d  ", response.source_index(rank));
    if (rank < response.vector_index_size())
      std::cout << absl::StrFormat("%6d  ", response.vector_index(rank));
    std::cout << absl::StrFormat("%g", response.scores(rank));
    for (const auto& column : response.attributes()) {
      if (rank < column.values_size())
        std::cout << "  " << column.name() << '=' << CellOf(column.values(rank));
    }
    std::cout << '\n';
  }
}

void PrintTiming(const v1::Timing& timing) {
  std::cout << absl::StrFormat("%d us in %s, with %d %s\n", timing.total_micros(), timing.gateway(),
                               timing.rounds(), timing.rounds() == 1 ? "round" : "rounds");
  for (const v1::Timing::Step& step : timing.steps())
    std::cout << absl::StrFormat("%8d us  %s\n", step.micros(), step.name());
  if (timing.slowest_replica().empty()) return;
  std::cout << absl::StrFormat("The slowest replica, %s, replied after %d us, and had the request for %d.\n",
                               timing.slowest_replica(), timing.slowest_replica_micros(),
                               timing.in_replica_micros());
}

absl::Status Ask(const QueryFlags& flags) {
  ASSIGN_OR_RETURN(v1::CandidatesRequest request, RequestOf(flags));
  ASSIGN_OR_RETURN(const ClientTarget target, flags.target());
  ASSIGN_OR_RETURN(const auto client, Client::Connect({target.grpc, target.security.tls_dir}));
  const absl::StatusOr<v1::CandidatesResponse> response = client->Get(std::move(request));
  RETURN_IF_ERROR(Annotate(response.status(), absl::StatusCodeToString(response.status().code())));
  if (flags.json) {
    std::cout << ToJson(*response) << '\n';
  } else {
    PrintTable(*response);
    if (response->has_timing()) PrintTiming(response->timing());
  }
  return absl::OkStatus();
}

void AddQuery(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("query", "Ask for the candidates of one viewing history");
  const auto flags = std::make_shared<QueryFlags>();
  flags->target = AddClientFlags(command);
  command.add_option("--history", flags->history, "Item ids, oldest first, as 12,34,56; none for a new user");
  command.add_option("--weights", flags->weights, "One for each id of the history; all 1 if not given")
      ->delimiter(',');
  command.add_option("--like", flags->like, "Item ids whose own vectors take the tower's place");
  command.add_option("--query-vectors", flags->query_vectors,
                     absl::StrCat("In place of the tower's, as ", kVectorsExample));
  command.add_option("--min-per-vector", flags->min_per_vector,
                     "So many of each vector's own best items are in the answer");
  command.add_option("--exclude", flags->exclude, "Item ids to leave out");
  command.add_option("--features", flags->features,
                     absl::StrCat("Further tower inputs, as ", kFeaturesExample));
  command.add_option("--filter", flags->filter,
                     absl::StrCat("Conditions that must all hold, as ", kFilterExample));
  command.add_option("--cap", flags->cap, "The most items with one value of an attribute, as creator=3");
  command
      .add_option("--exclude-bloom", flags->exclude_bloom, "A file with a Bloom filter of ids to leave out")
      ->check(CLI::ExistingFile);
  command.add_option("--boosts", flags->boosts,
                     absl::StrCat("What to add to the scores, as ", kBoostsExample));
  command
      .add_option("--return-attributes", flags->return_attributes,
                  "Show these of each item, as creator,language")
      ->delimiter(',');
  command.add_option("--count", flags->count, "Items to return; 200 if not given");
  command.add_option(
      "--sources", flags->sources,
      absl::StrCat("In place of --count, parts that are filled in order, as ", kSourcesExample));
  command.add_option("--generation", flags->generation, "Fail rather than answer from any other");
  command.add_option("--min-generation", flags->min_generation, "Fail rather than answer from an older one");
  command.add_option("--min-position", flags->min_position,
                     "Wait for this position of the item log, or fail");
  CLI::Option* const routing_id = command.add_option(
      "--routing-id", flags->routing_id, "Stands for the user, and decides the arm of a route or a canary");
  command.add_option("--routing-key", flags->routing_key, "The same key as raw bytes, and not as base64")
      ->excludes(routing_id);
  command.add_option("--model", flags->model, "A model or a route; `default` if not given");
  command.add_flag("--require-complete", flags->require_complete, "Fail rather than answer in part");
  command.add_flag("--return-timing", flags->return_timing, "Show where the request's time went");
  CLI::Option* const json = command.add_flag("--json", flags->json, "Print the response as JSON");
  command.add_flag("--return-item-vectors", flags->return_item_vectors, "Include the items' vectors")
      ->needs(json);
  OnRun(command, [flags] { return Ask(*flags); });
}

const Command kQuery(60, AddQuery);

}  // namespace
}  // namespace genpin
