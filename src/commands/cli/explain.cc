#include <iostream>

#include "absl/strings/numbers.h"
#include "absl/strings/str_format.h"
#include "base/json.h"
#include "base/status.h"
#include "client/client.h"
#include "commands/cli/command.h"
#include "commands/cli/options.h"
#include "commands/input/text_file.h"
#include "genpin/internal/load.pb.h"
#include "io/json/read.h"

namespace genpin {
namespace {

using v1::Explanation;

struct ExplainFlags {
  Flags<ClientTarget> target;
  Path request;
  std::string item;
  bool json = false;
};

// A bare request has no response.
absl::StatusOr<pb::LoggedExchange> ReadLogged(const Path& path) {
  ASSIGN_OR_RETURN(const std::string text, ReadText(path));
  pb::LoggedExchange logged;
  if (ReadJson(text, UnknownFields::kIgnore, logged).ok() && logged.has_request()) return logged;
  logged.Clear();
  // A misspelt field would change the explanation.
  const absl::Status read = ReadJson(text, UnknownFields::kRefuse, *logged.mutable_request());
  if (read.ok()) return logged;
  return absl::InvalidArgumentError(
      absl::StrFormat("%s must hold one request as JSON, or one line of `genpin load --record`: %s",
                      NameOfText(path), read.message()));
}

// Of the source that the explanation tells of, if there are sources.
std::optional<float> LastScore(const v1::CandidatesResponse& response) {
  for (int i = response.scores_size() - 1; i >= 0; --i) {
    if (i >= response.source_index_size() ||
        response.source_index(i) == response.explanation().source_index())
      return response.scores(i);
  }
  return std::nullopt;
}

void Print(int64_t item, const v1::CandidatesResponse& response, const pb::LoggedExchange& logged) {
  const Explanation& it = response.explanation();
  std::cout << absl::StrFormat("item %d in generation %d, of training run \"%s\": %s\n%s\n", item,
                               response.generation(), response.training_run(),
                               Explanation::Reason_Name(it.reason()), it.message());
  if (it.has_source_index()) std::cout << "source " << it.source_index() << '\n';
  if (it.has_score()) {
    std::cout << "score " << it.score();
    if (it.has_boost())
      std::cout << ", of which boosts give " << it.boost() << (it.has_vector_index() ? "," : "");
    if (it.has_vector_index()) std::cout << " with vector " << it.vector_index();
    if (const std::optional<float> last = LastScore(response))
      std::cout << (it.has_source_index() ? "; the source's last has " : "; the answer's last has ") << *last;
    std::cout << '\n';
  }
  if (it.rank() > 0) {
    const char* const word = it.rank_is() == Explanation::ABOUT ? "about " : "at least ";
    std::cout << "rank " << (it.rank_is() == Explanation::COUNTED ? "" : word) << it.rank()
              << " among the eligible items\n";
  }
  if (it.has_shard()) std::cout << "shard " << it.shard() << '\n';
  if (!logged.has_response()) return;
  std::cout << absl::StrFormat(
      "The logged answer, of generation %d, %s it.\n", logged.response().generation(),
      std::ranges::count(logged.response().item_ids(), item) > 0 ? "held" : "lacked");
}

absl::Status Explain(const ExplainFlags& flags) {
  int64_t item = 0;
  if (!absl::SimpleAtoi(flags.item, &item))
    return absl::InvalidArgumentError(
        absl::StrFormat("--item: \"%s\" is not a signed 64-bit id", flags.item));
  ASSIGN_OR_RETURN(const pb::LoggedExchange logged, ReadLogged(flags.request));
  v1::CandidatesRequest request = logged.request();
  request.set_explain_item_id(item);
  request.clear_timeout_ms();
  request.clear_require_complete();
  request.clear_return_item_vectors();
  ASSIGN_OR_RETURN(const ClientTarget target, flags.target());
  ASSIGN_OR_RETURN(const auto client, Client::Connect({target.grpc, target.security.tls_dir}));
  const absl::StatusOr<v1::CandidatesResponse> response = client->Get(request);
  RETURN_IF_ERROR(Annotate(response.status(), absl::StatusCodeToString(response.status().code())));
  if (flags.json) {
    std::cout << ToJson(*response) << '\n';
  } else {
    Print(item, *response, logged);
  }
  return absl::OkStatus();
}

void AddExplain(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("explain", "Tell why a request does or does not return an item");
  const auto flags = std::make_shared<ExplainFlags>();
  flags->target = AddClientFlags(command);
  command
      .add_option("--request", flags->request,
                  "A file with one request as JSON, or one line of a load's record; - for standard input")
      ->required();
  command.add_option("--item", flags->item, "The item's id")->required();
  command.add_flag("--json", flags->json, "Print the response, with its explanation, as JSON");
  OnRun(command, [flags] { return Explain(*flags); });
}

const Command kExplain(62, AddExplain);

}  // namespace
}  // namespace genpin
