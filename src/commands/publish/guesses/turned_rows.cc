#include "commands/publish/guesses/turned_rows.h"

#include <algorithm>
#include <atomic>
#include <map>
#include <ranges>

#include "absl/strings/str_format.h"
#include "base/threads.h"
#include "commands/publish/quality/judgement.h"
#include "search/math/matrix.h"

namespace genpin {
namespace {

// Cosines with the serving vector (journal/proofs-and-guesses.md).
constexpr double kNear = 0.8;
constexpr double kTurned = 0.5;
constexpr size_t kFewestRows = 16;

// The serving vectors of the turned rows.
using Turned = std::map<int64_t, std::span<const float>>;

bool ViewersLose(const Appraisal& fresh, const Appraisal& serving, const Turned& turned) {
  Duel viewers;
  for (size_t i = 0; i < fresh.ranks.size(); ++i) {
    if (turned.contains(fresh.held_out.views[i])) viewers.CompareRanks(fresh, serving, i);
  }
  return viewers.clearly_lost();
}

// Whether many of them are in the new catalog, within the cosine `bar`, and nearer than any neighbour was.
// The others may have turned in training.
bool OthersHaveThem(const Evidence& evidence, const Turned& turned, double bar) {
  constexpr size_t kProbes = 64;
  const size_t dim = evidence.index.description().dim();
  std::vector<std::vector<float>> probes;
  std::vector<double> bars;
  for (size_t place = 0; const auto& [id, row] : turned) {
    if (place++ % ((turned.size() / kProbes) + 1) != 0) continue;
    Normalise(row, probes.emplace_back(dim).data());
    bars.push_back(bar);
    for (const auto& [other, neighbour] : evidence.serving->catalog.rows) {
      if (other != id) bars.back() = std::max(bars.back(), Cosine(row, neighbour).value_or(0) + 1e-4);
    }
  }
  std::vector<std::atomic<bool>> found(probes.size());
  ParallelFor(evidence.index.shards().size(), [&](size_t number) {
    const Items& shard = evidence.index.shards()[number];
    std::vector<float> room;
    for (size_t item = 0; item < shard.size(); ++item) {
      const float* row = shard.Row(item).In(room).data();
      const float length = std::sqrt(Dot(row, row, dim));
      for (size_t i = 0; i < probes.size(); ++i) {
        if (Dot(row, probes[i].data(), dim) > bars[i] * length) found[i] = true;
      }
    }
  });
  return 6 * std::count(found.begin(), found.end(), true) > std::ssize(found);
}

}  // namespace

std::string DoubtTurnedRows(const Evidence& evidence) {
  const Excerpt::Rows& serving = evidence.serving->catalog.rows;
  Turned turned;
  std::vector<double> near;
  size_t common = 0;
  for (const auto& [id, row] : evidence.fresh.catalog.rows) {
    const auto before = serving.find(id);
    // A penalty wears the rows of unwatched items down to noise.
    if (before == serving.end() || Length(row) < Length(before->second) / 2) continue;
    const std::optional<double> cosine = Cosine(row, before->second);
    if (!cosine) continue;
    ++common;
    if (*cosine >= kNear) near.push_back(*cosine);
    if (*cosine < kTurned) turned[id] = before->second;
  }
  if (3 * near.size() < common || turned.size() < std::max(kFewestRows, common / 100)) return "";
  std::ranges::sort(near);
  const bool lose = ViewersLose(evidence.fresh, *evidence.serving, turned);
  if (!lose && !OthersHaveThem(evidence, turned, std::min(near[near.size() / 10], 0.999))) return "";
  return absl::StrFormat(
      "has vectors that are unrelated to the serving ones for %.1f%% of their common items, and %s",
      100 * static_cast<double>(turned.size()) / static_cast<double>(common),
      lose ? "ranks those lower for their viewers" : "has the serving ones under other ids");
}

}  // namespace genpin
