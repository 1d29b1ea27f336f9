#include "io/http/node_routes.h"

#include "absl/strings/str_cat.h"
#include "prometheus/metric_family.h"
#include "prometheus/text_serializer.h"

namespace genpin {

HttpRoutes NodeRoutes(const prometheus::Collectable& metrics, std::function<absl::Status()> ready) {
  HttpRoutes routes;
  routes.get["/metrics"] = [&metrics] {
    return HttpResponse{.content_type = "text/plain; version=0.0.4; charset=utf-8",
                        .body = prometheus::TextSerializer().Serialize(metrics.Collect())};
  };
  routes.get["/healthz"] = [] { return HttpResponse{.body = "ok\n"}; };
  routes.get["/readyz"] = [ready = std::move(ready)] {
    const absl::Status status = ready();
    if (status.ok()) return HttpResponse{.body = "ready\n"};
    return HttpResponse{.status = 503, .body = absl::StrCat(status.message(), "\n")};
  };
  return routes;
}

}  // namespace genpin
