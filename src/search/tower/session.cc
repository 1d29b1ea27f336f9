#include "search/tower/session.h"

#include <onnxruntime_session_options_config_keys.h>

#include "absl/log/log.h"
#include "absl/strings/str_format.h"
#include "base/status.h"
#include "search/tower/containment.h"
#include "search/tower/guard_operators.h"
#include "search/tower/guards.h"
#include "search/tower/run_budget.h"

namespace genpin {
namespace {

const Ort::Env& Environment() {
  // Errors of a run quote item ids, which must not reach a log. Never freed: sessions may outlive main.
  static const Ort::Env* const environment = [] {
    auto* made = new Ort::Env(ORT_LOGGING_LEVEL_FATAL, "genpin");
    made->RegisterAllocator(RunBudget::Allocator());
    return made;
  }();
  return *environment;
}

Ort::SessionOptions Options() {
  Ort::SessionOptions options;
  options.SetIntraOpNumThreads(1).SetInterOpNumThreads(1);
  options.SetLogSeverityLevel(ORT_LOGGING_LEVEL_FATAL);
  // A pattern is kept for each shape ever seen, and batches come in very many shapes.
  options.DisableMemPattern();
  // The arena has one lock for all threads, and never gives memory back.
  options.DisableCpuMemArena();
  options.AddConfigEntry(kOrtSessionOptionsConfigUseEnvAllocators, "1");
  // Otherwise 8-bit products saturate on x86 without VNNI, and the vectors depend on the CPU.
  options.AddConfigEntry(kOrtSessionOptionsAvx2PrecisionMode, "1");
  options.Add(GuardOperators());
  return options;
}

Port PortOf(const Ort::TypeInfo& info) {
  if (info.GetONNXType() != ONNX_TYPE_TENSOR) return {};
  const auto tensor = info.GetTensorTypeAndShapeInfo();
  const std::vector<const char*> names = tensor.GetSymbolicDimensions();
  return {tensor.GetElementType(), tensor.GetShape(), {names.begin(), names.end()}};
}

// Takes the model by value, to free it before ONNX Runtime makes its own copy.
std::string Serialize(onnx::ModelProto model) { return model.SerializeAsString(); }

}  // namespace

TowerSession::TowerSession(Graph graph) : graph_(std::move(graph)) {
  for (const auto& entry : graph_.model.metadata_props()) metadata_[entry.key()] = entry.value();
  ForEachNode(graph_.model, [&](const onnx::NodeProto& node) {
    quantises_dynamically_ |= node.op_type().starts_with("DynamicQuantize");
  });
  const std::string model = Serialize(std::move(graph_.model));
  Ort::SessionOptions options = Options();
  options.AddExternalInitializers(graph_.weights.names, graph_.weights.values);
  session_ = Ort::Session(Environment(), model.data(), model.size(), options);
  graph_.KeepOnlyTables();

  for (size_t i = 0; const std::string& name : session_.GetInputNames())
    inputs_[name] = PortOf(session_.GetInputTypeInfo(i++));
  for (const std::string& name : graph_.tables.names) inputs_.erase(name);
  for (size_t i = 0; const std::string& name : session_.GetOutputNames())
    outputs_[name] = PortOf(session_.GetOutputTypeInfo(i++));
}

absl::StatusOr<std::shared_ptr<const TowerSession>> TowerSession::Open(const Path& path,
                                                                       const FileRefs* expected) try {
  Environment();  // sets how much is logged
  ASSIGN_OR_RETURN(Graph graph, Graph::Read(path, expected));
  RETURN_IF_ERROR(AddGuards(graph.model));
  return std::shared_ptr<const TowerSession>(new TowerSession(std::move(graph)));
} catch (const std::bad_alloc&) {
  return absl::ResourceExhaustedError("there is too little memory to load it");
} catch (const std::exception& error) {
  return absl::InvalidArgumentError(absl::StrFormat(
      "ONNX Runtime %s cannot load it: %s; export it with operators that this version runs on a CPU",
      Ort::GetVersionString(), error.what()));
}

std::string TowerSession::Metadata(const std::string& key) const {
  const auto entry = metadata_.find(key);
  return entry == metadata_.end() ? "" : entry->second;
}

Ort::Value TowerSession::Run(std::vector<const char*> names, const std::vector<Ort::Value>& inputs,
                             const char* output) const {
  std::vector<const OrtValue*> values(inputs.begin(), inputs.end());
  values.insert(values.end(), graph_.tables.values.begin(), graph_.tables.values.end());
  for (const std::string& name : graph_.tables.names) names.push_back(name.c_str());
  OrtValue* result = nullptr;
  OrtStatus* status = nullptr;
  const char* const crash = RunContained([&] {
    status =
        Ort::GetApi().Run(session_, nullptr, names.data(), values.data(), values.size(), &output, 1, &result);
  });
  if (crash != nullptr) {
    RunBudget::NoteCrash();
    LOG_EVERY_N_SEC(WARNING, 60) << "a request crashed the tower (" << crash << "), and is refused";
    throw std::runtime_error(absl::StrCat("ONNX Runtime crashed (", crash, ")"));
  }
  Ort::ThrowOnError(status);
  return Ort::Value(result);
}

}  // namespace genpin
