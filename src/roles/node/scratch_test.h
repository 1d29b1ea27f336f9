#pragma once

#include <gtest/gtest.h>
#include <unistd.h>

#include "absl/strings/str_cat.h"
#include "base/file.h"

namespace genpin {

// A fixture with an empty directory of its own.
class ScratchTest : public testing::Test {
 protected:
  ScratchTest() { std::filesystem::create_directories(scratch_); }
  ~ScratchTest() override { std::filesystem::remove_all(scratch_); }

  void Put(const Path& name, std::string_view content) const {
    std::filesystem::create_directories((scratch_ / name).parent_path());
    ASSERT_EQ(WriteFileAtomically(scratch_ / name, content), absl::OkStatus());
  }

  const Path scratch_ = Path(testing::TempDir()) / absl::StrCat("genpin-node-test-", getpid());
};

}  // namespace genpin
