// The paths of control.proto's Peer service.
#pragma once

namespace genpin {

inline constexpr char kProbeMethod[] = "/genpin.pb.Peer/Probe";
inline constexpr char kCopyFileMethod[] = "/genpin.pb.Peer/CopyFile";

}  // namespace genpin
