#include "tower/graph/graph.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <map>

#include "absl/container/flat_hash_set.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_format.h"
#include "base/sha256.h"
#include "base/status.h"
#include "tower/graph/finite_weights.h"
#include "tower/graph/look_ups.h"
#include "tower/graph/tensor_uses.h"
#include "tower/graph/trained_weights.h"

namespace genpin {
namespace {

namespace fs = std::filesystem;
using Bytes = std::span<const std::byte>;

// Smaller weights stay in the graph, where shape inference and the optimiser can read them.
constexpr size_t kLarge = 1 << 20;

// Tensors and nodes also lie in attributes, subgraphs and functions. Protobuf's parser bounds the depth.
template <typename Wanted>
void Collect(google::protobuf::Message& message, std::vector<Wanted*>& found) {
  if (auto* wanted = google::protobuf::DynamicCastMessage<Wanted>(&message)) found.push_back(wanted);
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  std::vector<const google::protobuf::FieldDescriptor*> fields;
  reflection.ListFields(message, &fields);
  for (const auto* field : fields) {
    if (field->message_type() == nullptr) continue;
    if (!field->is_repeated()) {
      Collect(*reflection.MutableMessage(&message, field), found);
      continue;
    }
    for (int i = 0; i < reflection.FieldSize(message, field); ++i) {
      Collect(*reflection.MutableRepeatedMessage(&message, field, i), found);
    }
  }
}

absl::StatusOr<Pages> ReadUnverified(const Path& path) {
  ASSIGN_OR_RETURN(const File file, File::Open(path, O_RDONLY));
  ASSIGN_OR_RETURN(const uint64_t size, file.Size());
  ASSIGN_OR_RETURN(Pages pages, Pages::Allocate(size));
  RETURN_IF_ERROR(file.Read(0, pages.bytes().data(), size));
  return pages;
}

bool Escapes(const Path& relative) {
  return relative.empty() || relative.is_absolute() || *relative.begin() == "..";
}

// Throws if `bytes` is too short. It may be longer.
Ort::Value ViewOf(const onnx::TensorProto& tensor, Bytes bytes) {
  return Ort::Value::CreateTensor(Ort::MemoryInfo::CreateCpu(OrtDeviceAllocator, OrtMemTypeDefault),
                                  const_cast<std::byte*>(bytes.data()), bytes.size(), tensor.dims().data(),
                                  tensor.dims_size(),
                                  static_cast<ONNXTensorElementDataType>(tensor.data_type()));
}

// Empty for the forms that are not a plain array.
Bytes InlineBytes(const onnx::TensorProto& tensor) {
  if (tensor.has_raw_data()) return std::as_bytes(std::span(tensor.raw_data()));
  if (tensor.float_data_size() > 0) return std::as_bytes(std::span(tensor.float_data()));
  return std::as_bytes(std::span(tensor.double_data()));
}

// Replaces the tensor, since clearing a field would keep its memory.
void KeepOnlyDescription(onnx::TensorProto& tensor) {
  onnx::TensorProto description;
  description.set_name(tensor.name());
  description.set_data_type(tensor.data_type());
  *description.mutable_dims() = tensor.dims();
  tensor.Swap(&description);
}

class Reader {
 public:
  Reader(const Path& path, const FileRefs* expected)
      : directory_(fs::absolute(path).parent_path()), name_(path.filename()), expected_(expected) {}

  absl::StatusOr<Graph> Read() && {
    RETURN_IF_ERROR(Parse());
    LookUpBeforeDequantising(graph_.model);
    ForEachNode(graph_.model, [&](const onnx::NodeProto& node) {
      const bool looks_up = node.op_type().starts_with("Gather") || node.op_type() == "Shape";
      computed_with_.insert(node.input().begin() + (looks_up && node.input_size() > 0), node.input().end());
    });
    if (expected_ == nullptr) {
      bounds_ = FindBounds(graph_.model);
      indices_ = FindIndices(graph_.model);
    }
    auto& initializers = *graph_.model.mutable_graph()->mutable_initializer();
    absl::flat_hash_set<const onnx::TensorProto*> in_main_graph;
    for (const onnx::TensorProto& tensor : initializers) in_main_graph.insert(&tensor);
    std::vector<onnx::TensorProto*> tensors;
    Collect(graph_.model, tensors);
    for (onnx::TensorProto* tensor : tensors) RETURN_IF_ERROR(Place(*tensor, in_main_graph.contains(tensor)));
    const auto is_table = [&](const onnx::TensorProto& tensor) {
      return std::ranges::count(graph_.tables.names, tensor.name()) > 0;
    };
    initializers.erase(std::remove_if(initializers.begin(), initializers.end(), is_table),
                       initializers.end());
    CastAfterLookUps(graph_.model, float16_tables_);
    return std::move(graph_);
  }

 private:
  absl::StatusOr<Pages> ReadExported(const std::string& name) {
    ASSIGN_OR_RETURN(Pages pages, ReadUnverified(directory_ / name));
    pb::FileRef& file = *graph_.files.Add();
    file.set_name(name);
    file.set_bytes(pages.bytes().size());
    file.set_sha256(Sha256Of({reinterpret_cast<const char*>(pages.bytes().data()), pages.bytes().size()}));
    return pages;
  }

  absl::StatusOr<Pages> ReadFile(const std::string& name) {
    if (expected_ == nullptr) return ReadExported(name);
    const auto file = std::ranges::find(*expected_, name, &pb::FileRef::name);
    if (file == expected_->end()) return absl::FailedPreconditionError("its manifest lacks " + name);
    absl::StatusOr<Pages> pages = ReadVerified(directory_ / name, file->sha256());
    return absl::IsNotFound(pages.status()) ? absl::DataLossError(pages.status().message())
                                            : std::move(pages);
  }

  absl::Status Parse() {
    ASSIGN_OR_RETURN(const Pages pages, ReadFile(name_));
    const std::string_view bytes(reinterpret_cast<const char*>(pages.bytes().data()), pages.bytes().size());
    if (bytes.size() <= INT_MAX && graph_.model.ParseFromString(bytes) && graph_.model.has_graph())
      return absl::OkStatus();
    return absl::InvalidArgumentError("it is not an ONNX model, or is truncated; export or copy it again");
  }

  absl::Status CheckExported(const std::string& name) const {
    const Path path = directory_ / name;
    std::error_code error;
    // The second test follows symbolic links, so that no other file of this machine gets published.
    if (Escapes(name) || Escapes(fs::relative(path, directory_, error))) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "its external data %s lies outside its directory; save the tower again with the data beside it",
          name));
    }
    if (fs::is_regular_file(path, error)) return absl::OkStatus();
    return absl::NotFoundError(
        absl::StrFormat("its external data %s is missing; copy it beside the graph", path.string()));
  }

  absl::StatusOr<Bytes> ExternalFile(const std::string& name) {
    if (const auto known = external_.find(name); known != external_.end()) return known->second;
    if (expected_ == nullptr) RETURN_IF_ERROR(CheckExported(name));
    ASSIGN_OR_RETURN(graph_.memory.emplace_back(), ReadFile(name));
    return external_[name] = graph_.memory.back().bytes();
  }

  absl::StatusOr<Bytes> ExternalBytes(const onnx::TensorProto& tensor) {
    std::string name;
    uint64_t offset = 0;
    uint64_t length = 0;  // need not be given
    for (const auto& entry : tensor.external_data()) {
      if (entry.key() == "location") name = Path(entry.value()).lexically_normal();
      if ((entry.key() == "offset" && !absl::SimpleAtoi(entry.value(), &offset)) ||
          (entry.key() == "length" && !absl::SimpleAtoi(entry.value(), &length))) {
        return absl::InvalidArgumentError(absl::StrFormat(
            "tensor %s has a damaged %s; export the tower again", tensor.name(), entry.key()));
      }
    }
    ASSIGN_OR_RETURN(const Bytes file, ExternalFile(name));
    if (offset > file.size() || length > file.size() - offset) {
      return absl::InvalidArgumentError(
          absl::StrFormat("its external data %s is truncated, at %d bytes; copy it again",
                          (directory_ / name).string(), file.size()));
    }
    const Bytes rest = file.subspan(offset);
    return rest.first(length > 0 ? length : ViewOf(tensor, rest).GetTensorSizeInBytes());
  }

  void Inspect(const onnx::TensorProto& tensor, Bytes bytes) {
    if (!HasFiniteWeights(tensor, bytes, bounds_.contains(&tensor)))
      graph_.not_finite.push_back(tensor.name());
    if (!IsTrained(tensor)) return;
    graph_.trained.push_back(DescribeWeights(tensor, bytes));
    graph_.trained.back().set_indices(indices_.contains(&tensor));
  }

  absl::Status Place(onnx::TensorProto& tensor, bool in_main_graph) try {
    if (!onnx::TensorProto::DataType_IsValid(tensor.data_type())) {
      return absl::InvalidArgumentError(
          absl::StrFormat("a tensor has the unknown type %d; export it again", tensor.data_type()));
    }
    const bool external = tensor.data_location() == onnx::TensorProto::EXTERNAL;
    ASSIGN_OR_RETURN(Bytes bytes, external ? ExternalBytes(tensor) : InlineBytes(tensor));
    if (expected_ == nullptr) Inspect(tensor, bytes);
    if (!in_main_graph || bytes.size() < kLarge || tensor.data_type() == onnx::TensorProto::STRING) {
      if (!external) return absl::OkStatus();
      KeepOnlyDescription(tensor);
      tensor.set_raw_data(bytes.data(), bytes.size());
      return absl::OkStatus();
    }
    if (!external) {
      ASSIGN_OR_RETURN(graph_.memory.emplace_back(), Pages::Allocate(bytes.size()));
      std::ranges::copy(bytes, graph_.memory.back().bytes().begin());
      bytes = graph_.memory.back().bytes();
    }
    KeepOnlyDescription(tensor);
    const bool table = !computed_with_.contains(tensor.name());
    NamedTensors& kind = table ? graph_.tables : graph_.weights;
    kind.values.push_back(ViewOf(tensor, bytes));
    kind.names.push_back(tensor.name());
    if (table && tensor.data_type() == onnx::TensorProto::FLOAT16) float16_tables_.insert(tensor.name());
    table ? DeclareInput(tensor) : DeclareExternal(tensor);
    return absl::OkStatus();
  } catch (const Ort::Exception& error) {
    return absl::InvalidArgumentError(
        absl::StrFormat("tensor %s does not fit its shape (%s); export or copy the tower again",
                        tensor.name(), error.what()));
  }

  void DeclareInput(const onnx::TensorProto& tensor) {
    auto& inputs = *graph_.model.mutable_graph()->mutable_input();
    if (std::ranges::count(inputs, tensor.name(), &onnx::ValueInfoProto::name) > 0) return;
    onnx::ValueInfoProto& input = *inputs.Add();
    input.set_name(tensor.name());
    onnx::TypeProto::Tensor& type = *input.mutable_type()->mutable_tensor_type();
    type.set_elem_type(tensor.data_type());
    for (const int64_t size : tensor.dims()) type.mutable_shape()->add_dim()->set_dim_value(size);
  }

  static void DeclareExternal(onnx::TensorProto& tensor) {
    tensor.set_data_location(onnx::TensorProto::EXTERNAL);
    onnx::StringStringEntryProto& location = *tensor.add_external_data();
    location.set_key("location");
    location.set_value("given-in-memory");
  }

  const Path directory_;
  const std::string name_;
  const FileRefs* const expected_;
  Graph graph_;
  std::map<std::string, Bytes> external_;
  absl::flat_hash_set<std::string> computed_with_;  // names with a use other than a look-up
  absl::flat_hash_set<std::string> float16_tables_;
  absl::flat_hash_set<const onnx::TensorProto*> bounds_;
  absl::flat_hash_set<const onnx::TensorProto*> indices_;
};

// Gives the whole pages between the two addresses back to the kernel.
void Release(const std::byte* begin, const std::byte* end) {
  const auto page = static_cast<uintptr_t>(sysconf(_SC_PAGESIZE));
  begin += -reinterpret_cast<uintptr_t>(begin) % page;
  if (begin < end) madvise(const_cast<std::byte*>(begin), (end - begin) / page * page, MADV_DONTNEED);
}

}  // namespace

absl::StatusOr<Graph> Graph::Read(const Path& path, const FileRefs* expected) {
  return Reader(path, expected).Read();
}

void Graph::KeepOnlyTables() {
  weights = {};
  std::vector<Bytes> kept;
  kept.reserve(tables.values.size());
  for (const Ort::Value& table : tables.values)
    kept.emplace_back(static_cast<const std::byte*>(table.GetTensorRawData()), table.GetTensorSizeInBytes());
  std::ranges::sort(kept, {}, &Bytes::data);
  for (const Pages& pages : memory) {
    const std::byte* from = pages.bytes().data();
    const std::byte* const end = from + pages.bytes().size();
    for (const Bytes table : kept) {
      if (table.data() < pages.bytes().data() || table.data() >= end) continue;
      Release(from, table.data());
      from = std::max(from, table.data() + table.size());
    }
    Release(from, end);
  }
}

void ForEachGraph(onnx::ModelProto& model, absl::FunctionRef<void(onnx::GraphProto&)> visit) {
  std::vector<onnx::GraphProto*> graphs;
  Collect(*model.mutable_graph(), graphs);
  for (onnx::GraphProto* graph : graphs) visit(*graph);
}

void ForEachNode(onnx::ModelProto& model, absl::FunctionRef<void(onnx::NodeProto&)> visit) {
  std::vector<onnx::NodeProto*> nodes;
  Collect(model, nodes);
  for (onnx::NodeProto* node : nodes) visit(*node);
}

}  // namespace genpin
