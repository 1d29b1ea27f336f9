// How copies that share a host divide their shards. Reading a shard costs a pass the same however few queries
// it carries. So it is cheaper for each copy to scan some of the shards for all queries, than all shards for
// some. Across hosts that would cost more frames on the network. No I/O and no clock.
#pragma once

#include <cstddef>
#include <span>

namespace genpin {

struct Reader {
  double cores = 1;
  bool fit = true;  // whether it may be asked now
};

// Which of `readers` takes the shard that lies at `place`, from 0 up to 1. Each has a stretch in proportion
// to its cores, so all gateways that list them in one order agree. The stretch of one that is not fit is cut
// among the others, who keep their own. At least one must be fit.
size_t ReaderAt(std::span<const Reader> readers, double place);

}  // namespace genpin
