// How the ClusterConfig is stored. StoreLayout reads it.
#pragma once

#include <cstdint>
#include <string>

#include "base/json.h"
#include "genpin/internal/control.pb.h"

namespace genpin {

inline constexpr char kSpareConfig[] = "default/cluster-spare";
// The file's format once releases before 0.8 are locked out. They refuse it, and nothing else differs.
inline constexpr uint32_t kLockedConfigFormat = 2;

inline std::string LockedJson(pb::ClusterConfig config) {
  config.set_format(kLockedConfigFormat);
  return ToJson(config);
}

}  // namespace genpin
