#include "tower/process/runtime.h"

#include <onnxruntime_session_options_config_keys.h>

#include <cstdlib>
#include <optional>

#include "absl/strings/str_format.h"
#include "base/status.h"
#include "base/text.h"
#include "tower/element_types.h"
#include "tower/graph/mend_operators.h"
#include "tower/graph/mends.h"
#include "tower/process/arena.h"

namespace genpin {
namespace {

// The makers' build would otherwise send them reports over HTTPS, and keep a device id on the disk. Set
// before main, as setenv is not safe beside other threads.
[[maybe_unused]] const int kNoTelemetry = setenv("ORT_DISABLE_TELEMETRY", "1", 1);

const Ort::Env& Environment() {
  // Errors of a run quote item ids, which must not reach a log. Never freed: sessions may outlive main.
  static const Ort::Env* const environment = [] {
    auto* made = new Ort::Env(ORT_LOGGING_LEVEL_FATAL, "genpin");
    made->RegisterAllocator(Arena::Allocator());
    return made;
  }();
  return *environment;
}

bool HasFloat16(onnx::ModelProto& model) {
  constexpr auto kHalf = onnx::TensorProto::FLOAT16;
  bool found = false;
  ForEachGraph(model, [&](const onnx::GraphProto& graph) {
    for (const onnx::TensorProto& tensor : graph.initializer()) found |= tensor.data_type() == kHalf;
  });
  ForEachNode(model, [&](const onnx::NodeProto& node) {
    for (const onnx::AttributeProto& attribute : node.attribute())
      found |= attribute.t().data_type() == kHalf || (node.op_type() == "Cast" && attribute.i() == kHalf);
  });
  return found;
}

Ort::SessionOptions Options(onnx::ModelProto& model) {
  Ort::SessionOptions options;
  options.SetIntraOpNumThreads(1).SetInterOpNumThreads(1);
  options.SetLogSeverityLevel(ORT_LOGGING_LEVEL_FATAL);
  // A pattern is kept for each shape ever seen, and batches come in very many shapes.
  options.DisableMemPattern();
  options.DisableCpuMemArena();
  options.AddConfigEntry(kOrtSessionOptionsConfigUseEnvAllocators, "1");
  // This optimiser, which serves only 2-D convolutions and pooling, crashes on float16 attention:
  // https://github.com/microsoft/onnxruntime/issues/28392
  if (HasFloat16(model))
    options.AddConfigEntry(kOrtSessionOptionsDisableSpecifiedOptimizers, "NchwcTransformer");
  options.Add(MendOperators());
  return options;
}

void Describe(const Ort::TypeInfo& info, pb::TowerOpened::Port& port) {
  if (info.GetONNXType() != ONNX_TYPE_TENSOR) return;
  const auto tensor = info.GetTensorTypeAndShapeInfo();
  port.set_type(tensor.GetElementType());
  for (const int64_t size : tensor.GetShape()) port.add_shape(size);
  for (const char* name : tensor.GetSymbolicDimensions()) port.add_axis_names(name);
}

// Takes the model by value, to free it before ONNX Runtime makes its own copy.
std::string Serialize(onnx::ModelProto model) { return model.SerializeAsString(); }

}  // namespace

Runtime::Runtime(Graph graph) : graph_(std::move(graph)) {
  for (const auto& entry : graph_.model.metadata_props())
    (*description_.mutable_metadata())[ValidUtf8(entry.key())] = ValidUtf8(entry.value());
  *description_.mutable_files() = graph_.files;
  description_.mutable_not_finite()->Assign(graph_.not_finite.begin(), graph_.not_finite.end());
  description_.mutable_weights()->Assign(graph_.trained.begin(), graph_.trained.end());
  ForEachNode(graph_.model, [&](const onnx::NodeProto& node) {
    if (node.op_type().starts_with("DynamicQuantize")) description_.set_quantises_dynamically(true);
    if (node.op_type() == "Einsum") description_.set_has_einsum(true);
  });
  Ort::SessionOptions options = Options(graph_.model);
  const std::string model = Serialize(std::move(graph_.model));
  options.AddExternalInitializers(graph_.weights.names, graph_.weights.values);
  session_ = Ort::Session(Environment(), model.data(), model.size(), options);
  graph_.KeepOnlyTables();

  for (size_t i = 0; const std::string& name : session_.GetInputNames())
    Describe(session_.GetInputTypeInfo(i++), (*description_.mutable_inputs())[name]);
  for (size_t i = 0; const std::string& name : session_.GetOverridableInitializerNames()) {
    pb::TowerOpened::Port& port = (*description_.mutable_inputs())[name];
    Describe(session_.GetOverridableInitializerTypeInfo(i++), port);
    port.set_has_default(true);
  }
  for (const std::string& name : graph_.tables.names) description_.mutable_inputs()->erase(name);
  for (size_t i = 0; const std::string& name : session_.GetOutputNames())
    Describe(session_.GetOutputTypeInfo(i++), (*description_.mutable_outputs())[name]);
}

absl::StatusOr<std::unique_ptr<Runtime>> Runtime::Open(const Path& path, const FileRefs* expected) try {
  Environment();  // sets how much is logged
  ASSIGN_OR_RETURN(Graph graph, Graph::Read(path, expected));
  std::optional<onnx::ModelProto> small;
  if (graph.weights.names.empty() && graph.model.ByteSizeLong() <= DirectGraph::kMostModelBytes)
    small = graph.model;
  AddMends(graph.model);
  std::unique_ptr<Runtime> runtime(new Runtime(std::move(graph)));
  if (small) runtime->direct_ = DirectGraph::Compile(*small, runtime->graph_.tables);
  return runtime;
} catch (const std::bad_alloc&) {
  return absl::ResourceExhaustedError("there is too little memory to load it");
} catch (const std::exception& error) {
  return absl::InvalidArgumentError(absl::StrFormat(
      "ONNX Runtime %s cannot load it: %s; export it with operators that this version runs on a CPU",
      Ort::GetVersionString(), error.what()));
}

void Runtime::Run(std::vector<const char*> names, const std::vector<Ort::Value>& inputs, const char* output,
                  pb::TowerResult& result) const {
  if (!RunDirectly(names, inputs, output, result)) RunInSession(std::move(names), inputs, output, result);
}

bool Runtime::RunDirectly(std::span<const char* const> names, const std::vector<Ort::Value>& inputs,
                          const char* output, pb::TowerResult& result) const {
  const direct::Tensor* const vectors = direct_ == nullptr ? nullptr : direct_->Run(names, inputs, output);
  if (vectors == nullptr) return false;
  result.mutable_shape()->Add(vectors->shape.begin(), vectors->shape.end());
  result.mutable_values()->Add(vectors->values<float>().begin(), vectors->values<float>().end());
  return true;
}

void Runtime::RunInSession(std::vector<const char*> names, const std::vector<Ort::Value>& inputs,
                           const char* output, pb::TowerResult& result) const {
  std::vector<const OrtValue*> values(inputs.begin(), inputs.end());
  values.insert(values.end(), graph_.tables.values.begin(), graph_.tables.values.end());
  for (const std::string& name : graph_.tables.names) names.push_back(name.c_str());
  OrtValue* given = nullptr;
  Ort::ThrowOnError(
      Ort::GetApi().Run(session_, nullptr, names.data(), values.data(), values.size(), &output, 1, &given));
  const Ort::Value vectors(given);
  const auto info = vectors.GetTensorTypeAndShapeInfo();
  for (const int64_t size : info.GetShape()) result.add_shape(size);
  WithElementType(info.GetElementType(), [&]<typename T>(T) {
    result.mutable_values()->Resize(static_cast<int>(info.GetElementCount()), 0);
    ConvertAll(std::span(vectors.GetTensorData<T>(), info.GetElementCount()),
               std::span(result.mutable_values()->mutable_data(), info.GetElementCount()));
  });
}

}  // namespace genpin
