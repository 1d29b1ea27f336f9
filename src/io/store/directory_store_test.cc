#include "io/store/directory_store.h"

#include <gtest/gtest.h>
#include <unistd.h>

namespace genpin {
namespace {

TEST(DirectoryStoreMount, AnEmptyMountPointIsAnOutageAndTakesNoWrite) {
  const Path root = Path(testing::TempDir()) / ("mount-" + std::to_string(getpid()));
  const Path away = root.string() + "-away";
  std::filesystem::create_directories(root);
  const auto store = OpenDirectoryStore(root).value();
  ASSERT_EQ(store->Create("default/entries/1", "one"), absl::OkStatus());

  std::filesystem::rename(root, away);
  std::filesystem::create_directory(root);
  for (const absl::Status& status :
       {store->Create("default/entries/2", ""), store->Create("exp/floors/1", ""),
        store->Get("default/entries/1").status(), store->List("default/").status()})
    EXPECT_TRUE(absl::IsUnavailable(status)) << status;
  EXPECT_EQ(std::filesystem::remove_all(root), 1);

  std::filesystem::rename(away, root);
  EXPECT_EQ(store->Create("default/entries/2", ""), absl::OkStatus());
  std::filesystem::remove_all(root);
}

}  // namespace
}  // namespace genpin
