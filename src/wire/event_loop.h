#pragma once

#include "net/event_loop.h"  // IWYU pragma: export
