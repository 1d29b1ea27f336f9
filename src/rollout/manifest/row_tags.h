// The two hashes that an item job computes. The manual's reference for seals defines them, with examples.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "genpin/internal/index.pb.h"

namespace genpin {

// The tag that each row has if the checkpoint of `seal` embedded it, and it then went through that seal's
// steps. `vectors` is [ids, dim]. It may be called on many threads, and costs least with many rows a call.
std::vector<int64_t> RowTags(const pb::IndexSeal& seal, std::span<const int64_t> ids,
                             std::span<const float> vectors);

// Sixteen hex digits that do not depend on the ids' order.
std::string IdsDigest(std::span<const int64_t> ids);

}  // namespace genpin
