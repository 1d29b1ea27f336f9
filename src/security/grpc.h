// gRPC credentials, which are plain text without a TLS directory. Make them once and share them.
#pragma once

#include <grpcpp/security/credentials.h>
#include <grpcpp/security/server_credentials.h>

#include <memory>

#include "absl/status/statusor.h"
#include "security/security.h"

namespace genpin {

absl::StatusOr<std::shared_ptr<grpc::ServerCredentials>> GrpcServerCredentials(const Security& security,
                                                                               Audience audience);

absl::StatusOr<std::shared_ptr<grpc::ChannelCredentials>> GrpcChannelCredentials(const Security& security,
                                                                                 Dialing dialing);

}  // namespace genpin
