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

// Whether both are of one model, after the same steps. Two models may share a former id, so that counts only
// against a seal that has no better.
bool SameCheckpoint(const pb::IndexSeal& a, const pb::IndexSeal& b);

// The place of the first of `tags` that is not the row's, or else their number. The helpers of 0.6.0 tag all
// rows by the former id.
size_t FirstWrongTag(const pb::IndexSeal& seal, std::span<const int64_t> ids, std::span<const float> vectors,
                     std::span<const int64_t> tags);

// Sixteen hex digits that do not depend on the ids' order.
std::string IdsDigest(std::span<const int64_t> ids);

}  // namespace genpin
