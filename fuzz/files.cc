// The files that training hands over, and the manifest.
#include <numeric>

#include "absl/base/no_destructor.h"
#include "absl/strings/str_format.h"
#include "base/sha256.h"
#include "commands/input/id_list.h"
#include "commands/input/items.h"
#include "commands/input/requests.h"
#include "rollout/manifest/manifest.h"
#include "target.h"
#include "tower/graph/graph.h"

namespace genpin::fuzz {
namespace {

using Seeds = std::vector<std::string>;

std::string Npy(std::string_view type, bool fortran, std::string_view shape, size_t bytes) {
  const std::string header = absl::StrFormat("{'descr': '%s', 'fortran_order': %s, 'shape': (%s), }\n", type,
                                             fortran ? "True" : "False", shape);
  std::string values(bytes, '\0');
  std::iota(values.begin(), values.end(), 0);
  return absl::StrFormat("\x93NUMPY\1%c%c%c%s%s", 0, header.size(), 0, header, values);
}

Seeds Arrays() {
  return {Npy("<f4", false, "3, 2", 24), Npy(">f8", true, "3, 2", 48), Npy("<f2", false, "3, 2", 12),
          Npy("<i8", false, "3,", 24), Npy(">u4", false, "3, 1", 12)};
}

// The bytes stand in for the vectors, and then for the ids.
void ReadItems(std::string_view bytes) {
  static const Path vectors = AsFile("vectors.npy", Arrays()[0]);
  static const Path ids = AsFile("ids.npy", Arrays()[3]);
  const Path fuzzed = AsFile("fuzzed.npy", bytes);
  for (const ItemFiles& files : {ItemFiles{fuzzed, ids}, ItemFiles{vectors, fuzzed}}) {
    const auto items = FileItems::Open(files, Scratch() / "spill");
    if (!items.ok()) continue;
    std::vector<float> rows((*items)->ids().size() * (*items)->dim());
    (*items)->Read(0, (*items)->ids().size(), rows.data()).IgnoreError();
  }
}

Seeds Lines() {
  return {
      "\xEF\xBB\xBF{\"item_ids\": [1, \"9007199254740993\"], \"weights\": [1, 0.5]}\r\n\n"
      R"({"item_ids": [], "count": 5, "other": {}, "features": {"hour": {"floats": [1]}}})"};
}

void ReadLines(std::string_view bytes) { ReadRequests(AsFile("fuzzed.jsonl", bytes)).IgnoreError(); }

Seeds IdLists() { return {"1\n-2\n", "Title\nwhy;item_id\n\"a\nb\";12.0\n;\n"}; }

void ReadIdList(std::string_view bytes) {
  if (!ParseIdList(bytes, {}).ok()) FormsThatRead(bytes, {});
}

// A protobuf field of under 128 bytes.
std::string Field(int number, const std::string& content) {
  return absl::StrFormat("%c%c%s", (number << 3) | 2, content.size(), content);
}

// One Gather from a float table [4, 2] that lies in table.data.
Seeds Graphs() {
  const auto entry = [](const char* key, const char* value) {
    return Field(13, Field(1, key) + Field(2, value));
  };
  const std::string table = "\x08\x04\x08\x02\x10\x01" + Field(8, "t") + entry("location", "table.data") +
                            entry("offset", "0") + entry("length", "32") + "\x70\x01";
  const std::string node = Field(1, "t") + Field(1, "ids") + Field(2, "out") + Field(4, "Gather");
  return {"\x08\x08" + Field(7, Field(1, node) + Field(5, table)),
          // A later field wins, so here its type is 36, which ONNX lacks, and its length is left to be worked
          // out.
          "\x08\x08" + Field(7, Field(1, node) + Field(5, table + "\x10\x24" + entry("length", "0")))};
}

void ReadGraph(std::string_view bytes) {
  // As in a tower's process. Without one, ONNX Runtime aborts where it would log, as on a size that
  // overflows.
  [[maybe_unused]] static const int no_telemetry = setenv("ORT_DISABLE_TELEMETRY", "1", 1);
  static const absl::NoDestructor<Ort::Env> environment(ORT_LOGGING_LEVEL_FATAL, "fuzz");
  static const Path table = AsFile("table.data", std::string(32, '\0'));
  Graph::Read(AsFile("fuzzed.onnx", bytes), nullptr).IgnoreError();
}

Seeds Manifests() {
  const std::string file = absl::StrFormat(R"({"name": "a/b", "sha256": "%s", "bytes": 1})", Sha256Of(""));
  return {absl::StrFormat(
      R"({"format": 1, "tower_files": [%1$s], "index": {"routing": %1$s, "shards": [%1$s]}})", file)};
}

void ReadManifest(std::string_view bytes) {
  if (const auto manifest = ParseManifest(bytes, Sha256Of(bytes)); manifest.ok()) AllFiles(*manifest);
}

const Target kNpy("npy", Arrays, ReadItems);
const Target kJsonLines("json-lines", Lines, ReadLines);
const Target kIdList("id-list", IdLists, ReadIdList);
const Target kOnnx("onnx", Graphs, ReadGraph);
const Target kManifest("manifest", Manifests, ReadManifest);

}  // namespace
}  // namespace genpin::fuzz
