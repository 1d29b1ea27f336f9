#include "commands/publish/identity/run_names.h"

#include <algorithm>

#include "absl/strings/str_format.h"
#include "base/json.h"
#include "base/sha256.h"
#include "base/status.h"
#include "commands/publish/identity/vector_sketch.h"
#include "google/protobuf/io/zero_copy_stream_impl_lite.h"
#include "google/protobuf/util/message_differencer.h"
#include "rollout/manifest/row_tags.h"

namespace genpin {
namespace {

using google::protobuf::util::MessageDifferencer;

constexpr uint32_t kRunFormat = 1;

// A name may hold anything, and a key may not.
std::string PrefixOf(std::string_view run) { return absl::StrCat(StoreLayout::kRuns, Sha256Of(run), "/"); }

absl::Status CheckSameSpace(const pb::RunRecord& earlier, const pb::RunRecord& run) {
  const bool same_tower = std::ranges::equal(earlier.tower_files(), run.tower_files());
  // One checkpoint gives other bits on another device, and other vectors once an item's features have
  // changed.
  const bool same_items = SameSeal(earlier, run).value_or(!Disagree(earlier.sketch(), run.sketch()));
  if (same_tower && same_items) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrFormat(
      "training run \"%s\" was published before with %s. A run's name stands for one tower and its item "
      "vectors; export both from one checkpoint, under a new name",
      run.training_run(), same_tower ? "other vectors for the same ids" : "another tower"));
}

// Otherwise the features of a request come in another order in each process.
std::string DeterministicBytes(const google::protobuf::Message& message) {
  std::string bytes;
  {
    google::protobuf::io::StringOutputStream stream(&bytes);
    google::protobuf::io::CodedOutputStream coded(&stream);
    coded.SetSerializationDeterministic(true);
    message.SerializeToCodedStream(&coded);
  }
  return bytes;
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

pb::RunRecord DescribeRun(const pb::Manifest& manifest, const pb::VectorSketch& sketch) {
  pb::RunRecord run;
  run.set_format(kRunFormat);
  run.set_training_run(manifest.training_run());
  for (const pb::FileRef& file : manifest.tower_files()) run.add_tower_files(file.sha256());
  std::ranges::sort(*run.mutable_tower_files());
  *run.mutable_sketch() = sketch;
  if (manifest.index().has_seal()) *run.mutable_seal() = manifest.index().seal();
  return run;
}

std::string PairDigest(pb::RunRecord run) {
  // They follow from the rest, and earlier releases must give the same digest.
  run.clear_tower();
  run.clear_seal();
  run.mutable_sketch()->clear_sample_shadows();
  run.mutable_sketch()->clear_sample_blurs();
  return Sha256Of(run.SerializeAsString());
}

std::string ModelDigest(pb::RunRecord run) {
  run.clear_training_run();
  run.clear_tower_files();
  run.add_tower_files(Sha256Of(DeterministicBytes(run.tower())));
  return PairDigest(std::move(run));
}

std::optional<bool> SameSeal(const pb::RunRecord& a, const pb::RunRecord& b) {
  if (!a.has_seal() || !b.has_seal()) return std::nullopt;
  return SameCheckpoint(a.seal(), b.seal());
}

absl::Status CheckRunName(const StoreLayout& catalog, const pb::RunRecord& run) {
  ASSIGN_OR_RETURN(const std::vector<pb::RunRecord> records, ReadRunRecords(catalog, run.training_run()));
  for (const pb::RunRecord& earlier : records) RETURN_IF_ERROR(CheckSameSpace(earlier, run));
  return absl::OkStatus();
}

absl::Status RecordRun(const StoreLayout& catalog, const pb::RunRecord& run) {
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

}  // namespace genpin
