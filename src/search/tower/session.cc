#include "search/tower/session.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <memory>

#include "absl/strings/str_format.h"
#include "base/status.h"

namespace genpin {
namespace {

constexpr size_t kHugePage = size_t{2} << 20;

const Ort::Env& Environment() {
  // Errors of a run quote item ids, which must not reach a log. Never freed: sessions may outlive main.
  static const auto* const environment = new Ort::Env(ORT_LOGGING_LEVEL_FATAL, "genpin");
  return *environment;
}

// ONNX Runtime maps external data lazily and in small pages, so an embedding table would cost
// requests a page fault or a TLB miss for each viewed item. We read it into huge pages instead.
absl::StatusOr<TowerSession::Table> ReadTable(const Path& directory, const ExternalTensor& tensor) {
  Ort::Value table =
      Ort::Value::CreateTensor(Ort::AllocatorWithDefaultOptions(), tensor.shape.data(), tensor.shape.size(),
                               static_cast<ONNXTensorElementDataType>(tensor.type));
  if (tensor.type == ONNX_TENSOR_ELEMENT_DATA_TYPE_STRING || table.GetTensorSizeInBytes() != tensor.bytes) {
    return absl::InvalidArgumentError(
        absl::StrFormat("tensor %s has a size that does not fit its shape; export it again", tensor.name));
  }
  void* aligned = table.GetTensorMutableRawData();
  size_t room = tensor.bytes;
  if (std::align(kHugePage, kHugePage, aligned, room) != nullptr) {
    madvise(aligned, room / kHugePage * kHugePage, MADV_HUGEPAGE);
  }
  ASSIGN_OR_RETURN(const File file, File::Open(directory / tensor.file, O_RDONLY));
  RETURN_IF_ERROR(file.Read(tensor.offset, table.GetTensorMutableRawData(), tensor.bytes));
  Ort::Value view = Ort::Value::CreateTensor(table.GetTensorMemoryInfo(), table.GetTensorMutableRawData(),
                                             tensor.bytes, tensor.shape.data(), tensor.shape.size(),
                                             static_cast<ONNXTensorElementDataType>(tensor.type));
  return TowerSession::Table{std::move(table), std::move(view)};
}

Ort::SessionOptions Options() {
  Ort::SessionOptions options;
  options.SetIntraOpNumThreads(1).SetInterOpNumThreads(1);
  options.SetLogSeverityLevel(ORT_LOGGING_LEVEL_FATAL);
  // A pattern is kept for each shape ever seen, and batches come in very many shapes.
  options.DisableMemPattern();
  // The arena has one lock for all threads, and never gives memory back.
  options.DisableCpuMemArena();
  return options;
}

}  // namespace

absl::StatusOr<TowerSession> OpenSession(const Path& graph, std::span<const ExternalTensor> external) try {
  const Ort::Env& environment = Environment();
  TowerSession opened;
  Ort::SessionOptions options = Options();
  for (const ExternalTensor& tensor : external) {
    // Other weights stay with ONNX Runtime, whose optimiser may rewrite them.
    if (!tensor.table || tensor.bytes < kHugePage) continue;
    ASSIGN_OR_RETURN(TowerSession::Table table, ReadTable(graph.parent_path(), tensor));
    options.AddInitializer(tensor.name.c_str(), opened.tables.emplace_back(std::move(table)).view);
  }
  opened.session = Ort::Session(environment, std::filesystem::absolute(graph).c_str(), options);
  return opened;
} catch (const Ort::Exception& error) {
  return absl::InvalidArgumentError(absl::StrFormat(
      "ONNX Runtime %s cannot load it: %s; export it with operators that this version runs on a CPU",
      Ort::GetVersionString(), error.what()));
}

}  // namespace genpin
