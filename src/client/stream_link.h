#pragma once

#include "client/link.h"
#include "grpcpp/channel.h"

namespace genpin {

// Sends over one StreamCandidates call. Attempts that arrive during a write share the next message.
std::unique_ptr<Link> MakeStreamLink(std::shared_ptr<grpc::Channel> channel, LinkReports reports);

}  // namespace genpin
