#include "search/tower/external_data.h"

#include "absl/container/flat_hash_set.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_format.h"
#include "base/status.h"
#include "genpin/internal/onnx_outline.pb.h"

namespace genpin {
namespace {

namespace fs = std::filesystem;

constexpr int kExternal = 1;
constexpr int kMainGraphDepth = 2;

struct Found {
  const pb::onnx::Tensor* tensor;
  int depth;
};

struct Outline {
  std::vector<Found> external;
  absl::flat_hash_set<std::string_view> computed_with;  // names with a use other than a look-up
};

void NoteUses(const pb::onnx::Node& node, Outline& outline) {
  outline.computed_with.insert(node.inputs().begin() + (node.op_type() == "Gather" && node.inputs_size() > 0),
                               node.inputs().end());
}

// Tensors also lie in attributes, subgraphs and functions. Protobuf's parser bounds the depth.
void Collect(const google::protobuf::Message& message, int depth, Outline& outline) {
  if (const auto* tensor = google::protobuf::DynamicCastMessage<pb::onnx::Tensor>(&message)) {
    if (tensor->data_location() == kExternal) outline.external.push_back({tensor, depth});
    return;
  }
  if (const auto* node = google::protobuf::DynamicCastMessage<pb::onnx::Node>(&message))
    NoteUses(*node, outline);
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  std::vector<const google::protobuf::FieldDescriptor*> fields;
  reflection.ListFields(message, &fields);
  for (const auto* field : fields) {
    if (field->message_type() == nullptr) continue;
    if (!field->is_repeated()) {
      Collect(reflection.GetMessage(message, field), depth + 1, outline);
      continue;
    }
    for (int i = 0; i < reflection.FieldSize(message, field); ++i) {
      Collect(reflection.GetRepeatedMessage(message, field, i), depth + 1, outline);
    }
  }
}

absl::StatusOr<ExternalTensor> Describe(const Found& found, const Outline& outline) {
  const pb::onnx::Tensor& tensor = *found.tensor;
  ExternalTensor external{
      .name = tensor.name(),
      .type = tensor.data_type(),
      .shape = {tensor.dims().begin(), tensor.dims().end()},
      .table = found.depth == kMainGraphDepth && !outline.computed_with.contains(tensor.name())};
  for (const auto& entry : tensor.external_data()) {
    if (entry.key() == "location") external.file = Path(entry.value()).lexically_normal();
    if ((entry.key() == "offset" && !absl::SimpleAtoi(entry.value(), &external.offset)) ||
        (entry.key() == "length" && !absl::SimpleAtoi(entry.value(), &external.bytes))) {
      return absl::InvalidArgumentError(
          absl::StrFormat("tensor %s has a damaged %s; export the tower again", tensor.name(), entry.key()));
    }
  }
  return external;
}

bool Escapes(const Path& relative) {
  return relative.empty() || relative.is_absolute() || *relative.begin() == "..";
}

absl::Status CheckFile(const Path& directory, const ExternalTensor& tensor) {
  const Path path = directory / tensor.file;
  std::error_code error;
  // The second test follows symbolic links, so that no other file of this machine gets published.
  if (Escapes(tensor.file) || Escapes(fs::relative(path, directory, error))) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "its external data %s lies outside its directory; save the tower again with the data beside it",
        tensor.file));
  }
  const uint64_t size = fs::file_size(path, error);
  if (error) {
    return absl::NotFoundError(absl::StrFormat(
        "its external data %s is missing (%s); copy it beside the graph", path.string(), error.message()));
  }
  if (tensor.offset > size || tensor.bytes > size - tensor.offset) {
    return absl::DataLossError(absl::StrFormat(
        "its external data %s is truncated, at %d bytes; copy it again", path.string(), size));
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<std::vector<ExternalTensor>> FindExternalTensors(const Path& graph) {
  ASSIGN_OR_RETURN(const std::string bytes, ReadFile(graph));
  pb::onnx::Model model;
  if (!model.ParseFromString(bytes) || !model.has_graph()) {
    return absl::InvalidArgumentError("it is not an ONNX model, or is truncated; export or copy it again");
  }
  Outline outline;
  Collect(model, 0, outline);
  std::vector<ExternalTensor> tensors;
  for (const Found& one : outline.external) {
    ASSIGN_OR_RETURN(tensors.emplace_back(), Describe(one, outline));
    RETURN_IF_ERROR(CheckFile(fs::absolute(graph).parent_path(), tensors.back()));
  }
  return tensors;
}

}  // namespace genpin
