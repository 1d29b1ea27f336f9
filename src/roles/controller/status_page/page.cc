#include "roles/controller/status_page/page.h"

namespace genpin {

std::string_view StatusPage() {
  return
#include "page.inc"
      ;
}

}  // namespace genpin
