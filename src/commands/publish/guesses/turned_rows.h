// A warm start moves most rows a little. Rows that were not written, or that have another item's id, point
// elsewhere. So do rows that are trained for the first time, so a turn alone is no fault.
#pragma once

#include <string>

#include "commands/publish/guesses/guesses.h"

namespace genpin {

// Empty, or a doubt about turned rows whose viewers lose by it, or whose serving vectors other ids now have.
// Something must serve.
std::string DoubtTurnedRows(const Evidence& evidence);

}  // namespace genpin
