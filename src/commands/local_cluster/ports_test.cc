#include "commands/local_cluster/ports.h"

#include <gtest/gtest.h>

#include <set>

namespace genpin {
namespace {

TEST(Ports, ClustersNeverShareAPortThoughNoneListens) {
  std::vector<Ports> clusters(16);
  std::set<uint16_t> taken;
  for (Ports& ports : clusters) {
    for (int i = 0; i < 200; ++i) {
      const uint16_t port = ports.Take().value();
      EXPECT_LT(port, 32768);
      ASSERT_TRUE(taken.insert(port).second) << port;
    }
  }
}

TEST(Ports, ALaterCommandJoinsTheClaim) {
  Ports first;
  Ports later;
  later.Keep(first.Take().value());
  EXPECT_EQ(later.claims().size(), 1);
}

}  // namespace
}  // namespace genpin
