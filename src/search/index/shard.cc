#include "search/index/shard.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <vector>

#include "absl/strings/str_format.h"
#include "base/status.h"
#include "search/index/messages.h"
#include "search/index/query_code.h"
#include "search/index/scan_pass.h"

namespace genpin {

absl::StatusOr<std::unique_ptr<Shard>> Shard::Open(const Path& path) {
  ASSIGN_OR_RETURN(ShardFile file, ShardFile::Open(path));
  return std::make_unique<Shard>(std::move(file));
}

ScanStats Shard::Scan(std::span<const std::string_view> requests, std::span<std::string> replies) const {
  thread_local ScanPass pass;
  return pass.Run(file_, requests, replies);
}

pb::ShardAnswer Shard::Answer(std::span<const float> query, float offset) const {
  constexpr uint32_t kHits = 8;
  std::string request(sizeof(QueryHeader) + QueryBodyBytes(file_.dim, false), '\0');
  QueryHeader header = QueryCode(query, file_.head_width[0], &request[sizeof header]).header;
  header.limit = kHits;
  header.threshold = std::numeric_limits<float>::lowest();
  header.offset = offset;
  // No sieve may drop a true hit. What they drop depends on their order, which the next version may change.
  ScanEverything(header, file_.dim);
  Put(request.data(), header);
  const std::string_view view = request;
  std::string reply;
  Scan({&view, 1}, {&reply, 1});

  std::vector<Hit> hits;
  for (size_t at = sizeof kReplyMark + sizeof(HitsHeader); at < reply.size(); at += sizeof(Hit)) {
    hits.push_back(Load<Hit>(&reply[at]));
  }
  std::ranges::sort(hits, std::greater(), &Hit::score);
  pb::ShardAnswer answer;
  answer.mutable_query()->Assign(query.begin(), query.end());
  for (const Hit& hit : hits) {
    answer.add_item_ids(hit.id);
    answer.add_scores(hit.score);
  }
  return answer;
}

absl::Status Shard::Check(const pb::ShardAnswer& known) const {
  // Only scores are compared: another processor may round differently, and so break ties differently.
  const auto close = [&](float a, float b) {
    return std::abs(a - b) <= 1e-3F * std::max(std::abs(known.scores(0)), std::abs(*known.scores().rbegin()));
  };
  if (static_cast<size_t>(known.query_size()) == file_.dim &&
      std::ranges::equal(Answer(known.query(), 0).scores(), known.scores(), close)) {
    return absl::OkStatus();
  }
  return absl::DataLossError(absl::StrFormat(
      "shard %d does not reproduce the answer recorded at publish; check this machine's memory and processor",
      number()));
}

}  // namespace genpin
