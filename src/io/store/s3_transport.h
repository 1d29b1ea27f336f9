#pragma once

#include <aws/core/http/HttpClientFactory.h>

#include <memory>

namespace genpin {

// The SDK's libcurl client, with our own judgement of when a request has stalled. It obeys StoreDeadline.
// A client asks for it by setting `lowSpeedLimit` to 0, which turns libcurl's judgement off.
std::shared_ptr<Aws::Http::HttpClientFactory> MakeS3Transport();

}  // namespace genpin
