// What most tests include of the libraries.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "common_headers.h"
