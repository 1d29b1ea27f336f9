// A stream of bytes arriving at a replica's port.
#include <algorithm>

#include "absl/log/check.h"
#include "feed.h"
#include "io/frames/channel.h"
#include "target.h"

namespace genpin::fuzz {
namespace {

using boost::asio::ip::tcp;

constexpr int64_t kBudget = 8 << 20;

void Receive(std::string_view bytes) {
  const Feed feed;
  const auto budget = std::make_shared<ByteBudget>(kBudget);
  {
    boost::asio::io_context io;
    std::string copy;  // touches every byte that a frame claims to hold
    const auto on_frame = [&](const Frame& frame) {
      copy = frame.payload;
      for (const Section& section : frame.sections.all()) copy = section.bytes;
      frame.sections.Slice(1, 2);
      CHECK(std::ranges::is_sorted(frame.shards));
    };
    const auto channel = Channel::Accept(tcp::socket(io, tcp::v4(), feed.far_end()),
                                         {.budget = budget, .on_frame = on_frame, .on_close = [](auto) {}});
    feed.Send(bytes, [&] { io.poll(); });
    io.run();
  }
  CHECK_EQ(budget->load(), kBudget);
}

std::vector<std::string> Streams() {
  const std::string large(100000, 'x');
  return {EncodeHead({}) + EncodeHead({.shards = {1, 2}, .payload = "abcde"}) + "abcde" + EncodeHead({}),
          EncodeHead({.header = {.version = 3}, .shards = {1}, .payload = "abc"}) + "abc",
          EncodeHead(
              {.terms = {1}, .report = {2}, .sections = Sections({{SectionId::kRestored, "abc"}}, nullptr)}),
          EncodeHead({}) + EncodeHead({.payload = large}) + large};
}

const Target kFrames("frames", Streams, Receive);

}  // namespace
}  // namespace genpin::fuzz
