#pragma once

#include "client/link.h"
#include "grpcpp/channel.h"

namespace genpin {

// Makes one GetCandidates call for each attempt.
std::unique_ptr<Link> MakeUnaryLink(std::shared_ptr<grpc::Channel> channel, LinkReports reports);

}  // namespace genpin
