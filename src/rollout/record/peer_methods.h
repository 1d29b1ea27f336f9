// The paths of the methods on a node's peer port.
#pragma once

#include <chrono>

namespace genpin {

inline constexpr char kProbeMethod[] = "/genpin.pb.Peer/Probe";
inline constexpr char kCopyFileMethod[] = "/genpin.pb.Peer/CopyFile";
inline constexpr char kCopyTakedownsMethod[] = "/genpin.pb.Peer/CopyTakedowns";
inline constexpr char kFindRepeatsMethod[] = "/genpin.pb.AddedItems/FindRepeats";
// An addition's acknowledgement waits for it, and is due within 2 s.
inline constexpr std::chrono::milliseconds kFindRepeatsTimeout{800};

}  // namespace genpin
