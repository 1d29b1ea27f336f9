#include "commands/publish/pairing/run_names.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "absl/strings/str_format.h"
#include "base/json.h"
#include "base/sha256.h"
#include "base/status.h"
#include "base/threads.h"
#include "commands/publish/pairing/tower_identity.h"
#include "commands/publish/pairing/vector_sketch.h"
#include "commands/publish/stored_model.h"
#include "google/protobuf/util/message_differencer.h"

namespace genpin {
namespace {

using google::protobuf::util::MessageDifferencer;

constexpr uint32_t kRunFormat = 1;

// A name may hold anything, and a key may not.
std::string PrefixOf(std::string_view run) { return absl::StrCat(StoreLayout::kRuns, Sha256Of(run), "/"); }

pb::RunRecord WithoutVectors(const pb::Manifest& manifest) {
  pb::RunRecord run;
  run.set_format(kRunFormat);
  run.set_training_run(manifest.training_run());
  for (const pb::FileRef& file : manifest.tower_files()) run.add_tower_files(file.sha256());
  std::ranges::sort(*run.mutable_tower_files());
  return run;
}

// The runs that a release without these records has published, by name. That release let a name change
// its meaning, so the newest generation speaks for it.
absl::StatusOr<std::map<std::string, pb::RunRecord>> UnrecordedRuns(const StoreLayout& catalog) {
  ASSIGN_OR_RETURN(const std::vector<uint64_t> ids, catalog.ListNumbers(StoreLayout::kClaims));
  std::map<std::string, pb::RunRecord> runs;
  for (const uint64_t id : ids | std::views::reverse) {
    const absl::Status status = [&]() -> absl::Status {
      ASSIGN_OR_RETURN(const pb::Claim claim, catalog.ReadClaim(id));
      const std::string& name = claim.training_run();
      ASSIGN_OR_RETURN(const std::vector<uint64_t> recorded, catalog.ListNumbers(PrefixOf(name)));
      if (!recorded.empty() || runs.contains(name)) return absl::OkStatus();
      ASSIGN_OR_RETURN(const std::optional<Verdict> verdict, catalog.ReadVerdict(id));
      if (verdict == Verdict::kDead) return absl::OkStatus();
      ASSIGN_OR_RETURN(const pb::Manifest manifest, catalog.ReadManifest(claim.generation().manifest()));
      (runs[name] = WithoutVectors(manifest)).set_manifest(claim.generation().manifest());
      return absl::OkStatus();
    }();
    if (!IsLost(status)) RETURN_IF_ERROR(status);
  }
  return runs;
}

// Takes shards from several threads.
class Sketch {
 public:
  void Add(const Items& shard) {
    VectorSketcher own;
    for (size_t item = 0; item < shard.size(); ++item) own.Add(shard.ids[item], shard.Row(item));
    const absl::MutexLock lock(mutex_);
    all_.Add(own);
  }
  pb::VectorSketch Get() {
    const absl::MutexLock lock(mutex_);
    return all_.sketch();
  }

 private:
  absl::Mutex mutex_;
  VectorSketcher all_ ABSL_GUARDED_BY(mutex_);
};

// Empty if the index is no longer whole in the store, or is of a format that this release cannot read.
absl::StatusOr<pb::VectorSketch> SketchStoredIndex(const StoreLayout& catalog, const pb::Manifest& manifest,
                                                   const Progress& progress) {
  Sketch sketch;
  const absl::Status read =
      ForEachStoredShard(catalog, manifest.index(), progress, [&](const Items& shard) { sketch.Add(shard); });
  if (IsLost(read)) return pb::VectorSketch();
  RETURN_IF_ERROR(Annotate(read, "cannot compare this run's vectors with those published before"));
  return sketch.Get();
}

absl::Status CheckSameSpace(const pb::RunRecord& earlier, const pb::RunRecord& run) {
  const bool same_tower = std::ranges::equal(earlier.tower_files(), run.tower_files());
  if (same_tower && !Disagree(earlier.sketch(), run.sketch())) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrFormat(
      "training run \"%s\" was published before with %s. A run's name stands for one tower and its item "
      "vectors; export both from one checkpoint, under a new name",
      run.training_run(), same_tower ? "other vectors for the same ids" : "another tower"));
}

absl::Status Record(const StoreLayout& catalog, const pb::RunRecord& run) {
  const auto content = [&](uint64_t /*number*/) -> absl::StatusOr<std::string> {
    ASSIGN_OR_RETURN(const std::vector<pb::RunRecord> records, ReadRunRecords(catalog, run.training_run()));
    for (const pb::RunRecord& earlier : records) {
      if (MessageDifferencer::Equals(earlier, run)) return absl::AlreadyExistsError("the run is recorded");
      RETURN_IF_ERROR(CheckSameSpace(earlier, run));
    }
    return StoreLayout::Seal(run);
  };
  const absl::Status status = catalog.Append(PrefixOf(run.training_run()), content).status();
  return absl::IsAlreadyExists(status) ? absl::OkStatus() : status;
}

}  // namespace

absl::StatusOr<std::vector<pb::RunRecord>> ReadRunRecords(const StoreLayout& catalog, std::string_view name) {
  const std::string prefix = PrefixOf(name);
  ASSIGN_OR_RETURN(const std::vector<uint64_t> numbers, catalog.ListNumbers(prefix));
  std::vector<pb::RunRecord> records;
  for (const uint64_t number : numbers) {
    const std::string key = StoreLayout::NumberedKey(prefix, number);
    RETURN_IF_ERROR(catalog.Unseal(key, records.emplace_back()));
    RETURN_IF_ERROR(CheckFormat(key, records.back().format(), kRunFormat));
  }
  return records;
}

pb::RunRecord DescribeRun(const pb::Manifest& manifest, const LocalIndex& index) {
  Sketch sketch;
  ParallelFor(index.shards().size(), [&](size_t shard) { sketch.Add(index.shards()[shard]); });
  pb::RunRecord run = WithoutVectors(manifest);
  *run.mutable_sketch() = sketch.Get();
  return run;
}

std::string PairDigest(pb::RunRecord run) {
  // They follow from the rest, and 0.3.0 must give the same digest.
  run.mutable_sketch()->clear_sample_shadows();
  run.mutable_sketch()->clear_sample_blurs();
  return Sha256Of(run.SerializeAsString());
}

std::string ModelDigest(pb::RunRecord run, std::span<const pb::TowerWeights> weights,
                        const std::string& graph_digest) {
  run.clear_training_run();
  run.clear_tower_files();
  run.add_tower_files(WeightsDigest(weights));
  run.add_tower_files(graph_digest);
  return PairDigest(std::move(run));
}

absl::Status CheckRunName(const StoreLayout& catalog, const pb::RunRecord& run,
                          const pb::IndexDescription& index, const Progress& progress) {
  ASSIGN_OR_RETURN(std::vector<pb::RunRecord> records, ReadRunRecords(catalog, run.training_run()));
  if (records.empty()) {
    ASSIGN_OR_RETURN(const auto unrecorded, UnrecordedRuns(catalog));
    if (unrecorded.contains(run.training_run())) records.push_back(unrecorded.at(run.training_run()));
  }
  for (const pb::RunRecord& earlier : records) RETURN_IF_ERROR(CheckSameSpace(earlier, run));
  if (records.empty() || records.back().has_sketch()) return absl::OkStatus();
  pb::RunRecord& earlier = records.back();
  const absl::StatusOr<pb::Manifest> manifest = catalog.ReadManifest(earlier.manifest());
  if (IsLost(manifest.status())) return absl::OkStatus();
  RETURN_IF_ERROR(manifest.status());
  if (MessageDifferencer::Equals(manifest->index(), index)) return absl::OkStatus();
  ASSIGN_OR_RETURN(pb::VectorSketch sketch, SketchStoredIndex(catalog, *manifest, progress));
  *earlier.mutable_sketch() = std::move(sketch);
  return CheckSameSpace(earlier, run);
}

absl::Status RecordRun(const StoreLayout& catalog, const pb::RunRecord& run) {
  // This publish may be the one that pushes their manifests out of the store.
  ASSIGN_OR_RETURN(const auto unrecorded, UnrecordedRuns(catalog));
  for (const auto& [name, earlier] : unrecorded) RETURN_IF_ERROR(Record(catalog, earlier));
  return Record(catalog, run);
}

}  // namespace genpin
