#include "commands/load/load.h"

#include <csignal>
#include <iostream>

#include "base/status.h"
#include "commands/cli/command.h"
#include "commands/cli/options.h"
#include "commands/input/requests.h"
#include "google/protobuf/json/json.h"

namespace genpin {
namespace {

std::atomic<bool> interrupted = false;

struct LoadFlags {
  Flags<ClientTarget> target;
  LoadOptions options;
  Path requests;
  uint32_t timeout_ms = 0;
  uint64_t min_position = 0;
  std::string model;
  bool unary = false;
  bool http = false;
  bool json = false;
};

absl::Status Print(const pb::LoadSummary& summary, bool as_json) {
  if (!as_json) {
    std::cout << Describe(summary);
    return absl::OkStatus();
  }
  google::protobuf::json::PrintOptions options;
  options.always_print_fields_with_no_presence = true;
  options.preserve_proto_field_names = true;
  std::string json;
  RETURN_IF_ERROR(google::protobuf::json::MessageToJsonString(summary, &json, options));
  std::cout << json << '\n';
  return absl::OkStatus();
}

absl::Status Load(LoadFlags& flags) {
  ASSIGN_OR_RETURN(const ClientTarget target, flags.target());
  ASSIGN_OR_RETURN(auto requests, ReadRequests(flags.requests));
  for (v1::CandidatesRequest& request : requests) {
    if (flags.timeout_ms != 0) request.set_timeout_ms(flags.timeout_ms);
    if (!flags.model.empty()) request.set_model(flags.model);
    request.set_min_position(std::max(request.min_position(), flags.min_position));
  }
  LoadOptions& options = flags.options;
  options.gateways = flags.http ? target.http : target.grpc;
  options.security = target.security;
  if (flags.unary) options.interface = LoadOptions::Interface::kUnary;
  if (flags.http) options.interface = LoadOptions::Interface::kHttp;

  for (const int signal : {SIGINT, SIGTERM}) std::signal(signal, [](int) { interrupted = true; });
  ASSIGN_OR_RETURN(const pb::LoadSummary summary, RunLoad(options, requests, interrupted));
  return Print(summary, flags.json);
}

void AddLoad(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("load", "Send open-loop traffic, and report its latency");
  const auto flags = std::make_shared<LoadFlags>();
  LoadOptions& options = flags->options;
  flags->target = AddClientFlags(command);
  command.add_option("--requests", flags->requests, "Requests as JSON Lines or Parquet, drawn at random")
      ->required();
  command.add_option("--rate", options.rate, "Requests a second")->required()->check(CLI::PositiveNumber);
  command.add_option("--seconds", options.seconds, "Length of the run; Ctrl-C ends it early")
      ->required()
      ->check(CLI::PositiveNumber);
  command.add_option("--start-at", options.start_at,
                     "Begin the run at this Unix time, so that several generators begin together");
  command.add_option("--warmup", options.warmup_seconds, "Seconds of traffic before the run, not counted")
      ->check(CLI::NonNegativeNumber);
  command
      .add_option("--timeout-ms", flags->timeout_ms, "Every request's deadline, in place of its own or 1000")
      ->check(CLI::Range(1, 1000));
  command.add_option("--min-position", flags->min_position,
                     "The least position of the item log that answers cover");
  command
      .add_option("--routing-keys", options.users, "Give each request without a routing key one of so many")
      ->check(CLI::PositiveNumber);
  command.add_flag("--vary", options.vary,
                   "Also change each request's exclusions, filter and liked items a little");
  command.add_option("--model", flags->model, "Every request's model or route, in place of its own");
  CLI::Option* unary =
      command.add_flag("--unary", flags->unary, "Make unary gRPC calls instead of streaming");
  command.add_flag("--http", flags->http, "Post JSON instead of streaming")->excludes(unary);
  CLI::Option* record = command.add_option(
      "--record", options.record, "Write a sample of the answers to this file, and every outcome beside it");
  command.add_option("--sample", options.sample, "Requests in the sample")
      ->capture_default_str()
      ->needs(record);
  command.add_flag("--json", flags->json, "Print the summary as JSON");
  OnRun(command, [flags] { return Load(*flags); });
}

const Command kLoad(61, AddLoad);

}  // namespace
}  // namespace genpin
