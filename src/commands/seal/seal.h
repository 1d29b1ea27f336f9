// Proves that a tower and an index come from one checkpoint, by the seals that training left beside them.
#pragma once

#include <string_view>

#include "absl/status/statusor.h"
#include "base/file.h"
#include "genpin/internal/index.pb.h"

namespace genpin {

// Returns true if the pair is sealed, and false if neither half has any part of a seal. Every error is a seal
// that is partly there, is damaged or does not hold, and the caller must let no option override it.
//
// `tower` is the path of the graph. `tower_files` must have the digests of the bytes that will be served, the
// graph first, since those files are not read again. `index build` has checked the rows of `index`, so the
// caller must verify its files' checksums. A sealed tower has the trainer's own user vectors beside it, and
// the caller must still check that it gives them.
absl::StatusOr<bool> CheckSeal(const Path& tower,
                               const google::protobuf::RepeatedPtrField<pb::FileRef>& tower_files,
                               const pb::IndexDescription& index);

// Advice for whoever brings an unsealed export. It can follow a semicolon in an error.
inline constexpr std::string_view kHowToSeal =
    "to seal it, have the trainer call genpin.seal.finish_checkpoint, and export from that checkpoint, as "
    "\"Export your model\" in the manual shows";

}  // namespace genpin
