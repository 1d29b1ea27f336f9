#include "roles/gateway/api/reflection.h"

#include <array>

#include "genpin/internal/health.pb.h"
#include "genpin/internal/reflection.pb.h"
#include "genpin/v1/candidates.pb.h"
#include "google/protobuf/descriptor.pb.h"
#include "io/grpc/protocol.h"

namespace genpin {
namespace {

using google::protobuf::DescriptorPool;
using google::protobuf::FileDescriptor;

// Each has one service and no imports.
std::array<const FileDescriptor*, 2> PublicFiles() {
  return {v1::CandidatesRequest::descriptor()->file(),
          grpc::health::v1::HealthCheckRequest::descriptor()->file()};
}

// Null unless the question is about a public file.
const FileDescriptor* FileAskedAbout(const pb::ReflectionRequest& request) {
  const DescriptorPool& pool = *DescriptorPool::generated_pool();
  const std::string& symbol = request.has_file_containing_symbol() ? request.file_containing_symbol()
                                                                   : request.all_extension_numbers_of_type();
  for (const FileDescriptor* file : PublicFiles()) {
    if (file->name() == request.file_by_filename()) return file;
    if (symbol.starts_with(file->package()) && pool.FindFileContainingSymbol(symbol) == file) return file;
  }
  return nullptr;
}

pb::ReflectionResponse Answer(const pb::ReflectionRequest& request) {
  pb::ReflectionResponse response;
  response.set_valid_host(request.host());
  *response.mutable_original_request() = request;
  if (request.has_list_services()) {
    for (const FileDescriptor* file : PublicFiles()) {
      response.mutable_services()->add_service()->set_name(file->service(0)->full_name());
    }
  } else if (const FileDescriptor* file = FileAskedAbout(request); file == nullptr) {
    response.mutable_error()->set_error_code(static_cast<int>(absl::StatusCode::kNotFound));
    response.mutable_error()->set_error_message("not found");
  } else if (request.has_all_extension_numbers_of_type()) {
    response.mutable_extensions()->set_base_type_name(request.all_extension_numbers_of_type());
  } else {
    google::protobuf::FileDescriptorProto description;
    file->CopyTo(&description);
    file->CopyJsonNameTo(&description);
    response.mutable_files()->add_file_descriptor_proto(description.SerializeAsString());
  }
  return response;
}

class ReflectionCall final : public rpc::ServerCall {
 public:
  bool WantsInput() override { return !ending_ && unsent_.empty(); }

  void OnMessage(std::string_view message) override {
    constexpr size_t kMaxQuestionBytes = 4096;
    pb::ReflectionRequest request;
    if (message.size() <= kMaxQuestionBytes && request.ParseFromString(message)) {
      rpc::AppendMessage(Answer(request), unsent_);
    } else {
      ending_ = absl::InvalidArgumentError("the message is not a ServerReflectionRequest");
      account().budget().options().on_refusal(ending_->code());
    }
    Wake();
  }

  void OnInputEnd() override { ending_ = absl::OkStatus(); }
  void OnDrain() override { ending_ = absl::UnavailableError("the gateway is stopping"); }

  std::optional<absl::Status> Pull(std::string& out) override {
    out += std::exchange(unsent_, {});
    return ending_;
  }

 private:
  std::string unsent_;
  std::optional<absl::Status> ending_;
};

}  // namespace

void AddReflection(rpc::Methods& methods) {
  const auto make = [] { return std::make_shared<ReflectionCall>(); };
  methods["/grpc.reflection.v1.ServerReflection/ServerReflectionInfo"] = make;
  methods["/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo"] = make;
}

}  // namespace genpin
