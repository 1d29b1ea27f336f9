#include "rollout/record/store/past.h"

#include <algorithm>
#include <array>
#include <map>
#include <ranges>
#include <span>
#include <tuple>
#include <utility>

#include "absl/strings/numbers.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_split.h"
#include "absl/strings/strip.h"
#include "base/sha256.h"
#include "base/status.h"
#include "rollout/manifest/choices.h"
#include "rollout/record/canary.h"

namespace genpin {
namespace {

using Service = PastGeneration::Service;
using Past = std::map<uint64_t, PastGeneration>;

constexpr std::array<std::string_view, 3> kServices = {"never", "brief", "long"};
constexpr std::string_view kSeconds = "-seconds-";
constexpr std::string_view kVariant = "-variant-";
// A claim's file that is this much younger than the claim has been copied since.
constexpr absl::Duration kCopiedAfter = absl::Hours(1);

std::string LogKey(const StoreLayout& catalog, const PastGeneration& one) {
  return absl::StrFormat("%s-%s-%d-%s-%s-%s", StoreLayout::NumberedKey(catalog.past(), one.id),
                         kServices.at(static_cast<size_t>(one.service)), one.rollback_of, one.run, one.pair,
                         one.model);
}

std::optional<PastGeneration> ParseLogKey(const StoreLayout& catalog, std::string_view key) {
  const std::vector<std::string> parts = absl::StrSplit(absl::StripPrefix(key, catalog.past()), '-');
  if (parts.size() < 6) return std::nullopt;
  const auto* service = std::ranges::find(kServices, parts[1]);
  PastGeneration one{.service = static_cast<Service>(service - kServices.begin()),
                     .run = parts[3],
                     .pair = parts[4],
                     .model = parts[5]};
  const bool valid = service != kServices.end() && absl::SimpleAtoi(parts[0], &one.id) &&
                     absl::SimpleAtoi(parts[2], &one.rollback_of);
  if (one.service == Service::kLong) one.served = kProvenAge;
  return valid ? std::optional(one) : std::nullopt;
}

// What the store still has of a generation that is not logged. A default where that is lost.
template <typename Value>
absl::StatusOr<Value> UnlessLost(absl::StatusOr<Value> read) {
  return IsLost(read.status()) ? Value() : std::move(read);
}

absl::StatusOr<PastGeneration> Describe(const StoreLayout& catalog, uint64_t id, pb::Claim claim,
                                        const std::optional<GenerationKey>& marked) {
  if (marked && KeyOf(claim.generation()) != *marked) claim.Clear();
  PastGeneration one{.id = id,
                     .rollback_of = claim.rollback_of(),
                     .automatic = IsAutomaticRetreat(claim.retreat_reason()),
                     .unlogged = claim.training_run()};
  if (marked) {
    ASSIGN_OR_RETURN(const pb::Manifest manifest, UnlessLost(catalog.ReadManifest(marked->manifest)));
    if (one.unlogged->empty()) one.unlogged = manifest.training_run();
    one.pair = ShortDigest(manifest.pair_digest());
    one.model = ShortDigest(manifest.model_digest());
    if (manifest.has_index()) {
      one.choices = ShortDigest(ChoicesDigest(manifest));
      one.attributes = absl::StrCat(manifest.index().attributes_digest());
    }
  }
  one.run = ShortDigest(*one.unlogged);
  return one;
}

// When generations became the floor, on the store's clock: the time of the first marker. That of the verdict
// would not do, since a canary gets it when it opens.
class Commits {
 public:
  static absl::StatusOr<Commits> Read(const StoreLayout& catalog) {
    Commits commits(catalog);
    for (const std::string& prefix : std::array<std::string, 2>{catalog.floors(), StoreLayout::kClaims}) {
      ASSIGN_OR_RETURN(const std::vector<StoredObject> objects, catalog.store().List(prefix));
      auto& times = prefix == StoreLayout::kClaims ? commits.claimed_ : commits.committed_;
      for (const StoredObject& object : objects) {
        const absl::StatusOr<Fence> marker = StoreLayout::ParseMarker(object.key);
        const uint64_t id = marker.ok() ? marker->floor.id : StoreLayout::NumberOf(object.key);
        absl::Time& time = times.try_emplace(id, object.modified).first->second;
        time = std::min(time, object.modified);
      }
    }
    return commits;
  }

  // Where the files have lost their times, that which the claim holds must do.
  absl::StatusOr<std::optional<absl::Time>> TimeOf(uint64_t id) const {
    ASSIGN_OR_RETURN(const pb::Claim claim, UnlessLost(catalog_.ReadClaim(id)));
    const absl::Time stated = absl::FromUnixSeconds(claim.time().seconds());
    if (claim.has_time() && claimed_.contains(id) && claimed_.at(id) - stated > kCopiedAfter) return stated;
    return committed_.contains(id) ? std::optional(committed_.at(id)) : std::nullopt;
  }

 private:
  explicit Commits(StoreLayout catalog) : catalog_(catalog) {}

  StoreLayout catalog_;
  std::map<uint64_t, absl::Time> claimed_;
  std::map<uint64_t, absl::Time> committed_;
};

// For how long the manifest of `from.front()` had served at `end`. A canary's retreat gives it a new id and
// no break, so the generations just before it may count too.
absl::StatusOr<std::chrono::seconds> TimeServed(std::span<const PastGeneration> from, absl::Time end,
                                                const Commits& commits) {
  const std::string manifest = from.front().marked.value_or(GenerationKey()).manifest;
  absl::Time began = end;
  for (absl::Time retired = end; const PastGeneration& one : from) {
    if (!one.marked) continue;
    if (one.marked->manifest != manifest) break;
    began = std::min(began, retired - absl::FromChrono(one.served));
    ASSIGN_OR_RETURN(const std::optional<absl::Time> committed, commits.TimeOf(one.id));
    if (!committed) break;
    retired = *committed;
    began = std::min(began, retired);
  }
  return absl::ToChronoSeconds(end - began);
}

// The clean-up follows each acknowledgement, so this is asked once of a generation, just after it has
// retired.
absl::Status FindLongService(const StoreLayout& catalog, std::vector<PastGeneration>& past) {
  std::optional<Commits> commits;
  for (uint64_t successor = 0; PastGeneration& one : past) {
    if (!one.marked) continue;  // A canary that retreated has ended nobody's service.
    const uint64_t next = std::exchange(successor, one.id);
    if (next == 0 || !one.unlogged) continue;
    if (!commits) {
      ASSIGN_OR_RETURN(commits, Commits::Read(catalog));
    }
    ASSIGN_OR_RETURN(const std::optional<absl::Time> ended, commits->TimeOf(next));
    if (!ended) continue;
    ASSIGN_OR_RETURN(one.served, TimeServed({&one, std::to_address(past.end())}, *ended, *commits));
    if (one.served >= kProvenAge) one.service = Service::kLong;
  }
  return absl::OkStatus();
}

void FindUndone(std::vector<PastGeneration>& past) {
  std::vector<const PastGeneration*> rollbacks;  // later ones
  for (PastGeneration& one : past) {
    if (one.service == Service::kNone) continue;
    std::erase_if(rollbacks, [&](const PastGeneration* later) { return later->rollback_of >= one.id; });
    if (!rollbacks.empty()) one.undone_by = rollbacks.back()->id;
    if (one.rollback_of != 0) rollbacks.push_back(&one);
  }
}

}  // namespace

std::string ShortDigest(std::string_view text) { return text.empty() ? "" : Sha256Of(text).substr(0, 16); }

absl::StatusOr<Past> ReadLog(const StoreLayout& catalog) {
  ASSIGN_OR_RETURN(const std::vector<StoredObject> objects, catalog.store().List(catalog.past()));
  Past past;
  for (const StoredObject& object : objects) {
    const std::optional<PastGeneration> one = ParseLogKey(catalog, object.key);
    if (!one) continue;
    // Two controllers may have logged it, and one of them after the other had begun to delete.
    const auto knows = [](const PastGeneration& it) { return std::tie(it.service, it.rollback_of, it.pair); };
    if (!past.contains(one->id) || knows(*one) > knows(past[one->id])) past[one->id] = *one;
  }
  for (const StoredObject& object : objects) {
    std::string_view name = absl::StripPrefix(object.key, catalog.past());
    const std::string_view id = name.substr(0, name.find('-'));
    name.remove_prefix(id.size());
    const auto one = past.find(StoreLayout::NumberOf(id));
    if (one == past.end()) continue;
    if (absl::ConsumePrefix(&name, kVariant)) {
      std::vector<std::string> parts = absl::StrSplit(name, '.');
      parts.resize(2);
      one->second.attributes = parts[0];
      one->second.choices = parts[1];
    } else if (int64_t seconds = 0;
               absl::ConsumePrefix(&name, kSeconds) && absl::SimpleAtoi(name, &seconds)) {
      one->second.served = std::max(one->second.served, std::chrono::seconds(seconds));
      one->second.logged_as_floor = true;
    }
  }
  return past;
}

absl::StatusOr<std::vector<PastGeneration>> ReadPast(const StoreLayout& catalog,
                                                     const std::vector<Fence>& markers) {
  std::map<uint64_t, std::optional<GenerationKey>> known;
  std::map<uint64_t, GenerationKey> canaries;
  for (const Fence& marker : markers) {
    if (marker.canary.id != 0) canaries.try_emplace(marker.canary.id, marker.canary);
    if (marker.floor.id != 0) known.try_emplace(marker.floor.id, marker.floor);
  }
  if (known.empty()) return std::vector<PastGeneration>();
  const uint64_t floor = known.rbegin()->first;
  ASSIGN_OR_RETURN(const std::vector<uint64_t> claimed, catalog.ListNumbers(StoreLayout::kClaims));
  for (const uint64_t id : claimed) known.try_emplace(id);
  ASSIGN_OR_RETURN(Past all, ReadLog(catalog));
  for (const auto& [id, marked] : known) {
    if (id > floor) break;
    const std::optional<GenerationKey> served = !marked && canaries.contains(id) ? canaries.at(id) : marked;
    if (!all.contains(id)) {
      ASSIGN_OR_RETURN(pb::Claim claim, UnlessLost(catalog.ReadClaim(id)));
      if (!served && !catalog.Owns(claim)) continue;
      ASSIGN_OR_RETURN(all[id], Describe(catalog, id, std::move(claim), served));
    }
    all[id].marked = marked;
    if (served) all[id].service = std::max(all[id].service, Service::kBrief);
  }
  std::vector<PastGeneration> past;
  for (PastGeneration& one : all | std::views::values | std::views::reverse) {
    if (one.id <= floor) past.push_back(std::move(one));
  }
  RETURN_IF_ERROR(FindLongService(catalog, past));
  FindUndone(past);
  return past;
}

absl::Status LogPast(const StoreLayout& catalog, const std::vector<PastGeneration>& past) {
  const auto log = [&](std::string_view key, std::string_view content) {
    const absl::Status status = catalog.store().Create(key, content);
    return absl::IsAlreadyExists(status) ? absl::OkStatus() : status;
  };
  for (const PastGeneration& one : past | std::views::drop(1)) {
    if (!one.unlogged) continue;
    const std::string id = StoreLayout::NumberedKey(catalog.past(), one.id);
    if (one.marked) RETURN_IF_ERROR(log(absl::StrCat(id, kSeconds, one.served.count()), ""));
    if (!one.choices.empty())
      RETURN_IF_ERROR(log(absl::StrCat(id, kVariant, one.attributes, ".", one.choices), ""));
    RETURN_IF_ERROR(log(LogKey(catalog, one), *one.unlogged));
  }
  return absl::OkStatus();
}

bool HadPair(const PastGeneration& one, std::string_view pair_digest) {
  return one.pair == ShortDigest(pair_digest);
}

std::optional<uint64_t> FirstOfRun(const std::vector<PastGeneration>& past, std::string_view training_run) {
  const auto first =
      std::ranges::find(past.rbegin(), past.rend(), ShortDigest(training_run), &PastGeneration::run);
  return first == past.rend() ? std::nullopt : std::optional(first->id);
}

absl::StatusOr<std::string> RunOf(const StoreLayout& catalog, const PastGeneration& one) {
  return one.unlogged ? *one.unlogged : UnlessLost(catalog.store().Get(LogKey(catalog, one)));
}

}  // namespace genpin
